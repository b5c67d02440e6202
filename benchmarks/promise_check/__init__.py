"""Runs a co-op under load and faults, and records it. `tests/promise_check` judges the record."""
