"""The ranges and resolutions of what the limits are stated in."""

from lowmere.grid.site import DAY

# An allowance is in kW above the farm's baseline for each kWh of its claim (see envelope.py).
CLOSED = -1.0  # no charging at all, not even from the farm's own solar
OPEN = 4.0  # meets any claim within one interval, and fills any battery within an hour

DAY_PARTS = 6  # a farm reports one peak for each: too broad to show its routine

FALLBACK_LIFE = DAY  # as far as an outlook sees: an older limit could have missed a cap of any depth
