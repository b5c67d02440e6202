"""Every tuned number of the cap check and the live loop, with the evidence for it.

The operator's own settings, the safety factor and the design event, are fields of `Feeder`. Thresholds that
only decide when an alarm is raised stand beside their alarms.

Shares are of the optimum, and are from journal/one-inequality.md. "Tested" means that a test in tests/limits
or tests/live_loop fails without the mechanism. "Chosen" means that nothing has shown the value to matter.
"""

from typing import Final

# The margin (inequality.py, check.py).

# Standard deviations of the farms' own draws. Chance alone puts the worst of seven days about
# WORST_DAY_SIGMAS above their mean, so no less counts as seen. The spread is on top of that. Tested.
WORST_DAY_SIGMAS: Final = 1.5
SPREAD_SIGMAS: Final = 2.0
# Average farms' peaks. Feeders of 8 homes reached 1.04 of the cap at 2.5, 1.01 at 3 and 0.97 at 3.5, when the
# spread was not added to it in full. Tested.
ONE_OFF_FARMS: Final = 3.5
# Of the cap. 900 farms whose largest hid its draw reached 0.999 of the cap without it, and 0.980 at 0.025.
# It costs them 0.006. Required discharge leaves the same room. Tested.
LEAST_ONE_OFF: Final = 0.02
# Intervals that count as recent or near: for the level of demand, and a jump.
RECENT: Final = 8

# A farm's import limit and its replay of the week (envelope.py, load_jumps.py).

# Intervals by which a routine may move within the baseline, as at a clock change. With no such room, homes
# breached after a shock (1.03 against 0.99), and 900 dairy farms lost 0.016. Tested.
ROUTINE_SLACK: Final = 4
# Of the battery's kW: the most of that room. At 2 no share moved by over 0.003, but a limit could then be
# beyond the battery's reach, which tests/hard_fleets/test_dirty_meters.py forbids.
MOST_LIFT: Final = 0.5
# Times the usual demand. Without backing off, 900 dairy farms lost 0.014, and a shock would have breached
# on 3 days of 12 and not on none. 1.15 and 1.5 gave the same within 0.003 there. Tested.
BACK_OFF_FROM: Final = 1.3
# A large load is the root of this times the cap, in kW; JUMP_SIZES scales it down for a jump's first day, and
# up for a load that comes and goes. See journal/load-jumps.md and tests/hard_fleets/test_load_jumps.py.
LARGE_LOAD_KW_PER_CAP: Final = 20.0
JUMP_SIZES: Final = 4.0

# The reserve for farms that are not in the sum (reserve.py, fleet_bounds.py).

ABSENT_SPREAD: Final = 0.25  # of its peak: the standard deviation of an absent farm's load. Tested.
LOWEST_SHAPE: Final = 0.4  # of its peak: the least that it is taken to draw. Chosen: journal/reserve.md.
MISSING_THE_OUTCOME: Final = 0.1  # of the checked farms: as many as are expected to be late. Tested.
# A farm that never reported has a peak of UNREPORTED_PEAK times its share or its battery's kW. Together, such
# farms are taken to fill the feeder to FULL_FEEDER, each up to UNREPORTED_MOST times another's peak. Without
# the second guess, 200 farms whose largest were never heard breached 21 times: see journal/hard-fleets.md.
UNREPORTED_PEAK: Final = 1.5
UNREPORTED_MOST: Final = 3.0
FULL_FEEDER: Final = 0.95

# The fallback (fallback.py). journal/a-weeks-fallback.md has the runs.

# A cut-off farm leaves room for the feeder's load to grow by this fraction a day. On measured homes in a real
# cold spell, batteries that are never full passed a firm cap in 4 intervals at 0.03, and in none at 0.05.
FALLBACK_GROWTH: Final = 0.05

# Bids (bids.py, clearing.py). journal/bids.md has the runs. Only BID_ABSORBS bears on a breach.

# The ladder's prices, as parts of the day's mean import price. At the first a farm bids its battery's whole
# kW. At the next three it bids for the same energy, to be bought in 15, 30 and 60 minutes.
BID_PRICES: Final = (0.0, 0.0, 0.0, 0.0, 0.03, 0.1, 0.2, 0.35, 0.5, 0.7)
# The most that a farm may bid at each price but the first, in even shares of the headroom. Overbidders gained
# up to 6% together with these, 10% with ceilings a quarter higher, and 50% with none.
BID_CEILINGS: Final = (6.0, 3.0, 2.2, 1.9, 1.6, 1.4, 1.2, 1.0, 0.8)
BID_ABSORBS: Final = 0.75  # the part of a rise in the farm's load that comes off its award
BID_REACH: Final = 4.0  # times its bid: the most that a fall in its load can raise the award to
PRICE_GAIN: Final = 0.3  # the weight of the newest day in an hour's usual price
# A plan counts on this part of the usual price, and on this many even shares of the headroom.
PLANNED_PRICE: Final = 0.75
PLANNED_SHARES: Final = 1.2

# Required discharge (safety_limits.py). The hard fleets with deep caps need it: see journal/hard-fleets.md.

DISCHARGE_GAIN: Final = 2.0  # times the excess is asked for, since some batteries are empty. Tested.
DISCHARGEABLE: Final = 0.025  # of hearing farms' kWh: if cancelling takes more, no load is shaved. Chosen.

# The search (search.py). Its points are judged by the inequality, so these only move the saving.

NEAR_STEP: Final = 0.025  # of the cap, from the first point to the second. 0.012 lost 0.004.
FAR_STEP: Final = 0.2  # and to the third. At 0.12, a first round on 12 farms closed most slots.
# Times the sum's mean noise: the least far step, for a deep cut. Noise moves one round's totals from the last
# one's by about a third of this, and a slot closes if even the third point fails. Tested.
FAR_NOISES: Final = 10.0
LOWEST_CENTRE: Final = -0.3  # kW per kWh. -0.15 gave the same within 0.002.
LEAST_SLOPE: Final = 0.4  # of the batteries' kWh: the flattest that the draw is taken to be. 0.7 is as good.

# Feeder meters, each by itself and against the others (feedback/meter_monitor.py, docs/live-loop.md).

METER_ERROR: Final = 0.01  # a sound meter's own error, as a fraction. Tested.
METER_MISMATCH: Final = 0.04  # a difference from another meter, or the farms, that shows a fault. Chosen.
SMALL_DRAW: Final = 0.1  # of the cap: too little to judge a meter by, or to scale a level by. Chosen.
SILENT_S: Final = 12.0  # with no new reading, or no new value: just over two signals' time. Chosen.
LATE_S: Final = 20.0  # from a reading's being taken until it arrives; and a comparison's memory. Chosen.
TRIMMED_READINGS: Final = 5  # whose trimmed mean takes out noise, and a spike at one meter. 3 fails a test.
STILL: Final = 0.0025  # of the cap: a meter that stays within this while another moves is frozen. Tested.
MOST_DRAW: Final = 2.0  # of the cap, or of another meter's reading: more than any feeder draws. Tested.

# Meters against the farms' summed draw (feedback/reconciliation.py, for_feedback.py).

NOISE_SIGMAS: Final = 5.0  # of the sum's noise, which has a long upper tail. Tested.
SURE_SIGMAS: Final = 4.25  # odds of 1 in 100,000, at which that tail may have a sound meter accused. Tested.
POOLED_ROUNDS: Final = 4  # the most comparisons that are judged together. Tested.
MAX_ABSENT_ERROR: Final = 0.06  # of the cap: a wider range of the farms' draw has no useful middle. Tested.
ABSENT_UNLIKE: Final = 2.0  # so that once half the farms are absent, the rest say nothing of them. Tested.
MOST_AT_FIRST: Final = 0.3  # of the cap: other load that is believed on one hour's evidence. Tested.
OTHER_LOAD_GAIN: Final = 0.3  # the part of an hour's error that is learned. Tested.
MOST_BIAS: Final = 0.15  # a larger correction could cost more than keeping to firm limits does. Tested.
BIAS_FADE: Final = 0.98  # an hour: of the evidence on a bias, and of one that no sum shows. Tested.
PRIOR_HOURS: Final = 0.5  # at the cap: the evidence that a new meter is taken to have for it. Chosen.

# The regulator (feedback/regulator.py, feedback/response_time.py, journal/slow-batteries.md).

# A higher level takes nothing from charging, and says what farms may add if it lapses. The short form's step.
HOLDING_LEVEL: Final = 1 - 1 / 1024
MARGIN_PER_S: Final = 0.001  # of the cap, for each second until batteries answer a reading. Tested.
GAIN: Final = 0.35  # the part of an error that is corrected at each level, while under the cap. Tested.
FULL_DISCHARGE: Final = 0.6  # of the cap: roughly what level -1 takes off a feeder near its cap. Chosen.
LEAST_LEFT_S: Final = 90.0  # or noise would be chased ever harder as the interval ends. Tested.
SLOW_BATTERIES: Final = 0.1  # of the batteries' kW: so few slow ones can't make the feeder swing. Tested.
