"""Whether the prices that a farm was sent are its own tariff's."""

import numpy as np
from msgspec import UNSET

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.run.scenario import NOTICE


def has_own_prices(fleet: Fleet, site_id: str, outlook: RoundInputs) -> bool:
    """Whether the inputs have the site's repeating tariff, or else all of its prices that are announced."""
    bought, sold, terms = fleet.tariff(fleet.site(site_id).tariff_id)
    if outlook.demand != (terms.demand_tariff if terms else UNSET):
        return False
    if terms:
        return outlook.repeating == terms.repeating and not outlook.import_price
    end = min(((outlook.now + NOTICE) // DAY + 1) * DAY, outlook.now + 2 * DAY)
    span = slice(outlook.first - fleet.first_interval, end - fleet.first_interval)
    return not outlook.repeating and all(
        np.array_equal(unpack(sent), true[span].astype(np.float32))
        for sent, true in ((outlook.import_price, bought), (outlook.export_price, sold))
    )
