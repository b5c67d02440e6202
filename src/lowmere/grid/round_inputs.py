"""The prices and caps that a round is run on."""

import msgspec

from lowmere.grid.site import DAY

HORIZON = DAY  # intervals that a check looks ahead
PRICE_HISTORY = DAY  # intervals of past prices that a farm needs in order to train


class RoundInputs(msgspec.Struct, frozen=True):
    """A round's inputs: prices per kWh and caps in kW, by interval."""

    now: int  # the round's first interval
    first: int  # the interval of the first price
    import_price: bytes  # NaN where unknown; may be empty
    export_price: bytes
    nominal_cap_kw: float
    cap_kw: bytes  # the HORIZON intervals from now, temporary caps applied
