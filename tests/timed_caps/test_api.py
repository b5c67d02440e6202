"""Setting caps on export, on single sites and by a schedule, and what each farm is then told."""

import itertools
import math

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.cap_schedule import CapSchedule, Period
from lowmere.core.grid.local_hours import QUARTERS
from lowmere.core.grid.site import Branch
from lowmere.core.grid.tariff import caps_kw
from lowmere.core.grid.time import time_at
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import NewRoundInputs, SignedOutcome
from lowmere.core.protocol.owner.by_tariff import by_tariff
from lowmere.core.protocol.price_book import PriceBook
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.summing import outlook_digest
from lowmere.core.secagg.live.values import PlainSum
from lowmere.errors import UserError
from lowmere.replica.api.caps import add_cap, cancel_cap, list_caps, load_caps
from lowmere.replica.api.constraints import NewExportCap, set_export_cap
from lowmere.replica.api.farms import remove_farm
from lowmere.replica.api.new_caps import NO_END, NewTemporaryCap
from lowmere.replica.owner.status_records.farm_reports import Report, ReportGroup
from lowmere.store.audit import cap_id
from lowmere.store.credentials import NEW, put_enrolments
from lowmere.store.restore import restore
from tests.deployment.coop import FEEDER
from tests.deployment.test_sudden_caps import KEYS, NOW_S, backup_of, caps_of, founded, orders_of
from tests.limits.trees import with_tree

NOW = int(NOW_S // 900)
SITES = tuple(
    replace(site, import_kw=100.0, export_kw=20.0 * (n + 1), branch_id="mill" * (n < 3), curtails=n != 0)
    for n, site in enumerate(FEEDER.sites)
)
ROSTER = replace(FEEDER, cap_kw=1000.0, sites=SITES, export_cap_kw=900.0, branches=(Branch("mill", 400.0),))
IDS = [site.site_id for site in SITES]


async def coop(roster=ROSTER):
    (call := await founded()).client.put(KEYS.roster, encode(roster))
    return call


async def outlook_of(call):
    return PriceBook().outlook(NOW, ROSTER, await caps_of(call))


def evenings(cap_kw, **target):
    return NewTemporaryCap(schedule=CapSchedule((Period("17:00", "19:00", cap_kw=cap_kw),)), **target)


@pytest.mark.parametrize("direction", ["import", "export"])
async def test_a_sites_limit_goes_only_to_that_farm_and_changes_nothing_for_the_others(direction):
    before = await outlook_of(call := await coop())
    await add_cap(
        call, "feeder", NewTemporaryCap(0, end=time_at(NOW + 2), site_id=IDS[4], direction=direction)
    )
    outlook = await outlook_of(call)
    told = {each: sent.outlook for ids, sent in by_tariff(IDS, NewRoundInputs(outlook)) for each in ids}
    own = told.pop(IDS[4])
    assert own.site_limit_kw(IDS[4], direction, NOW - 1, 4).tolist() == [0, 0, 0, math.inf]
    assert set(told.values()) == {before} and len(told) == len(IDS) - 1
    assert outlook_digest(own) == outlook_digest(before)
    assert (await orders_of(call.client)).falls_back_through(0) is None


async def test_a_cap_on_export_holds_for_its_time_and_leaves_import_alone():
    before = await outlook_of(call := await coop())
    cap = NewTemporaryCap(0, time_at(NOW + 1), time_at(NOW + 3), direction="export")
    await add_cap(call, "feeder", cap, insist=True)
    outlook = await outlook_of(call)
    assert [outlook.export_limit_at(NOW + n, NOW + n + 1) for n in range(4)] == [900, 0, 0, 900]
    assert (outlook.cap_kw, outlook_digest(outlook)) == (before.cap_kw, outlook_digest(before))


async def test_a_branchs_export_is_shared_out_by_connection_after_what_nothing_can_limit():
    await add_cap(call := await coop(), "feeder", NewTemporaryCap(70, branch_id="mill", direction="export"))
    outlook = await outlook_of(call)
    limits_kw = [outlook.site_limit_kw(each, "export", NOW, 1)[0] for each in IDS[:4]]
    assert limits_kw == pytest.approx([math.inf, 20, 30, math.inf])


async def test_a_schedule_replaces_only_its_own_targets_and_loading_it_again_changes_nothing():
    call = await coop()
    await load_caps(call, "feeder", [evenings(500), evenings(300, direction="export"), NewTemporaryCap(700)])
    await load_caps(call, "feeder", [evenings(600)])
    stored = await caps_of(call)
    call.clock.set(NOW_S + 3600)
    assert "already" in (await load_caps(call, "feeder", [evenings(600), NewTemporaryCap(700)])).message
    assert await caps_of(call) == stored and sorted(cap.cap_kw for cap in stored) == [300, 600, 700]
    assert caps_kw(await outlook_of(call))[[67, 68, 75, 76]].tolist() == [700, 600, 600, 700]
    for cap in await list_caps(call, "feeder"):
        await cancel_cap(call, "feeder", cap.id)
    assert not await caps_of(call)


@pytest.mark.parametrize(
    ("cap", "words"),
    [
        (NewTemporaryCap(5, site_id="nobody"), "no site nobody"),
        (NewTemporaryCap(5, site_id=IDS[1], branch_id="mill"), "only one of them"),
        (NewTemporaryCap(900, direction="export"), "below the feeder's 900 kW.*set-export-cap"),
        (NewTemporaryCap(5000, site_id=IDS[1]), "Is it in W"),
        (NewTemporaryCap(5, site_id=IDS[0], direction="export"), "not curtailing"),
        (NewTemporaryCap(5, site_id=IDS[2]), "runs Lowmere 0.6.0"),
        (NewTemporaryCap(), "either"),
    ],
)
async def test_one_cap_that_cannot_be_held_stores_none_of_a_load(cap, words):
    call = await coop()
    call.client.put(KEYS.reports, encode([ReportGroup(Report("0.6.0", ()), (IDS[2],))]))
    with pytest.raises(UserError, match=words):
        await load_caps(call, "feeder", [NewTemporaryCap(500), cap])
    assert not await caps_of(call)


async def test_a_cap_that_was_insisted_on_is_listed_as_not_held_until_its_farm_is_upgraded():
    call = await coop()
    for version, words in ("0.6.0", f"{IDS[2]} runs Lowmere 0.6.0"), ("0.7.0", ""):
        call.client.put(KEYS.reports, encode([ReportGroup(Report(version, ()), (IDS[2],))]))
        await load_caps(call, "feeder", [NewTemporaryCap(5, site_id=each) for each in IDS[2:4]], insist=True)
        assert [cap.unheld.partition(",")[0] for cap in await list_caps(call, "feeder")] == [words, ""]


@pytest.mark.parametrize("evidence", ["its report", "the last round"])
async def test_a_cap_on_export_that_a_farm_with_no_solar_limit_can_pass_is_not_held(evidence):
    call, fault = await coop(), Report("0.7.0", ("limit",), response_s=5)
    if evidence == "its report":
        call.client.put(KEYS.reports, encode([ReportGroup(fault, (IDS[2],))]))
    else:
        state = CheckState(peaks=dict.fromkeys(IDS, pack(np.ones(DAY_PARTS))), curtailing=(IDS[1], *IDS[3:]))
        call.client.put(KEYS.head, encode(Head(SignedOutcome(b"", ()), dump_state(state))))
    caps = [NewTemporaryCap(kw, branch_id="mill", direction="export") for kw in (79, 80)]
    with pytest.raises(UserError, match=f"{IDS[2]} can't limit solar, so 80 kW"):
        await add_cap(call, "feeder", caps[0])
    await load_caps(call, "feeder", [*caps, NewTemporaryCap(5, site_id=IDS[2])], insist=True)
    assert [cap.cap_kw for cap in await list_caps(call, "feeder") if cap.unheld] == [79]


async def test_a_timed_cap_on_a_summed_branchs_export_is_measured_though_it_has_no_usual_one():
    feeder, loop = with_tree((Branch("mill", 900.0), 10)), FeederLoop()

    def measured(now, caps):
        loop.follow(CapsInForce(feeder, PriceBook().outlook(now, feeder, caps)))
        return {each.name: each.cap_kw(now * 900) for each in loop.constraints if each.side < 0}

    cap = TemporaryCap(NOW, NOW + 4, 100.0, 0, branch_id="mill", direction="export")
    assert (measured(NOW, []), measured(NOW, [cap])) == ({}, {"export branch mill": 100})
    assert (measured(NOW + 4, []), measured(NOW + 8, [])) == ({"export branch mill": 4000}, {})


def test_a_new_owner_finishes_the_last_quarter_hour_of_a_cap_on_a_branchs_export():
    feeder, first, second = with_tree((Branch("mill", 900.0), 10)), FeederLoop(), FeederLoop()
    cap = TemporaryCap(NOW, NOW + 4, 100.0, 0, branch_id="mill", direction="export")
    end_s, name = 900.0 * (NOW + 4), "export branch mill"

    def read(loop, times_s):
        summing = PlainSum(loop.ranges, 0.0, np.random.default_rng(0))
        for at_s in times_s:
            loop.read_sum(at_s, summing.tick(int(at_s // 10), at_s, np.full(len(feeder.sites), -20.0)))

    first.follow(CapsInForce(feeder, PriceBook().outlook(NOW, feeder, [cap])))
    read(first, np.arange(end_s - 905, end_s, 10))
    second.follow(CapsInForce(feeder, PriceBook().outlook(NOW + 4, feeder, [])))
    second.inherit(end_s + 2, first.handover(end_s - 5))
    read(second, [end_s + 5, end_s + 15])
    measured = second.state.intervals[name][NOW + 3]
    assert (measured.covered_s, measured.cap_kw) == pytest.approx((900, 100))
    second.follow(CapsInForce(feeder, PriceBook().outlook(NOW + 8, feeder, [])))
    assert name not in {each.name for each in second.constraints}


async def test_a_feeder_with_no_export_cap_is_told_to_set_one_but_its_sites_need_none():
    call = await coop(replace(ROSTER, export_cap_kw=None))
    with pytest.raises(UserError, match="set-export-cap"):
        await add_cap(call, "feeder", NewTemporaryCap(300, direction="export"))
    await add_cap(call, "feeder", NewTemporaryCap(5, site_id=IDS[1], direction="export"))
    assert len(await caps_of(call)) == 1


@pytest.mark.parametrize(
    ("roster", "version", "words"),
    [
        (ROSTER, "0.7.0", "not curtailing.*20 kW"),
        (replace(ROSTER, sites=SITES[1:]), "0.6.0", "Lowmere 0.6.0"),
    ],
)
async def test_a_cap_on_a_feeders_export_that_its_farms_cannot_hold_is_doubted(roster, version, words):
    (call := await coop(roster)).client.put(
        KEYS.reports, encode([ReportGroup(Report(version, ()), (IDS[2],))])
    )
    with pytest.raises(UserError, match=words):
        await add_cap(call, "feeder", NewTemporaryCap(0, direction="export"))


async def test_a_branchs_schedule_is_stored_in_a_round_once_and_not_for_each_farm():
    sites = tuple(replace(SITES[1], site_id=f"farm-{n}") for n in range(2000))
    periods = tuple(Period(*QUARTERS[n : n + 2], cap_kw=2000.0 * (n + 1)) for n in range(96))
    cap = TemporaryCap(0, NO_END, 2000.0, 0, branch_id="mill", direction="export")
    outlook = PriceBook().outlook(
        NOW, replace(ROSTER, sites=sites), [replace(cap, schedule=CapSchedule(periods, "UTC"))]
    )
    assert len(encode(outlook)) < 100_000
    ((_, sent),) = by_tariff(["farm-7"], NewRoundInputs(outlook))
    assert sent.outlook.site_limit_kw("farm-7", "export", NOW, 1) == pytest.approx(NOW % 96 + 1)
    assert b"farm-8" not in encode(sent)


async def test_caps_go_with_their_target_and_the_operator_is_told_and_no_restore_brings_them_back():
    call = await coop(replace(ROSTER, branches=(), sites=tuple(replace(s, branch_id="") for s in SITES)))
    caps = [
        NewTemporaryCap(5, site_id=IDS[4]),
        NewTemporaryCap(300, direction="export"),
        NewTemporaryCap(700),
    ]
    await load_caps(call, "feeder", caps)
    backup = await backup_of(call)
    assert "limits are cancelled" in (await remove_farm(call, IDS[4])).message
    assert "are cancelled" in (await set_export_cap(call, "feeder", NewExportCap(None))).message
    assert [cap.cap_kw for cap in await caps_of(call)] == [700]
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert [cap.cap_kw for cap in await caps_of(call)] == [700]


async def test_loading_a_schedule_again_replaces_an_older_one_that_a_restore_has_brought_back():
    await load_caps(call := await coop(), "feeder", [evenings(500)])
    backup = await backup_of(call)
    await load_caps(call, "feeder", [evenings(600)])
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert sorted(cap.cap_kw for cap in await caps_of(call)) == [500, 600]
    await load_caps(call, "feeder", [evenings(600)])
    assert [cap.cap_kw for cap in await caps_of(call)] == [600]


async def test_a_loaded_schedule_is_told_back_row_by_row():
    period = Period("10:00", "15:00", ("sat", "sun"), (4, 5), cap_kw=600)
    done = await load_caps(await coop(), "feeder", [NewTemporaryCap(schedule=CapSchedule((period,)))])
    assert "600 kW from 10:00 to 15:00 on sat sun in Apr May" in done.message


async def test_a_feeder_whose_loaded_caps_have_all_ended_is_passed_over():
    ended = NewTemporaryCap(500, time_at(NOW - 8), time_at(NOW - 4))
    assert "have ended" in (await load_caps(call := await coop(), "feeder", [ended])).message
    assert not await caps_of(call)


async def test_a_cap_is_cancelled_by_its_own_id_though_anothers_begins_alike():
    seen, now = {}, NOW - 1
    for kw in itertools.count(1):
        cap = TemporaryCap(NOW + 4, NOW + 8, kw / 100, now, site_id=IDS[1])
        if (other := seen.setdefault(cap_id(cap)[:6], cap)) is not cap:
            break
    (call := await coop()).client.put(KEYS.caps, encode([other, cap]))
    with pytest.raises(UserError, match="give the whole id"):
        await cancel_cap(call, "feeder", cap_id(cap)[:6])
    await cancel_cap(call, "feeder", (await list_caps(call, "feeder"))[1].id)
    assert list(await caps_of(call)) == [other]
    await cancel_cap(call, "feeder", cap_id(other)[:6])
    assert not await caps_of(call)


@pytest.mark.parametrize(
    ("enrolment", "is_refused"),
    [(NEW, False), (replace(NEW, held_kw=10.0), True), (replace(NEW, key=b"key", revoked=True), True)],
    ids=["not joined", "moved here", "revoked"],
)
async def test_a_limit_on_a_farm_with_no_keys_is_listed_as_not_held(enrolment, is_refused):
    put = put_enrolments("feeder", {IDS[1]: enrolment})
    (call := await coop()).client.put(put.key, put.value)
    cap = NewTemporaryCap(5, site_id=IDS[1])
    if is_refused:
        with pytest.raises(UserError, match="no keys here"):
            await add_cap(call, "feeder", cap)
    await add_cap(call, "feeder", cap, insist=is_refused)
    assert "no keys here" in (await list_caps(call, "feeder"))[0].unheld


def test_a_limit_that_no_farm_could_read_is_refused():
    with pytest.raises(msgspec.ValidationError, match="cap_kw"):
        msgspec.convert({"cap_kw": 3.5e38, "site_id": IDS[1]}, NewTemporaryCap)
