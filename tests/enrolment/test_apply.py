"""`apply` and `export` against the API's routes, on a model of the store."""

import asyncio
import csv
import itertools
import random
from datetime import date
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import msgspec
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from lowmere.core.protocol.messages import Hello, SiteConfigAck, to_farm
from lowmere.errors import Unavailable, UserError
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.operator import rosters
from lowmere.operator.commands import as_one_command, note_change
from lowmere.operator.rosters import apply, export, read_stored
from lowmere.provision.roster_folder import write_folder
from lowmere.replica.answers.rosters import NewRoster, NewRosters
from lowmere.replica.api.caps import NewTemporaryCap, add_cap, list_caps
from lowmere.replica.api.farms import FarmChange, change_farm
from lowmere.replica.api.holidays import list_holidays, set_holidays
from lowmere.replica.api.rosters import list_rosters, set_rosters
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.store import layout
from lowmere.store.audit import read_changes
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.credentials import NEW, SHARE_RELEASE_S, read_register
from lowmere.store.feeder_log import overrides_in
from tests.open_bugs import still_open
from tests.protocol.world import SETTINGS
from tests.schedules.etcd import Etcd

NOW_S = SETTINGS.start_of(9) + 60


def farm(site_id, share_kw=10.0, **figures):
    return Site(
        site_id,
        share_kw,
        Battery(100.0, 50.0, 0.95, 0.03),
        **{"import_kw": 70.0, "export_kw": 70.0} | figures,
    )


def feeder(feeder_id, cap_kw, *sites, **figures):
    return Feeder(feeder_id, float(cap_kw), tuple(sorted(sites, key=lambda site: site.site_id)), **figures)


def eight(prefix, **figures):
    return [farm(f"{prefix}{number}", **figures) for number in range(8)]


NORTH = feeder("north", 100, farm("a", 50.0), farm("b", 50.0))
SOUTH = feeder("south", 200, farm("c", 50.0))
MILL = feeder(
    "west",
    400,
    *eight("m", branch_id="mill"),
    farm("m8", branch_id="mill"),
    *eight("w"),
    branches=(Branch("mill", 100.0),),
)


class Coop:
    """Stands in for a `Connection`. Every farm that it starts with has joined."""

    def __init__(self, folder: Path, *feeders: Feeder) -> None:
        self.store, self.clock, self.remarks = Etcd(), SimulatedClock(NOW_S), []
        self.call = RequestContext("me", self.store, None, self.clock, None)
        self._folders, self.loop = (
            (folder / str(number) for number in itertools.count()),
            asyncio.new_event_loop(),
        )
        self.run = self.loop.run_until_complete
        self.run(found(self.store, Bootstrap(SETTINGS, feeders)))
        self.on_request = lambda is_stored: None

    def tell(self, remark: str) -> None:
        self.remarks.append(remark)

    def ask(self, method, path, body=None, into=None):
        query = dict(parse_qsl(urlsplit(path).query))
        if path.startswith("holidays"):
            answer = self.run(
                set_holidays(self.call, body, **query) if method == "POST" else list_holidays(self.call)
            )
        elif method == "GET":
            answer = self.run(list_rosters(self.call, **query))
        else:
            body = msgspec.json.decode(msgspec.json.encode(body), type=NewRosters)
            self.on_request(False)
            answer = self.run(
                set_rosters(self.call, body, **{key: value == "true" for key, value in query.items()})
            )
            if "dry_run" not in query:
                note_change(is_confirmed=True)
            self.on_request(True)
        return msgspec.json.decode(msgspec.json.encode(answer), type=into or object)

    def folder(self, *feeders: Feeder) -> Path:
        write_folder(folder := next(self._folders), feeders)
        return folder

    def apply(self, *feeders: Feeder, **options):
        return as_one_command(apply)(self, self.folder(*feeders), **{"wait_s": 0, "consent": True} | options)

    def rosters(self) -> dict[str, Feeder]:
        return {name: each.roster for name, each in read_stored(self).items()}

    def register(self, feeder_id: str):
        return self.run(read_register(self.store, feeder_id))

    def confirm(self, feeder_id: str, *site_ids: str) -> None:
        """What an owner stores when these farms have saved the shares that they are told."""
        register = self.register(feeder_id)
        put = register.put({each: register.of(each).freed() for each in site_ids or register.sites})
        self.store.put(put.key, put.value)


@pytest.fixture
def coop_of(tmp_path):
    made = []
    yield lambda *feeders: made.append(Coop(tmp_path / str(len(made)), *feeders)) or made[-1]
    for each in made:
        each.loop.close()


def by_id(*feeders):
    return {each.feeder_id: each for each in feeders}


def test_what_is_exported_applies_with_no_difference_and_no_write(coop_of, tmp_path):
    odd = farm(
        '=1+1, "é"', 1 / 3, import_kw=1e-7, export_kw=0.0, backup_kwh=1.5, tariff_id="night", curtails=False
    )
    figures = {"firm_cap_kw": 0.0, "metered": True, "meters": 1, "guard": "declared", "export_cap_kw": 90.0}
    coop = coop_of(
        MILL, feeder("1.500", 1234.567, odd, least_noise_kw=3.0, overruled=(odd.site_id,), **figures)
    )
    before = dict(coop.store.items)
    assert export(coop, tmp_path / "out").farms == 18
    assert not apply(coop, tmp_path / "out").differences
    assert coop.store.items == before and not coop.remarks
    with pytest.raises(UserError, match="is there already"):
        export(coop, tmp_path / "out")


def test_holidays_are_exported_and_applied_and_stay_if_their_file_is_left_out(coop_of, tmp_path):
    coop, file = coop_of(NORTH), tmp_path / "out/holidays.csv"
    coop.ask("POST", "holidays", [date(2027, 12, 25), date(2027, 12, 26)])
    export(coop, file.parent)
    assert file.read_text() == "date\n2027-12-25\n2027-12-26\n" and not apply(coop, file.parent).differences
    file.write_text("date\n2028-01-01\n2027-12-25\n")
    planned = apply(coop, file.parent, dry_run=True).differences
    assert list(map(str, planned)) == ["remove holiday 2027-12-26", "add holiday 2028-01-01"]
    assert apply(coop, file.parent).differences == planned
    file.unlink()
    assert not apply(coop, file.parent).differences
    assert coop.ask("GET", "holidays") == ["2027-12-25", "2028-01-01"]


def test_a_stale_export_undoes_no_later_holiday(coop_of, tmp_path):
    export(coop := coop_of(NORTH), tmp_path / "out")
    coop.ask("POST", "holidays", [date(2027, 12, 25)])
    with pytest.raises(UserError, match=r"out of date.*remove holiday 2027-12-25"):
        apply(coop, tmp_path / "out")
    assert coop.ask("GET", "holidays") == ["2027-12-25"]


def test_a_holiday_that_is_set_while_apply_waits_for_consent_is_not_undone(coop_of, tmp_path):
    def consent(_):
        return coop.ask("POST", "holidays", [date(2027, 12, 25)])

    coop = coop_of(NORTH)
    write_folder(tmp_path / "out", [feeder("north", 100, farm("a", 50.0))], [date(2028, 1, 1)])
    with pytest.raises(UserError, match="holidays have been changed") as refusal:
        apply(coop, tmp_path / "out", consent=consent)
    assert not isinstance(refusal.value, Unavailable) and coop.rosters() == {"north": NORTH}
    assert coop.ask("GET", "holidays") == ["2027-12-25"]


def test_only_the_folder_that_began_a_wait_for_lower_shares_gives_it_up(coop_of, tmp_path):
    coop = coop_of(NORTH)
    export(coop, mine := tmp_path / "mine")
    rows = (sites := mine / "sites.csv").read_text()
    sites.write_text(rows.replace("a,north,50", "a,north,40").replace("b,north,50", "b,north,60"))
    assert apply(coop, mine).waiting == {"north": ["a"]}
    export(coop, theirs := tmp_path / "theirs")
    before = dict(coop.store.items)
    assert not apply(coop, theirs).differences and coop.store.items == before
    sites.write_text(rows)
    apply(coop, mine)
    assert not coop.register("north").asked_kw


@still_open("a feeder that differs at all is sent whole, with the shares that were exported")
def test_a_colleagues_apply_of_another_change_to_the_feeder_ends_no_wait_for_lower_shares(coop_of, tmp_path):
    coop = coop_of(NORTH)
    export(coop, mine := tmp_path / "mine")
    rows = (sites := mine / "sites.csv").read_text()
    sites.write_text(rows.replace("a,north,50", "a,north,40").replace("b,north,50", "b,north,60"))
    apply(coop, mine)
    export(coop, theirs := tmp_path / "theirs")
    (path := theirs / "feeders.csv").write_text(path.read_text().replace("north,100", "north,120"))
    apply(coop, theirs, consent=True)
    assert coop.register("north").asked_kw


@pytest.mark.parametrize("site_id", ["'=y", "''-y", "'y", "=y"])
def test_a_farm_named_like_a_quoted_formula_is_exported_as_itself(coop_of, tmp_path, site_id):
    export(coop := coop_of(feeder("north", 100, farm(site_id))), tmp_path / "out")
    assert not apply(coop, tmp_path / "out", dry_run=True).differences


def test_an_export_applies_though_caps_were_lowered_under_their_firm_caps(coop_of, tmp_path):
    coop = coop_of(replace(MILL, firm_cap_kw=500.0, branches=(Branch("mill", 100.0, 120.0),)))
    export(coop, tmp_path / "out")
    assert not apply(coop, tmp_path / "out").differences
    (path := tmp_path / "out/feeders.csv").write_text(path.read_text().replace("west,400", "west,450"))
    apply(coop, tmp_path / "out")
    assert coop.rosters()["west"].lowest_cap_kw == 400  # as the file says


def test_a_dry_run_shows_every_difference_and_removals_need_consent(coop_of):
    coop = coop_of(NORTH, SOUTH, MILL)
    flat = feeder("west", 400, *(replace(site, branch_id="") for site in MILL.sites if site.site_id != "m8"))
    wanted = (
        feeder("north", 120, farm("a", 50.0, backup_kwh=5.0)),
        feeder("east", 90, farm("b", 50.0), farm("d")),
        flat,
    )
    before, plan = dict(coop.store.items), coop.apply(*wanted, dry_run=True)
    assert {
        str(each): each.needs_consent for each in plan.differences if each.name[1:] not in set("1234567")
    } == {
        "add feeder east: cap_kw 90": False,
        "move farm b to east: no longer under the caps of feeder north": True,
        "add farm d on east: share_kw 10": False,
        "change feeder north: cap_kw 100 -> 120": False,
        "change farm a on north: backup_kwh 0 -> 5": False,
        "remove feeder south: its meters and temporary caps go too": True,
        "remove farm c on south": True,
        "remove branch mill on west: its cap of 100 kW is no longer held": True,
        "change farm m0 on west: branch_id mill -> none; no longer under the caps of branch mill": True,
        "remove farm m8 on west": True,
    }
    with pytest.raises(UserError, match="needs your consent"):
        coop.apply(*wanted, consent=False)
    assert coop.store.items == before
    assert coop.apply(*wanted).differences == plan.differences
    assert coop.rosters() == by_id(*wanted)
    assert "move farm b to east" in coop.run(read_changes(coop.store, 1))[0].what
    assert not [key for key in coop.store.items if key.endswith("/south")]


def test_a_column_or_a_file_that_is_left_out_changes_nothing_and_an_empty_cell_is_the_default(
    coop_of, tmp_path
):
    west = replace(
        MILL, sites=tuple(replace(site, backup_kwh=9.0) for site in MILL.sites), export_cap_kw=300.0
    )
    coop, folder = coop_of(west), tmp_path
    (folder / "feeders.csv").write_text("feeder_id,cap_kw\nwest,400\n")
    header = "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw,installed\n"
    (folder / "sites.csv").write_text(
        header + "".join(f"{s.site_id},west,10,100,50,.95,.03,70,0\n" for s in west.sites)
    )
    assert not apply(coop, folder).differences  # They have joined, so they are installed.
    (folder / "feeders.csv").write_text("feeder_id,cap_kw,export_cap_kw\nwest,400,\n")
    with pytest.raises(UserError, match=r"consent.*export_cap_kw 300 -> none"):
        apply(coop, folder)


def test_a_share_is_given_only_once_its_farm_has_confirmed_a_lower_one(coop_of):
    coop, wanted = coop_of(NORTH), feeder("north", 100, farm("a", 20.0), farm("b", 80.0))
    heard = []

    class Link:
        site_id, fingerprint = "a", b""

        def write(self, framed):
            heard.append(to_farm(framed[4 if framed[1] == 126 else 2 :]))

    owner = RosterSync(coop.store, "north", {"a": Link()})
    coop.run(owner.refresh())
    for _ in range(2):
        assert coop.apply(wanted).waiting == {"north": ["a"]}
        assert coop.rosters() == by_id(NORTH)
    coop.run(owner.refresh())
    owner.greet(Link(), Hello(None, True, NORTH.sites[0]))
    assert [each.site.share_kw for each in heard] == [20, 20]
    owner.confirmed("a", SiteConfigAck(heard[-1].edition))
    with pytest.raises(TimeoutError):
        coop.run(asyncio.wait_for(owner.free_shares(), 0.01))
    with pytest.raises(UserError, match="over a cap"):  # The roster's share is its own until that changes.
        coop.run(change_farm(coop.call, "b", FarmChange(80)))
    assert not coop.apply(wanted).waiting and coop.rosters() == by_id(wanted)
    assert not coop.register("north").asked_kw


def test_a_silent_farms_share_is_freed_by_a_week_that_no_rerun_starts_again(coop_of):
    coop, wanted = coop_of(NORTH, SOUTH), feeder("north", 70, farm("a", 20.0), farm("b", 50.0))
    for passed_s in (0, SHARE_RELEASE_S - 1):
        coop.clock.set(NOW_S + passed_s)
        assert coop.apply(wanted, replace(SOUTH, cap_kw=300.0)).waiting == {"north": ["a"]}
        assert coop.rosters() == by_id(NORTH, replace(SOUTH, cap_kw=300.0))
    coop.clock.set(NOW_S + SHARE_RELEASE_S)
    done = coop.apply(wanted, SOUTH)
    assert coop.rosters() == by_id(wanted, SOUTH) and "go to their shares" in done.notes[0]
    assert overrides_in([coop.store.items[layout.FeederKeys("north").orders]]).share_through


def test_applying_the_old_rosters_gives_back_a_share_that_was_lowered_in_vain(coop_of):
    coop = coop_of(NORTH)
    coop.apply(feeder("north", 100, farm("a", 20.0), farm("b", 80.0)))
    assert coop.register("north").as_told("a").share_kw == 20
    assert "have their own again" in coop.apply(NORTH).notes[0]
    assert coop.register("north").as_told("a").share_kw == 50 and not coop.register("north").holders(NOW_S)


def test_a_moved_farm_takes_its_old_share_and_its_own_limits_with_it(coop_of):
    coop = coop_of(NORTH, SOUTH)
    coop.run(add_cap(coop.call, "north", NewTemporaryCap(30, site_id="b"), insist=True))
    north, south = (
        feeder("north", 100, farm("a", 100.0)),
        feeder("south", 200, farm("b", 10.0), farm("c", 50.0)),
    )
    assert "bring their own limits" in " ".join(coop.apply(north, south).notes)
    assert [(cap.site_id, cap.cap_kw) for cap in coop.run(list_caps(coop.call, "south"))] == [("b", 30)]
    assert not coop.run(list_caps(coop.call, "north"))
    assert coop.register("south").of("b").key == NEW.key
    with pytest.raises(UserError, match="has a controller"):
        coop.run(change_farm(coop.call, "b", FarmChange(installed=False)))
    coop.run(change_farm(coop.call, "b", FarmChange(5)))
    with pytest.raises(UserError, match="old shares of b"):
        coop.run(change_farm(coop.call, "c", FarmChange(151)))


def test_one_bad_feeder_stops_the_whole_apply_before_any_write(coop_of, monkeypatch):
    monkeypatch.setattr(rosters, "PAGE_FEEDERS", 1)
    coop = coop_of(NORTH, MILL)
    before, grown = dict(coop.store.items), replace(NORTH, cap_kw=150.0)
    for west, why in [
        (replace(MILL, branches=(Branch("mill", 50.0),)), "shares on branch mill"),
        (
            feeder("west", 400, *MILL.sites, farm("x", import_kw=69_000.0), branches=MILL.branches),
            r"sites.csv, row 21, column import_kw",
        ),
        (
            feeder("west", 400, *MILL.sites, farm("x", tariff_id="nite"), branches=MILL.branches),
            "found 'nite'",
        ),
    ]:
        with pytest.raises(UserError, match=why):
            coop.apply(grown, west)
    assert coop.store.items == before


@pytest.mark.parametrize(
    ("later", "why"),
    [
        ((replace(NORTH, cap_kw=120.0), replace(SOUTH, cap_kw=150.0)), "cap_kw 150 -> 200"),
        ((NORTH, replace(SOUTH, metered=True)), "metered 1 -> 0"),
        ((NORTH, feeder("south", 200, farm("c", 20.0))), "share_kw 20 -> 50"),
        ((NORTH, feeder("south", 200, farm("c", 50.0), farm("d"))), "remove farm d"),
        ((NORTH, feeder("south", 200)), "add farm c"),
        ((NORTH,), "add feeder south"),
    ],
)
def test_a_stale_export_undoes_nobodys_later_change_unless_the_user_insists(coop_of, tmp_path, later, why):
    coop = coop_of(NORTH, SOUTH)
    export(coop, folder := tmp_path / "stale")
    coop.apply(*later)
    for feeder_id in coop.rosters():
        coop.confirm(feeder_id)
    before = dict(coop.store.items)
    with pytest.raises(UserError, match=f"(?s){why}.*--insist"):
        apply(coop, folder, consent=True)
    assert coop.store.items == before
    apply(coop, folder, consent=True, insist=True)
    assert coop.rosters() == by_id(NORTH, SOUTH)


def test_an_export_can_be_edited_and_applied_again_and_again_also_while_a_feeder_waits(coop_of, tmp_path):
    coop = coop_of(NORTH, SOUTH)
    export(coop, folder := tmp_path / "own")

    def apply_edited(*feeders):
        for path in coop.folder(*feeders).glob("*.csv"):
            path.replace(folder / path.name)
        return apply(coop, folder, consent=True)

    swapped, grown = feeder("north", 100, farm("a", 20.0), farm("b", 80.0)), replace(SOUTH, cap_kw=300.0)
    assert apply_edited(swapped, grown).waiting
    coop.confirm("north")
    for feeders in (swapped, SOUTH, MILL), (swapped,), (swapped, grown):
        assert not apply_edited(*feeders).waiting and coop.rosters() == by_id(*feeders)


def test_a_change_that_came_after_the_dry_run_is_not_undone(coop_of):
    coop = coop_of(NORTH)

    def consent(plan):
        return coop.run(change_farm(coop.call, "a", FarmChange(backup_kwh=7)))

    with pytest.raises(UserError, match=r"0 of 1 feeder.*north was changed after"):
        coop.apply(feeder("north", 100, farm("a", 50.0)), consent=consent)
    assert [site.backup_kwh for site in coop.rosters()["north"].sites] == [7, 0]


def test_an_apply_that_is_overtaken_half_way_does_not_exit_as_if_nothing_was_changed(coop_of, monkeypatch):
    monkeypatch.setattr(rosters, "PAGE_FEEDERS", 1)
    coop = coop_of(NORTH, SOUTH)

    def progress(done, total):
        coop.run(change_farm(coop.call, "c", FarmChange(backup_kwh=7)))

    with pytest.raises(Unavailable, match=r"1 of 2 feeder.*south was changed after"):
        coop.apply(replace(NORTH, cap_kw=120.0), replace(SOUTH, cap_kw=220.0), progress=progress)


@pytest.mark.parametrize(
    ("roster", "why"),
    [
        (feeder("east", 100, farm("a")), "a is already on feeder north"),
        (feeder("east", 100, farm("x"), farm("x")), "listed twice"),
        (Feeder("east", 100.0, (farm("y"), farm("x"))), "sorted"),
        (feeder("east", 0), "cap_kw"),
        (feeder("east", 5, farm("x")), "over a cap"),
        (feeder("east", 100, farm("{x}")), "not an id"),
        (feeder("east", 100, farm("x", import_kw=69_000.0)), "farm x: found 69000"),
        (NORTH, "another feeder"),
    ],
)
def test_the_api_refuses_what_the_reader_of_the_files_would(coop_of, roster, why):
    with pytest.raises(UserError, match=why):
        coop_of(NORTH).ask("POST", "rosters", NewRosters([[NewRoster("east", roster)]]))


def test_the_summed_peak_of_uninstalled_sites_rises_with_a_new_one_unless_the_file_states_it(
    coop_of, tmp_path
):
    north = feeder("north", 100, farm("a", installed=False), uninstalled_peak_kw=30.0)
    coop, grown = coop_of(north), replace(north, sites=(*north.sites, farm("b", installed=False)))
    with pytest.raises(UserError, match="uninstalled_peak_kw: found 30, as before"):
        coop.apply(grown)
    (folder := coop.folder(grown)).joinpath("feeders.csv").write_text("feeder_id,cap_kw\nnorth,100\n")
    apply(coop, folder)
    assert coop.rosters()["north"].uninstalled_peak_kw == 30 + 70


def test_a_farm_under_a_branch_that_gets_another_parent_is_said_to_leave_the_old_one(coop_of):
    nested = replace(MILL, branches=(Branch("mill", 100.0, parent_id="spur"), Branch("spur", 300.0)))
    nested = replace(nested, sites=tuple(replace(s, branch_id=s.branch_id or "spur") for s in MILL.sites))
    done = coop_of(nested).apply(replace(nested, branches=(Branch("mill", 100.0), Branch("spur", 300.0))))
    grave = {each.name: each.details for each in done.differences if each.needs_consent}
    assert grave == {f"m{number}": "no longer under the caps of branch spur" for number in range(9)}
    assert "go to their shares" in done.notes[0]


def random_rosters(rng: random.Random) -> list[Feeder]:
    """Some of eight feeders, each with its shares at its cap. Most farms have a usual feeder."""
    names, places = [name for name in "ABCDEFGH" if rng.random() < 0.85], {}
    for number in rng.sample(range(40), 34):
        usual = "ABCDEFGH"[number % 8]
        home = usual if usual in names and rng.random() < 0.95 else rng.choice(names)
        places.setdefault(home, []).append(farm(f"f{number}", rng.choice([10.0, 20.0, 30.0])))
    return [feeder(name, sum(site.share_kw for site in sites), *sites) for name, sites in places.items()]


@pytest.mark.parametrize("seed", range(8))
def test_killed_at_any_request_each_feeder_is_old_or_new_and_no_share_is_used_twice(
    coop_of, monkeypatch, seed
):
    """A request is one write. Farms hear nothing but when `confirm` says so, and then use what they heard."""
    monkeypatch.setattr(rosters, "PAGE_FEEDERS", 2)
    rng = random.Random(seed)
    old, new = by_id(*random_rosters(rng)), by_id(*random_rosters(rng))
    for last in itertools.count():
        coop, requests = coop_of(*old.values()), itertools.count()
        used_kw = {site.site_id: site.share_kw for each in old.values() for site in each.sites}

        def check(is_stored, coop=coop, used_kw=used_kw, requests=requests, last=last):
            now = coop.rosters()
            assert all(now.get(name) in (old.get(name), new.get(name)) for name in old | new)
            listed = [site.site_id for each in now.values() for site in each.sites]
            assert len(listed) == len(set(listed)) and set(listed) >= _farms(old) & _farms(new)
            for name, each in now.items():
                told = map(coop.register(name).as_told, (site.site_id for site in each.sites))
                assert sum(max(site.share_kw, used_kw.get(site.site_id, 0)) for site in told) <= each.cap_kw
            if next(requests) == last:
                raise Unavailable("killed")

        coop.on_request, was_killed = check, False
        while True:
            try:
                waiting = coop.apply(*new.values()).waiting
            except Unavailable:
                was_killed = True
                continue
            if not waiting:
                break
            for name in waiting.keys() & coop.rosters().keys():
                coop.confirm(name)
                register = coop.register(name)
                used_kw |= {each: register.as_told(each).share_kw for each in register.sites}
        assert coop.rosters() == new
        if not was_killed:
            break
    assert last > 6


def _farms(feeders):
    return {site.site_id for each in feeders.values() for site in each.sites}


def without_column(path: Path, column: str) -> None:
    header, *rows = csv.reader(path.read_text().splitlines())
    kept = (
        [cell for name, cell in zip(header, row, strict=True) if name != column] for row in (header, *rows)
    )
    path.write_text("".join(";".join(row).replace(".", ",") + "\n" for row in kept))


def test_any_column_but_an_id_and_the_file_of_branches_may_be_left_out(coop_of):
    coop = coop_of(MILL, odd := feeder("odd", 1234.567, farm("o", 12.345, backup_kwh=1.5)))
    for name in "feeders.csv", "sites.csv", "branches.csv":
        header = (coop.folder(MILL, odd) / name).read_text().splitlines()[0].split(",")
        for column in (each for each in header if not each.endswith("_id")):
            without_column((folder := coop.folder(MILL, odd)) / name, column)
            assert not apply(coop, folder, dry_run=True).differences, column
    ((folder := coop.folder(MILL, odd)) / "branches.csv").unlink()
    assert not apply(coop, folder, dry_run=True).differences


def test_a_new_farm_needs_the_columns_that_others_may_leave_out(coop_of):
    folder = (coop := coop_of(SOUTH)).folder(replace(SOUTH, sites=(*SOUTH.sites, farm("d"))))
    without_column(folder / "sites.csv", "efficiency")
    with pytest.raises(UserError, match="row 3, column efficiency: the column is missing"):
        apply(coop, folder)


def test_a_fresh_export_leaves_the_sections_that_farms_were_kept_in(coop_of, tmp_path):
    coop = coop_of(replace(MILL, kept_sections=(("m8", ""),)))
    before = dict(coop.store.items)
    export(coop, tmp_path / "out")
    assert not apply(coop, tmp_path / "out").differences and coop.store.items == before
