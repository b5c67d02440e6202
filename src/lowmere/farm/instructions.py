"""Carries out a `FarmMachine`'s "save this, then send that", and never waits for the disk.

While a save is under way, the owner's next messages wait in order, since each may build on what is saved.
Once the disk is overdue, those that restrict the farm no longer wait. Only their acknowledgements do.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

from msgspec.structs import asdict, replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Saved
from lowmere.core.protocol.messages import (
    Check,
    FromFarm,
    Instruction,
    Open,
    Query,
    SignedOutcome,
    SignedReplicaList,
    Unmask,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.farm.background_writer import BackgroundWriter
from lowmere.farm.state_file import StateFile

log = logging.getLogger(__name__)

OVERDUE_S = 2.0
# The machine learns that it has answered these only once that is saved. Until then it could answer twice.
_NEEDS_LAST_SAVE = Check, Query, Unmask, SignedOutcome


class _Owed(NamedTuple):
    """A reply that may be sent once a save has ended."""

    message: Instruction
    reply: FromFarm | None
    greeting: int  # the number of the `Hello` that the message followed


class InstructionHandler:
    """Gives the machine the owner's messages, saves what it asks to, and only then sends its replies."""

    def __init__(
        self,
        machine: FarmMachine,
        disk: StateFile,
        writer: BackgroundWriter | None,
        moment: Callable[[], Clocks],
        send: Callable[[FromFarm], None],
        on_saved: Callable[[Outcome], None],
        news: asyncio.Event,
    ) -> None:
        """With no `writer`, as for a simulated farm, `hear` saves before it returns the reply."""
        self._machine, self._disk, self._writer, self._moment = machine, disk, writer, moment
        self._send, self._on_saved, self._news = send, on_saved, news
        self.outcome_trouble = ""  # why it refused the last outcome
        self.save_trouble = ""  # why the last save failed, or that the present one is overdue
        self.is_saving = self._saves_a_check = False
        self._held: deque[tuple[Instruction, int]] = deque()  # each with its greeting's number
        self._owed: list[_Owed] = []  # by the next save
        self._greeting = 0
        self._timer: asyncio.TimerHandle | None = None  # until the disk is overdue; None while it is idle
        self._is_overdue = False
        self._log_discarded()

    def hear(self, message: Instruction) -> FromFarm | None:
        """The reply, if it is ready. One that waits for the disk goes to `send`."""
        if isinstance(message, SignedReplicaList):  # It may revoke the replica that the others came from.
            self._held.clear()
        elif self.is_saving:
            self._held.append((message, self._greeting))
            if self._is_overdue:
                self._pass_restrictions()
            return None
        return self._react(message, self._greeting)

    def save_news(self) -> None:
        """Save whatever the machine holds that its disk does not."""
        if not self.is_saving and (unsaved := self._machine.trust.unsaved):
            self._save(unsaved)

    def greeted(self) -> None:
        """An owner is being greeted, which must get no reply to what another one asked."""
        self._greeting += 1

    def _react(self, message: Instruction, greeting: int) -> FromFarm | None:
        try:
            save, reply = self._machine.received(self._moment(), message)
        except Malformed as error:
            if isinstance(message, SignedOutcome):
                self.outcome_trouble = str(error)
            self._leave_unanswered(message, str(error))
            self.save_news()
            return None
        self._log_discarded()
        if reply and isinstance(message, SignedOutcome):
            self.outcome_trouble = ""
        if not save:
            return reply
        if not isinstance(message, Open):  # An update rests on nothing that is saved.
            self._owed.append(_Owed(message, reply, greeting))
        replies = [] if self.is_saving else self._save(save)
        return reply if isinstance(message, Open) else next(iter(replies), None)

    def _save(self, saved: Saved) -> list[FromFarm]:
        """Start a save. With no writer it also ends, and the replies that it allows are returned."""
        owed, self._owed, before = self._owed, [], self._machine.trust.saved
        if not self._writer:
            try:
                self._disk.save(saved)
            except OSError as error:
                return self._ended(saved, before, owed, error)
            return self._ended(saved, before, owed, None)
        self.is_saving, self._saves_a_check = True, any(isinstance(each.message, Check) for each in owed)
        self._timer = self._timer or asyncio.get_running_loop().call_later(OVERDUE_S, self._note_overdue)
        self._writer.submit(
            self._disk, partial(self._disk.save, saved), partial(self._go_on, saved, before, owed)
        )
        return []

    def _ended(
        self, saved: Saved, before: Saved, owed: list[_Owed], error: Exception | None
    ) -> list[FromFarm]:
        """Tell the machine of a save's end. `before` is what it held when that began."""
        self.save_trouble, trust = str(error) if error else "", self._machine.trust
        if error:
            for each in owed:
                self._leave_unanswered(each.message, self.save_trouble)
            return []
        newer = {name: now for name, now in asdict(trust.saved).items() if now is not getattr(before, name)}
        self._machine.saved(self._moment(), saved)
        trust.saved = replace(trust.saved, **newer)
        if "replica_list" in newer:  # The outcome that was just adopted may rest on a revoked replica.
            trust.verify_saved_outcome()
            self._log_discarded()
        if (outcome := self._machine.outcome) and any(
            isinstance(each.message, SignedOutcome) for each in owed
        ):
            self._on_saved(outcome)
        return [each.reply for each in owed if each.reply and each.greeting == self._greeting]

    def _go_on(self, saved: Saved, before: Saved, owed: list[_Owed], error: Exception | None) -> None:
        """After a save in the background: send its replies, and take the messages that waited."""
        self.is_saving, has_news = False, self._machine.trust.saved is not before
        for reply in self._ended(saved, before, owed, error):
            self._send(reply)
        while self._held and not self.is_saving:
            self._react_later(*self._held.popleft())
        if not self.is_saving and (has_news or self._owed):
            self._save(self._machine.trust.saved)
        if self.is_saving and self._is_overdue:
            self._pass_restrictions()
        elif not self.is_saving and self._timer:
            self._timer.cancel()
            self._timer, self._is_overdue = None, False
        self._news.set()

    def _react_later(self, message: Instruction, greeting: int) -> None:
        if (reply := self._react(message, greeting)) and greeting == self._greeting:
            self._send(reply)

    def _note_overdue(self) -> None:
        self._is_overdue = True
        self._pass_restrictions()

    def _pass_restrictions(self) -> None:
        """Take every held message that needs no save to end. Of the others, keep the newest of each kind."""
        self.save_trouble = f"the disk has taken over {OVERDUE_S:g} s for a write"
        held, self._held = self._held, deque()
        newest = {type(message): message for message, _ in held}
        for message, greeting in held:
            if not isinstance(message, _NEEDS_LAST_SAVE):
                self._react_later(message, greeting)
            elif newest[type(message)] is message:
                self._held.append((message, greeting))
        self._owed = list({type(each.message): each for each in self._owed}.values())
        if Check in newest or self._saves_a_check:
            self._machine.limits.check_refusal = self.save_trouble
        self._news.set()

    def _leave_unanswered(self, message: Instruction, why: str) -> None:
        log.error("not answering a %s: %s", type(message).__name__, why)
        if isinstance(message, Check):
            self._machine.limits.check_refusal = why
            self._news.set()

    def _log_discarded(self) -> None:
        if self._machine.trust.discarded:
            log.error("discarding %s", self._machine.trust.discarded)
            self._machine.trust.discarded = ""
