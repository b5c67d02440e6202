"""An independent check of a run's history against the promises: see journal/history-check.md."""
