"""A command says what it has assumed."""

from types import SimpleNamespace

import pytest

from lowmere.core.protocol.price_book import TariffTerms
from lowmere.operator.farms import Farms
from lowmere.replica.api.tariff import set_terms
from tests.deployment.test_sudden_caps import founded


@pytest.mark.parametrize(("given", "wear", "is_told"), [({}, 0.03, True), ({"wear_per_kwh": 0}, 0, False)])
def test_an_added_battery_has_the_usual_wear_unless_another_is_given(given, wear, is_told):
    sent = []
    farms = Farms(SimpleNamespace(change=lambda method, path, body, insist: sent.append(body) or "Done."))
    said = farms.add("glen", "north", share_kw=40, import_kw=69, battery_kwh=100, battery_kw=50, **given)
    assert sent[0]["wear_per_kwh"] == wear and ("wear_per_kwh = 0.03" in said) == is_told


@pytest.mark.parametrize(("zone", "is_told"), [("Europe/Dublin", True), ("UTC", False)])
async def test_a_tariff_in_another_time_zone_says_which_the_coop_goes_by(zone, is_told):
    done = await set_terms(await founded(), "main", TariffTerms(zone, 0.3, 0.05))
    assert ("go by UTC" in done.message) == is_told
