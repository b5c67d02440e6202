"""The ranges and resolutions of what the limits are stated in."""

from lowmere.core.grid.tariff import LATER_HORIZON

# An allowance is in kW of charging for each kWh of battery. At 0, a farm may store only its own surplus.
CLOSED = -1.0  # no charging at all
OPEN = 4.0  # fills any battery within one interval

# The intervals that a round's bids cover: an hour from any moment, and the wait for the next outcome.
BID_SPAN = 6

BLOCK = 6  # slots, of which a farm sums its highest demand on each day
DAY_PARTS = 6  # A farm declares a usual peak for each: too broad to show its routine.

FALLBACK_LIFE = LATER_HORIZON  # a week: as far ahead as an outlook knows of caps
DISCHARGE_LIFE = 8  # two hours, after which an outcome of hourly rounds no longer steers
