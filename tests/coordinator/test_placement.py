from collections import Counter

from lowmere.coordinator.placement import WorkerId, handover, place, standbys

SEATS = [
    WorkerId(f"r{replica}", index, f"r{replica}:{index}", "run") for replica in range(3) for index in range(2)
]
SIZES = {f"f{rank}": 1000 // rank for rank in range(3, 40)}


def loads(owners: dict[str, WorkerId]) -> Counter[WorkerId]:
    load: Counter[WorkerId] = Counter()
    for feeder, seat in owners.items():
        load[seat] += SIZES[feeder]
    return load


def settle(owners: dict[str, WorkerId]) -> int:
    for moves in range(100):
        wanted = [move for seat in SEATS if (move := handover(SIZES, owners, SEATS, seat))]
        if not wanted:
            return moves
        ((feeder, taker),) = wanted
        owners[feeder] = taker
    raise AssertionError("feeders move for ever")


def test_feeders_spread_by_load_and_then_stay_put():
    owners = place(SIZES, {}, SEATS)
    assert max(loads(owners).values()) < 1.1 * min(loads(owners).values())
    assert settle(owners) == 0


def test_a_failed_replicas_feeders_go_to_their_standbys_and_no_others_move():
    owners = place(SIZES, {}, SEATS)
    after = place(SIZES, owners, SEATS[2:])
    assert after == standbys(SIZES, owners, SEATS, "r0")
    assert all((after[feeder] == seat) == (seat.replica != "r0") for feeder, seat in owners.items())


def test_feeders_spread_back_when_a_replica_returns():
    owners = place(SIZES, {}, SEATS[2:])
    assert settle(owners) > 0
    assert max(loads(owners).values()) < 1.4 * min(loads(owners)[seat] for seat in SEATS)


def test_a_lone_feeder_is_never_moved():
    assert handover({"f": 900}, {"f": SEATS[3]}, SEATS, SEATS[3]) is None
