"""Lowmere: federated learning for farms' batteries, under a checked cap on their feeder.

One update's way from a farm's meter to its battery, in the order in which to read it:

    read, store     devices/batteries/ -> farm/control_loop.py -> farm/database.py, core/grid/history.py
    train, upload   farm/round_client.py -> core/protocol/farm/round.py -> learning/
    merge           replica/owner/feeder_owner.py -> core/protocol/owner/round.py -> core/protocol/merge.py
    check           core/protocol/owner/secagg_session.py -> core/secagg/, and then core/limits/check.py
    sign, publish   core/protocol/owner/publisher.py -> replica/signer/signing.py -> store/votes.py
    verify, save    core/protocol/farm/trust.py -> farm/state_file.py
    live signal     core/live/decide.py -> replica/owner/signal_sender.py -> core/protocol/signal.py
    command         core/protocol/farm/battery_controller.py -> core/control/decide.py -> devices/batteries/

Words that are used throughout. P1 to P8 are the promises in docs/promises.md.

    interval, slot    a quarter-hour, numbered from the Unix epoch; and its time of day, 0 to 95
    load, draw        a farm's demand less its solar; and that plus its battery, which is what the grid gives
    cap, share        the most kW that the whole feeder may draw; and one farm's fixed part of it
    roster, listing   the operator's list of a feeder's farms; and one farm's figures in it
    replica, owner    one of the coordinator's machines; and the process on one that runs a feeder's rounds
    store, fence      the replicas' etcd; and the fencing token that keeps an earlier owner from writing to it
    round, outlook    one cycle of training and checking, hourly by default; and its prices and caps
    policy, version   the learned parameters with the fallback allowance; and a policy that was published
    allowance         how much a farm may charge with no signal, by slot: the fallback allowance
    bid, award        the charging that a farm wants at each price; and what the hourly sale gives it
    live signal       a cut and an increment, sent every 10 s, from which each farm works out its grant
    grant             a lease on charging, up to the award, that lapses within 30 s of the last signal
    reserve, guard    room kept for load that nothing can see; and for the most that one farm can hide
    outcome           a round's signed result: the version in force, and safety limits that can tighten it
    fallback          a farm's mode without a recent outcome, in which it keeps to its share
    keeper, card      a farm that holds others' mask seeds in secure aggregation; a farm's signed public key
    to name a farm    to record it as surely at fault
"""

from lowmere.compile_cache import make_cache_optional

make_cache_optional()  # Here, since every module with a compiled function is imported after this one.
