"""The tuned numbers of the live loop."""

from typing import Final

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
