"""Every tuned number of the cap check and the live loop, with the evidence for it.

The operator's own settings, the safety factor and the design event, are fields of `Feeder`.
"""

from typing import Final

# The margin (inequality.py).

SPREAD_SIGMAS: Final = 4.0
MISS_FACTOR: Final = 2.0
ONE_OFF_FARMS: Final = 2.5
RECENT: Final = 8

# A farm's import limit and its replay of the week (envelope.py, load_jumps.py).

ROUTINE_SLACK: Final = 4
BACK_OFF_FROM: Final = 1.3
LARGE_LOAD_KW_PER_CAP: Final = 20.0
JUMP_SIZES: Final = 4.0

# The reserve for farms that are not in the sum (reserve.py, fleet_bounds.py).

ABSENT_SPREAD: Final = 0.25
LOWEST_SHAPE: Final = 0.4
MISSING_THE_OUTCOME: Final = 0.1
UNREPORTED_PEAK: Final = 1.5
UNREPORTED_MOST: Final = 3.0
FULL_FEEDER: Final = 0.95

# Required discharge (safety_limits.py).

DISCHARGE_FROM: Final = 0.98
DISCHARGE_GAIN: Final = 2.0
DISCHARGEABLE: Final = 0.025
MAX_DEMAND_LEVEL: Final = 1.25

# The search (search.py). These can cost saving, but can't cause a breach.

NEAR_STEP: Final = 0.025
FAR_STEP: Final = 0.2
LOWEST_CENTRE: Final = -0.3
MISS_NOISE: Final = 1.0
LEAST_SLOPE: Final = 0.4
