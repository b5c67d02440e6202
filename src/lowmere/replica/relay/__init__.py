"""A relay's process, which holds farms' and meters' connections so that they outlast any owner."""
