"""Every tuned number of the cap check and the live loop, with the evidence for it.

The operator's own settings, the safety factor and the design event, are fields of `Feeder`.
"""

from typing import Final

# The margin (inequality.py).

SPREAD_SIGMAS: Final = 4.0
MISS_FACTOR: Final = 3.0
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

# The fallback (fallback.py). journal/a-weeks-fallback.md has the runs.

# A cut-off farm leaves room for the feeder's load to grow by this fraction a day. On measured homes in a real
# cold spell, batteries that are never full passed a firm cap in 4 intervals at 0.03, and in none at 0.05.
FALLBACK_GROWTH: Final = 0.05

# Required discharge (safety_limits.py).

DISCHARGE_FROM: Final = 0.98
DISCHARGE_GAIN: Final = 2.0
DISCHARGEABLE: Final = 0.025
MAX_DEMAND_LEVEL: Final = 1.25

# The search (search.py). These can cost saving, but can't cause a breach.

NEAR_STEP: Final = 0.025
FAR_STEP: Final = 0.2
LOWEST_CENTRE: Final = -0.3
LEAST_SLOPE: Final = 0.4
MOST_LIFT: Final = 0.5

METER_ERROR: Final = 0.01
METER_MISMATCH: Final = 0.04
SMALL_DRAW: Final = 0.1
SILENT_S: Final = 12.0
STUCK_S: Final = 14.0
LATE_S: Final = 20.0
TRIMMED_READINGS: Final = 5
STILL: Final = 0.0025
MOST_DRAW: Final = 2.0
CONTRADICTING: Final = 3.0
NOISE_SIGMAS: Final = 5.0
MAX_ABSENT_ERROR: Final = 0.06
ABSENT_UNLIKE: Final = 2.0
MOST_AT_FIRST: Final = 0.3
MOST_LEARNED: Final = 0.1
OTHER_LOAD_GAIN: Final = 0.3
CONFIRMING_PART: Final = 0.8
MOST_BIAS: Final = 0.15
BIAS_FADE: Final = 0.98
PRIOR_HOURS: Final = 0.5
MARGIN_PER_S: Final = 0.001
GAIN: Final = 0.35
SUDDEN: Final = 1.03
CATCH_UP: Final = 0.005
FULL_DISCHARGE: Final = 0.6
LEAST_LEFT_S: Final = 90.0
SLOW_BATTERIES: Final = 0.1
