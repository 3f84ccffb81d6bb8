# TOOL-24: an import's result replaces the file that was imported

**Fixed. Found by** the tester of the fix of [TOOL-22](TOOL-22-a-mistyped-out-destroys-a-store.md).

**How it showed.** `pledger import march.csv --result march.csv` exited 0, and the clerk's file was gone. The result lacks its other columns, and sends the clerk back to it for a row that could not be read.

**Cause.** Both are sheets, so the check of forms allows it. Only `host invite` compared its output with its input.

**Fix.** `import` does so too, before it enters anything.

**Test.** `bug_TOOL_24_*` failed before.
