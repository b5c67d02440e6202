"""An independent check of a run's history against the promises: see journal/decisions/history-check.md."""
