from collections import Counter

from lowmere.coordinator.placement import WorkerId, handover, place, standbys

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
