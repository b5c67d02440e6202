"""Setting up a co-op: its keys, and a folder for each replica and each farm."""
