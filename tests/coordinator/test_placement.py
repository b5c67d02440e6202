"""How feeders, and farms' first connections, are spread over the workers."""

from collections import Counter
from pathlib import Path

from lowmere.core.grid.site import Battery, Site
from lowmere.core.protocol.settings import Settings
from lowmere.farm.config import read_farm_config
from lowmere.lab.fleet.synthetic import feeder_sizes
from lowmere.provision.folders import Server, write_farm
from lowmere.provision.keys import CoopKeys
from lowmere.replica.ownership.placement import WorkerId, handover, place, round_delays, standbys

WORKER_IDS = [
    WorkerId(f"r{replica}", index, f"r{replica}:{index}", "run") for replica in range(3) for index in range(2)
]
SIZES = {f"f{rank}": 1000 // rank for rank in range(3, 40)}


def loads(owners: dict[str, WorkerId]) -> Counter[WorkerId]:
    load: Counter[WorkerId] = Counter()
    for feeder, worker in owners.items():
        load[worker] += SIZES[feeder]
    return load


def settle(owners: dict[str, WorkerId]) -> int:
    for moves in range(100):
        wanted = [move for worker in WORKER_IDS if (move := handover(SIZES, owners, WORKER_IDS, worker))]
        if not wanted:
            return moves
        ((feeder, taker),) = wanted
        owners[feeder] = taker
    raise AssertionError("feeders move for ever")


def test_feeders_spread_by_load_and_then_stay_put():
    owners = place(SIZES, {}, WORKER_IDS)
    assert max(loads(owners).values()) < 1.1 * min(loads(owners).values())
    assert settle(owners) == 0


def test_a_failed_replicas_feeders_go_to_their_standbys_and_no_others_move():
    owners = place(SIZES, {}, WORKER_IDS)
    after = place(SIZES, owners, WORKER_IDS[2:])
    assert after == standbys(SIZES, owners, WORKER_IDS, "r0")
    assert all((after[feeder] == worker) == (worker.replica != "r0") for feeder, worker in owners.items())


def test_feeders_spread_back_when_a_replica_returns():
    owners = place(SIZES, {}, WORKER_IDS[2:])
    assert settle(owners) > 0
    assert max(loads(owners).values()) < 1.4 * min(loads(owners)[worker] for worker in WORKER_IDS)


def test_a_lone_feeder_is_never_moved():
    assert handover({"f": 900}, {"f": WORKER_IDS[3]}, WORKER_IDS, WORKER_IDS[3]) is None


def test_farms_first_connections_are_spread_over_every_worker(tmp_path: Path) -> None:
    keys, servers = CoopKeys.create(), [Server(name, name, 7100, workers=4) for name in "abc"]
    doors: Counter[str] = Counter()
    for number in range(80):
        site = Site(f"farm-{number}", 50.0, Battery(10.0, 5.0, 0.95, 0.03))
        config = read_farm_config(
            write_farm(tmp_path / site.site_id, keys, "f", site, servers, bytes(32), Settings(0))
        )
        assert [address.partition(":")[0] for address in config.replicas] == ["a", "b", "c"]
        doors.update(config.replicas)
    assert doors.keys() == {f"{name}:{port}" for name in "abc" for port in range(7104, 7108)}
    assert max(doors.values()) <= 30


def deadline_delays_s(*arguments):
    return {feeder: delays.deadline_s for feeder, delays in round_delays(*arguments).items()}


def test_a_large_clusters_rounds_open_evenly_and_a_small_ones_at_once():
    delays = round_delays({f"{number:04}": 100 for number in range(1000)}, 3600).values()
    by_second = Counter(each.opening_s for each in delays)
    assert sorted(by_second) == list(range(30)) and max(by_second.values()) <= 34
    assert all(each.opening_s <= each.deadline_s for each in delays)
    assert round_delays({"a": 900, "b": 900}, 3600)["b"].opening_s == 0


def test_feeders_deadlines_follow_each_other_by_size_within_a_sixth_of_a_round():
    sizes = {"a": 300_000, "b": 100_000, "c": 200_000}
    assert list(map(round, deadline_delays_s(sizes, 180).values())) == [0, 15, 20]
    assert list(map(round, deadline_delays_s(sizes, 3600).values())) == [0, 300, 400]
    assert deadline_delays_s({"a": 900, "b": 900}, 3600)["b"] == 1


def test_no_half_minute_has_the_deadlines_of_over_a_fifth_of_100_000_farms_on_uneven_feeders():
    sizes = {f"{number:04}": size for number, size in enumerate(feeder_sizes(100_000, 1000))}
    due_s = deadline_delays_s(sizes, 3600)
    for from_s in set(due_s.values()):
        assert sum(sizes[each] for each in sizes if from_s <= due_s[each] < from_s + 30) <= 20_000
    assert max(due_s.values()) < 300


def test_many_small_feeders_deadlines_are_spread_over_at_most_a_sixth_of_a_round_and_a_few_are_not():
    def last_s(feeders, round_s):
        return max(deadline_delays_s({str(number): 10 for number in range(feeders)}, round_s).values())

    assert last_s(10, 3600) < 0.1 and last_s(1000, 3600) == 198
    assert 590 < last_s(10_000, 3600) <= 600 and last_s(1000, 600) <= 100
