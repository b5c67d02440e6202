"""What clients sent and got back. Every process writes JSON lines, timed by the one machine's clock."""

import json
import time
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

Event = SimpleNamespace
UNKNOWN, UNSENT = 0, -1  # in place of an HTTP status
FEEDER = "north"


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)

    def __call__(self, kind: str, **fields: Any) -> Event:
        event = {"kind": kind, "t": time.time(), **fields}
        self._file.write(json.dumps(event) + "\n")
        return Event(**event)


class Record:
    def __init__(self, events: Iterable[dict[str, Any]]) -> None:
        self._kinds: dict[str, list[Event]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event["t"]):
            self._kinds[event["kind"]].append(Event(**event))
        (self.setup,) = self["setup"]

    @classmethod
    def read(cls, folder: Path) -> "Record":
        lines = (line for path in folder.glob("*.jsonl") for line in path.open())
        return cls(json.loads(line) for line in lines if line.endswith("\n"))

    def __getitem__(self, kind: str) -> list[Event]:
        return self._kinds[kind]

    def calls(self, *ops: str) -> list[Event]:
        """A call was sent at `start`, and answered or given up at `t`."""
        return [call for call in self["call"] if call.op in ops]

    def confirmed(self, *ops: str) -> list[Event]:
        return [call for call in self.calls(*ops) if call.status == 200]

    def start_of(self, round: int) -> float:
        return self.setup.epoch_s + (round - 1) * self.setup.round_s


def is_in_doubt(call: Event) -> bool:
    return call.status == UNKNOWN or call.status >= 500
