"""The ranges and resolutions of what the limits are stated in."""

from lowmere.core.grid.tariff import LATER_HORIZON

# An allowance is in kW above the farm's baseline for each kWh of its claim (see envelope.py).
CLOSED = -1.0  # no charging at all, not even from the farm's own solar
OPEN = 4.0  # meets any claim within one interval, and fills any battery within an hour

# The intervals that a round's bids cover: an hour from any moment, and the wait for the next outcome.
BID_SPAN = 6

DAY_PARTS = 6  # a farm reports one peak for each: too broad to show its routine

FALLBACK_LIFE = LATER_HORIZON  # a week: as far ahead as an outlook knows of caps
DISCHARGE_LIFE = 8  # two hours, after which an outcome of hourly rounds no longer steers
