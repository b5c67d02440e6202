"""An independent black-box check of operating a co-op: see journal/operations-check.md."""
