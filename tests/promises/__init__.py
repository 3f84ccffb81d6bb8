"""The promise check. README.md lists the promises. It shares no code with the product."""
