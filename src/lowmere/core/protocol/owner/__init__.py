"""The owner's side of a round, as a pure machine. `round` has its phases."""
