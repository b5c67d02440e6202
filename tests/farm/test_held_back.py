"""A farmer can see what the battery asked for, what it got, and which limit held it."""

import asyncio
import math

import numpy as np
import pytest
from msgspec.structs import astuple, replace

from lowmere.cli.farm_text import _now as status_lines
from lowmere.core.grid.site import Branch, Feeder
from lowmere.core.grid.tariff import ChargeLimit, RoundInputs, SiteLimit
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import NewRoundInputs
from lowmere.core.protocol.replica_list import is_signed
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.protocol.signal import SignalReceiver
from lowmere.core.secagg.live.values import PlainSum
from lowmere.farm.held_back import HeldBack, HeldInterval, HeldSpan
from lowmere.farm.page.render import home
from lowmere.farm.status import answering, ask, own_limits
from lowmere.replica.owner.signal_sender import binding_branch
from tests.farm.rig import CHEAP_FIRST, KEY, NOW, SITE, Rig
from tests.farm.test_signal import hear, signed, with_an_award


@pytest.mark.parametrize(
    ("fields", "held_by", "got_kw"),
    [
        ({"increment": 0.0, "cut": 1.0}, "the feeder's cap", 0),
        ({"increment": 0.0, "cut": 1.0, "binding": "<b>mill"}, "the cap of branch <b>mill", 0),
        ({"binding": "mill"}, "the farm's award from the co-op", 40),
        (None, "the limit for a farm with no live signal", 10),
    ],
)
async def test_the_page_names_the_limit_now_and_after_the_quarter_hour(tmp_path, fields, held_by, got_kw):
    await with_an_award(rig := Rig(tmp_path))
    rig.program.loop.battery.keeps_full, start_s = True, rig.time_s
    for _ in range(102):
        if fields:
            hear(rig, signed(rig, **fields))
        await rig.run(9)
    await rig.program._writer.write()
    view = await rig.program.view()
    assert (view.live.asked_kw, view.live.held_by) == (50, held_by)
    assert view.held_back == [
        (start_s, start_s + 900, pytest.approx(50, 0.02), pytest.approx(got_kw, abs=2), held_by)
    ]
    assert f"asks for 50.0 kW, and is held back by {held_by}" in "".join(status_lines(view.live))
    page = home(SITE.site_id, view)
    assert (
        "<b>mill" not in page and page.count(held_by.replace("<b>", "&lt;b&gt;").replace("'", "&#x27;")) == 2
    )


@pytest.mark.parametrize(
    ("room_kw", "held_by"),
    [(30, "the cap of branch tx"), (-90, "the cap of branch tx"), (900, "the farm's award from the co-op")],
)
async def test_a_branch_with_no_sum_is_named_while_its_part_is_the_farms_lowest_limit(
    tmp_path, room_kw, held_by
):
    await with_an_award(rig := Rig(tmp_path))
    client, part = (
        rig.program.round_client,
        ChargeLimit("tx", "", room_kw, (), ((SITE.site_id, 25.0, 1 / 3),)),
    )
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, charge_limits=(part,)), 2))
    for _ in range(4):
        hear(rig, signed(rig, binding=""))
        await rig.run(9)
    live = (await rig.program.view()).live
    assert live.held_by == held_by and ("its branch (tx) has no more room" in live.reason) == (room_kw == 30)


def test_what_is_asked_again_in_a_quarter_hour_counts_once_and_a_battery_that_is_not_held_leaves_no_record():
    held, free = HeldBack(), HeldBack()
    for now_s in range(0, 900, 3):
        last = held.note(now_s, 5 * 3600 / (900 - now_s), 0.0, "the feeder's cap")
        assert free.note(now_s, 20.0, 20.0, "") is None
    assert (last.asked_kwh, last.got_kwh) == (pytest.approx(5), 0)


async def test_a_restart_splits_no_quarter_hour_and_only_those_in_a_row_under_one_limit_are_joined(tmp_path):
    rows = [(0, 0, 5, 1, "a"), (0, 400, 3, 1, "a"), (1, 900, 5, 0, "a"), (2, 0, 5, 0, "b"), (4, 0, 5, 0, "b")]
    (logbook := Rig(tmp_path).logbook).write([], [], held=[HeldInterval(*row) for row in rows])
    assert await asyncio.to_thread(logbook.held_spans, 0, 9) == [
        HeldSpan(3600, 4500, 20, 0, "b"),
        HeldSpan(1800, 2700, 20, 0, "b"),
        HeldSpan(0, 1800, 20, 4, "a"),
    ]


@pytest.mark.parametrize(
    ("cap_kw", "branch_kw", "bindings"), [(5000, 300, ["", "mill"]), (600, 2000, ["", ""])]
)
def test_a_signal_names_the_tightest_cap_above_its_farms(cap_kw, branch_kw, bindings):
    sites = tuple(
        replace(SITE, site_id=f"{n:02}", import_kw=80, branch_id="mill" * (n < 10)) for n in range(20)
    )
    feeder, loop = Feeder("f", cap_kw, sites, branches=(Branch("mill", branch_kw),)), FeederLoop()
    loop.follow(CapsInForce(feeder, outlook_at(NOW, cap_kw, (), ())))
    live_sum = PlainSum(loop.ranges, 1.0, np.random.default_rng(0))
    for tick in range(90 * NOW, 90 * NOW + 30):
        loop.read_sum(10 * tick, live_sum.tick(tick, 10 * tick, np.full(20, 40.0)))
        signals = loop.decisions(10 * tick)
    assert [binding_branch(loop, farms) for farms, _ in signals] == bindings


def test_the_name_is_signed_and_a_signal_with_none_is_signed_as_the_last_release_checks_it(tmp_path):
    signal, key = signed(rig := Rig(tmp_path)), KEY.public_key().public_bytes_raw()
    assert is_signed(key, signal.signature, b"lowmere signal" + encode(("feeder", *astuple(signal)[:10])))
    for forged in replace(signal, binding=""), replace(signed(rig, binding="mill"), binding="spur"):
        with pytest.raises(Malformed):
            SignalReceiver("feeder", [key]).heard(0.0, forged)


def test_a_farms_part_of_a_branchs_cap_is_named_while_it_is_under_the_farms_own_limit():
    own = SiteLimit((("a", 1.0),), "export", ((NOW, NOW + 4, 20.0),))
    shared = SiteLimit((("a", 0.25), ("b", 0.75)), "export", ((NOW + 1, NOW + 2, 40.0),), "mill")
    outlook = replace(RoundInputs(NOW, NOW, b"", b"", math.inf, b""), site_limits=(own, shared))
    assert [own_limits(outlook, "a", 900 * (NOW + n))[0].in_words for n in (0, 1)] == [
        "the network operator limits this farm's export to 20 kW",
        "the cap of branch mill limits this farm's export to 10 kW",
    ]


@pytest.mark.parametrize(("stored_kwh", "sign"), [(6.0, 1), (190.0, -1)])
async def test_a_farm_answers_for_its_status_while_it_refills_or_discharges(tmp_path, stored_kwh, sign):
    rig = Rig(tmp_path, site=replace(SITE, backup_kwh=10.0))
    rig.stored_kwh = stored_kwh
    await rig.boot()
    rig.publish(prices=0.4 - CHEAP_FIRST)
    await rig.run(6)
    async with answering(tmp_path, rig.program.describe):
        live = await asyncio.to_thread(ask, tmp_path)
    assert live and np.sign(live.setpoint_kw) == sign and live.asked_kw >= max(live.setpoint_kw, 0)
