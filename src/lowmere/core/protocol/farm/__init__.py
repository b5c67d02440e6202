"""A farm's side of a round, as a state machine with no I/O. Start at `machine.py`."""
