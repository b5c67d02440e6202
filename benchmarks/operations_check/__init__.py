"""An independent black-box check of operating a co-op: see journal/measurements/operations-check.md."""
