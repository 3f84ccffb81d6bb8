"""Real processes under load and faults, in namespaces of their own."""
