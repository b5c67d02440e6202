"""Many feeders on real replicas: how soon they have owners, and what rounds, changes and `status` then cost.

The farms are listed, and none is connected, so every round is refused. Only the stores are far apart.
"""

import argparse
import asyncio
import contextlib
import itertools
import tempfile
import time
from collections.abc import AsyncIterator, Collection
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.arguments import parser_for
from benchmarks.many_feeders import envelopes
from benchmarks.many_feeders.coop import Coop, uneven_sizes
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.signer import Vote
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from lowmere.store.client import Get, Item, StoreUnavailable, under
from lowmere.store.feeder_log import evidence_in
from tests.openadr.vtn3 import Vtn3

CHANGE_EVERY_S = 300  # for each feeder
PAGE_EVERY_S = 2
PATIENCE_S = 120


def spread(seconds: Collection[float]) -> str:
    p50, p99, worst = np.quantile(list(seconds) or [np.inf], [0.5, 0.99, 1], method="higher")
    return f"median {p50:.2f} s, p99 {p99:.2f}, worst {worst:.2f}, of {len(seconds)}"


@contextlib.asynccontextmanager
async def costs(coop: Coop, name: str) -> AsyncIterator[None]:
    counts, cpu_s, began_s = await coop.store_counts(), coop.cpu_s(), time.monotonic()
    yield
    cpu_s, took_s, counts = (
        coop.cpu_s() - cpu_s,
        time.monotonic() - began_s,
        await coop.store_counts() - counts,
    )
    cores = ", ".join(f"{kind} {each / took_s:.2f}" for kind, each in cpu_s.most_common(4))
    rates = ", ".join(f"{each / took_s:.0f} {kind}" for kind, each in sorted(counts.items()))
    print(f"{name}, {took_s:.0f} s: {cpu_s.total() / took_s:.2f} cores ({cores}); each second {rates}")


async def until_beating(coop: Coop, workers: int) -> None:
    while True:
        await asyncio.sleep(0.1)
        with contextlib.suppress(StoreUnavailable):
            beats, settings = await coop.stores[0].read(under(layout.WORKERS), Get(layout.SETTINGS))
            if settings and 2 * len(beats) > workers:
                return


async def until_owned(coop: Coop, name: str, began_s: float, gone: Collection[str] = ()) -> None:
    """Prints when every feeder had an owner, and when each of those had loaded it and recorded its draw."""
    taken, owned_s, loaded_s = coop.logged("took feeder"), np.inf, np.inf
    gets = under(layout.OWNERS), keys_under(layout.LIVE)
    while loaded_s == np.inf and time.monotonic() < began_s + PATIENCE_S:
        await asyncio.sleep(0.5)
        with contextlib.suppress(StoreUnavailable):
            owners, records = await coop.stores[0].read(*gets)
            owners = [each for each in owners if decode(each.value, WorkerId).replica not in gone]
            if len(owners) == len(coop.sizes):
                owned_s = min(owned_s, time.monotonic() - began_s)
                written = {layout.feeder_of(each.key): each.revision for each in records}
                if all(written.get(layout.feeder_of(each.key), 0) > each.revision for each in owners):
                    loaded_s = time.monotonic() - began_s
    takeovers = coop.logged("took feeder") - taken
    print(f"{name}: all owned in {owned_s:.1f} s, and loaded in {loaded_s:.1f}; {takeovers} takeovers")


def keys_under(prefix: str) -> Get:
    return replace(under(prefix), keys_only=True)


async def first_round(coop: Coop, patience_s: float) -> None:
    """Prints how long each feeder's first outcome took to be signed, as a watch on the votes shows it."""
    signers: dict[str, set[bytes]] = {}
    signed_s: dict[str, float] = {}

    def note(votes: list[Item], _: int) -> None:
        for item in (each for each in votes if each.writes):
            if (vote := decode(item.value, Vote)).signature:
                signers.setdefault(feeder := item.key.split("/")[-2], set()).add(vote.key)
                if 2 * len(signers[feeder]) > len(coop.replicas):
                    signed_s.setdefault(feeder, time.time())

    watching = asyncio.create_task(coop.stores[0].watch_events(under(layout.VOTES), 0, note))
    until_s, looks = time.monotonic() + patience_s, []
    async with costs(coop, "a round"):
        while len(signed_s) < len(coop.sizes) and time.monotonic() < until_s:
            looks.append(await coop.ask("GET", "status?brief=true"))
            await asyncio.sleep(PAGE_EVERY_S)
    watching.cancel()
    print(f"  status, as an open page asks for it: {spread(looks)}")
    (items,) = await coop.stores[0].read(under(layout.EVIDENCE))
    due_s = {each.feeder_id: each.uploads_due_s for each in (evidence_in(item.value) for item in items[::-1])}
    waits_s = {feeder: signed_s.get(feeder, np.inf) - each for feeder, each in due_s.items()}
    print(f"  signed after its own deadline: {spread(waits_s.values())}")
    print(f"  after the first deadline: {spread([each - min(due_s.values()) for each in signed_s.values()])}")


async def change_caps(coop: Coop, for_s: float) -> None:
    """Gives one feeder after another a cap for the next hour, at the rate of one each in five minutes."""
    asked, end = [], (datetime.now(UTC) + timedelta(hours=1)).isoformat()
    gap_s, feeders = CHANGE_EVERY_S / len(coop.sizes), itertools.cycle(coop.sizes)
    async with costs(coop, "caps that change"):
        for number in range(max(int(for_s / gap_s), 1)):
            cap = {"cap_kw": 0.9 * coop.cap_kw(feeder := next(feeders)), "end": end}
            via = number % len(coop.replicas)
            asked.append(asyncio.create_task(coop.ask("POST", f"feeders/{feeder}/caps", cap, via)))
            await asyncio.sleep(gap_s)
    print(f"  a change is confirmed: {spread(await asyncio.gather(*asked))}")


async def follow_envelopes(coop: Coop, server: Vtn3, for_s: float) -> None:
    for edition in 1, 2:
        async with costs(coop, "a new day of limits for every feeder"):
            stored_s, looks = await envelopes.send(coop, server, edition, CHANGE_EVERY_S)
        print(f"  stored after: {spread(stored_s)}\n  status meanwhile: {spread(looks)}")
    async with costs(coop, "polls that find no change"):
        await asyncio.sleep(for_s)


async def look(coop: Coop) -> None:
    feeder = max(coop.sizes, key=coop.sizes.__getitem__)
    for path in "status", "status?brief=true", f"feeders/{feeder}", "changes?limit=50":
        took_s = []
        for _ in range(5):
            took_s.append(await coop.ask("GET", path))
            await asyncio.sleep(0.5)
        print(f"{path}: {spread(took_s)}")


async def lose_replicas(coop: Coop) -> None:
    """One is stopped as for an upgrade, and comes back. Then the largest minority stands still."""
    began_s, last = time.monotonic(), len(coop.replicas) - 1
    stopping = asyncio.create_task(asyncio.to_thread(coop.replicas[last].stop))
    await until_owned(coop, "a planned stop", began_s, {f"r{last}"})
    await stopping
    coop.replicas[last].start()
    until_s = time.monotonic() + PATIENCE_S
    while await coop.ask("GET", "revision", via=last) == np.inf and time.monotonic() < until_s:
        await asyncio.sleep(1)
    await asyncio.sleep(15)  # It joins as a learner, and then starts its workers.
    paused = range(1, 1 + last // 2)
    for number in paused:
        coop.replicas[number].pause()
    await until_owned(coop, f"{len(paused)} paused", time.monotonic(), {f"r{number}" for number in paused})


async def measure(options: argparse.Namespace, folder: Path) -> None:
    async with contextlib.AsyncExitStack() as stack:
        sizes = uneven_sizes(options.farms, options.feeders, options.seed)
        coop = Coop(
            stack, folder, sizes, options.replicas, f"--workers={options.workers}", branches=options.branches
        )
        server = await stack.enter_async_context(Vtn3().serving())
        env = {"PYTHONPATH": options.source} if options.source else {}
        coop.start(options.apart_ms / 1000, env, envelopes.table(server) * ("openadr" in options.parts))
        began_s = time.monotonic()
        await until_beating(coop, options.replicas * options.workers)
        print(
            f"the store was founded, and a majority's workers ran, after {time.monotonic() - began_s:.1f} s"
        )
        await until_owned(coop, "from then", time.monotonic())
        if "round" in options.parts:
            await first_round(coop, 3 * PATIENCE_S)
            firsts_s = [await coop.ask("GET", "status", via=number) for number in range(options.replicas)]
            print(f"  each replica's first status after it: {spread(firsts_s)}")
        if "changes" in options.parts:
            async with costs(coop, "quiet"):
                await asyncio.sleep(options.for_s)
            await change_caps(coop, options.for_s)
        if "openadr" in options.parts:
            await follow_envelopes(coop, server, options.for_s)
        if "status" in options.parts:
            await look(coop)
        print(f"takeovers so far: {coop.logged('took feeder')}")
        if "failures" in options.parts:
            await lose_replicas(coop)
        for answer, count in coop.refusals.most_common(5):
            print(f"{count} requests got {answer.decode(errors='replace')}")


def main() -> None:
    parser, parts = parser_for("feeders", __doc__), ["round", "changes", "openadr", "status", "failures"]
    parser.add_argument("--feeders", type=int, default=1000, help="of very uneven sizes")
    parser.add_argument("--farms", type=int, default=100_000, help="in all")
    parser.add_argument("--branches", type=int, default=0, help="of each feeder, inside one another")
    parser.add_argument("--replicas", type=int, default=5, help="each with its own store and outside copy")
    parser.add_argument("--workers", type=int, default=2, help="of each replica")
    parser.add_argument("--apart-ms", type=float, default=0, help="the round trip between two stores")
    parser.add_argument("--for-s", type=float, default=30, help="how long a steady load is measured")
    parser.add_argument("--parts", nargs="*", choices=parts, default=parts, help="what follows the start")
    parser.add_argument("--seed", type=int, default=1, help="of the feeders' sizes")
    parser.add_argument("--source", default="", help="another checkout's src, for the replicas to run")
    parser.add_argument("--keep", type=Path, help="a new folder for the co-op and its logs")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        (folder := options.keep or Path(scratch)).mkdir(exist_ok=True)
        asyncio.run(measure(options, folder.resolve()))


if __name__ == "__main__":
    main()
