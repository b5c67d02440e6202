"""Tells one round of a run in words. `python -m tests.schedules.whole.transcript` rewrites transcripts.md.

Each kind of message is told once for each attempt, with no time, so only a change to the protocol shows.
"""

from pathlib import Path

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.messages import SignedOutcome
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.records import Decided
from tests.schedules import history
from tests.schedules.whole import events
from tests.schedules.whole.world import World
from tests.schedules.whole.written import TOLD

PATH = Path(__file__).with_name("transcripts.md")
ROUND = 2
INTRODUCTION = """# Five rounds

Round 2 on a feeder of ten farms, as the real programs ran it in the simulator. Each kind of message is told
when it is first sent; the live loop's are left out. A test keeps this page current. To write it again, run
`python -m tests.schedules.whole.transcript`.
"""
MEANINGS = {
    "Opened": "the base version, the deadline, the caps and the prices",
    "Open": "train on your own readings",
    "Update": "a step in the parameters",
    "Accepted": "a batch of updates",
    "Receipt": "your update is stored, and will count",
    "Sealed": "no later update counts",
    "Proposed": "the merged candidate",
    "Attempted": "a check's number, and its keepers",
    "Check": "send your last week and your bids, masked",
    "MaskedShare": "masked values, with range proofs",
    "Summed": "the farms whose shares were taken",
    "Query": "keepers, test the proofs at this random point",
    "Sketch": "a keeper's part of that test",
    "Verified": "the farms that passed",
    "Unmask": "keepers, total the masks of exactly these farms",
    "MaskTotal": "a keeper's total, with noise",
    "SignedOutcome": "the outcome, which a majority of replicas have read and signed",
    "Ack": "it is on my disk",
}
FAULTS = {"power_cut": "loses power", "partition": "is cut off"}


def told(run: history.History) -> list[str]:
    lines: dict[object, str] = {}
    for index, (_, event) in enumerate(run):
        match event:
            case events.Struck(fault) if fault.kind in FAULTS:
                lines[index] = f"** {fault.target} {FAULTS[fault.kind]}"
            case events.Confirmed("pause"):
                lines[index] = "** the API confirms the operator's pause"
            case history.TookOver() if lines:
                lines[history.TookOver] = "** another replica takes the feeder, and reads its log"
            case history.Committed(_, Decided(round, _, evidence)) if round == ROUND:
                result = f"version {evidence.version}" if evidence.version else "refused, so version 1 stays"
                lines[index] = (
                    f"owner stores  Decided        {result}; {len(evidence.counted)} updates counted"
                )
            case history.Committed(_, thing) | history.OwnerSaid(message=thing) | history.FarmSaid(_, thing):
                name = type(thing).__name__
                if name in MEANINGS and _round_of(thing) == ROUND:
                    who = {history.Committed: "owner stores", history.OwnerSaid: "owner sends"}
                    line = f"{who.get(type(event), 'farms answer'):14}{name:15}{MEANINGS[name]}"
                    lines.setdefault((name, getattr(thing, "attempt", 0)), line)
                    if name == "Ack":
                        break
    return list(lines.values())


def _round_of(thing: object) -> int:
    return decode(thing.body, Outcome).round if isinstance(thing, SignedOutcome) else thing.round


def page() -> str:
    text = INTRODUCTION
    for title, scenario in TOLD.items():
        world = World(scenario).run()
        assert not world.breach, f"{title}: {world.breach}"
        text += f"\n## {title}\n\n" + "".join(f"    {line}\n" for line in told(world.history))
    return text


if __name__ == "__main__":
    PATH.write_text(page())
