"""The farm controller: its link, saved state, readings and battery driver."""
