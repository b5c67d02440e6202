"""A farm's side of a round, as a pure machine."""
