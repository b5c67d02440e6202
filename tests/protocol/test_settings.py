from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.settings import Prices, outlook_at

TODAY = 20_000 * DAY
TARIFF = [
    Prices(TODAY, pack([0.1] * DAY), pack([0.0] * DAY), announced=TODAY - 44),
    Prices(TODAY + DAY, pack([0.2] * DAY), pack([0.0] * DAY), announced=TODAY + 52),
]


def test_tomorrows_prices_are_unknown_until_announced():
    before, after = (outlook_at(TODAY + slot, 100, TARIFF, ()) for slot in (48, 52))
    assert before.first + len(unpack(before.import_price)) == TODAY + DAY
    assert after.first + len(unpack(after.import_price)) == TODAY + 2 * DAY


def test_a_temporary_cap_is_unknown_until_announced():
    caps = [TemporaryCap(TODAY + 8, TODAY + 10, 60, announced=TODAY + 4)]
    assert set(unpack(outlook_at(TODAY, 100, TARIFF, caps).cap_kw)) == {100}
    assert list(unpack(outlook_at(TODAY + 4, 100, TARIFF, caps).cap_kw)[3:7]) == [100, 60, 60, 100]


def test_no_tariff_is_an_outlook_without_prices():
    assert outlook_at(TODAY, 100, (), ()).import_price == b""
