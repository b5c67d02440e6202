"""Schedules in which one farm spoils its draws and lies as a keeper, and every keeper is asked too much."""

import random
from contextlib import suppress

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.messages import Check, FromFarm, MaskTotal, Query, Sketch, ToFarm, Unmask
from lowmere.lab.plant.farm_faults import Spoiler
from tests.hostile.mutate import seed_name
from tests.schedules import workload
from tests.schedules.history import FarmSaid
from tests.schedules.nodes import Connection, Farm
from tests.schedules.schedule import Schedule

SPOILS = (None, "garbage", "garbage", "overstate")


class ProbedFarm(Farm):
    """The schedule's hostile farm; or an honest one. Each is asked again, on other terms, once it answers."""

    _schedule: "HostileSchedule"

    def hear(self, connection: Connection, message: ToFarm) -> None:
        machine, said = self._machine, len(self._said)
        if isinstance(message, Check):
            self._spoiler.how = self._choice(message, SPOILS)
        super().hear(connection, message)
        if isinstance(message, Query | Unmask) and machine is self._machine and len(self._said) > said:
            with suppress(Malformed):
                if reply := machine.received(self._moment(), self._on_other_terms(message)).reply:
                    self._schedule.record(FarmSaid(self.site_id, reply))

    def _on_other_terms(self, asked: Query | Unmask) -> Query | Unmask:
        if isinstance(asked, Query):
            self._queried = [card.site_id for card in asked.cards]
            return replace(asked, challenge=asked.challenge + 1)
        another = next(each for each in self._queried if each not in asked.left_out)
        return replace(asked, left_out=(*asked.left_out, another), farms=asked.farms - 1)

    def _reply(self, connection: Connection, reply: FromFarm) -> None:
        if isinstance(reply, Sketch | MaskTotal) and self._choice(reply, (False, True)):
            field = "words" if isinstance(reply, Sketch) else "total"
            reply = replace(reply, **{field: getattr(reply, field)[::-1]})
        super()._reply(connection, reply)

    def _choice(self, message: Check | Sketch | MaskTotal, options: tuple) -> object:
        """The first option if it is honest. It is the same after a reboot."""
        if self.site_id not in self._schedule.hostile or message.round > self._schedule.hostile_rounds:
            return options[0]
        salt = f"{self._schedule.seed} {seed_name(type(message))} {message.round} {message.attempt}"
        return random.Random(salt).choice(options)

    def _boot(self) -> None:
        super()._boot()
        self._spoiler = Spoiler()
        self._spoiler.attach(self._machine)


class HostileSchedule(Schedule):
    farm_type = ProbedFarm

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self.seed, self.hostile_rounds = seed, self._stormy_rounds
        self.hostile = (self.rng.choice(list(workload.SITES)),)
