"""Operating a co-op from Python."""
