"""An independent check of a run's history against the promises. It shares no code with the round machine,
the merger or the masks: see journal/history-check.md."""
