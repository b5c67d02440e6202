"""The constants of time, apart from `clock`, so that code which does no I/O can import them."""

INTERVAL_S = 900
# Machines whose clocks differ by more than this don't trust each other's idea of the time of day.
MAX_SKEW_S = 120.0
