"""One feeder's machines, wired together by hand, so that a test can hold back or change any message."""

from collections.abc import Callable

import numpy as np

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Identity, Saved
from lowmere.core.protocol.messages import (
    Instruction,
    MaskedShare,
    MaskTotal,
    NewerVersion,
    Sketch,
    Update,
    from_farm,
    to_farm,
)
from lowmere.core.protocol.owner.publisher import signed_alone
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.records import Decided, Entry, Evidence, Head
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.settings import Prices, Settings, Timings, outlook_at
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.lab.study.relayed_round import RelayedRound

FIRST = 20_000 * DAY
SIGNING, ENROLMENT = b"s" * 32, b"e" * 32
REPLICA = Credentials.alone(SIGNING)
SETTINGS = Settings(epoch_s=FIRST * 900, timings=Timings(upload_window_s=10, grace_s=2))
TARIFF = [
    Prices(FIRST - DAY, pack(np.tile(np.where(np.arange(DAY) < 12, 0.1, 0.3), 4)), pack([0.05] * 4 * DAY), 0)
]
JUST_JOINED = Saved()  # stands for a disk with only the site as it is when the farm boots


class World:
    def __init__(self, farms: int = 12, **connection: float) -> None:
        names, battery = [f"farm-{i:02}" for i in range(farms)], Battery(100, 50, 0.95, 0.03)
        self.sites = {name: Site(name, 50, battery, **connection) for name in names}
        self.terms = RoundConfig.of(SETTINGS, Feeder("feeder", 50 * farms, tuple(self.sites.values())))
        self.identities = {site_id: _identity(site_id) for site_id in self.sites}
        self.disks = dict.fromkeys(self.sites, JUST_JOINED)
        self.farms = {site_id: self.boot(site_id) for site_id in self.sites}
        self.now, self.round = 0.0, 1
        self.head: Head | None = None
        self.entries: list[Entry] = []
        self.evidence: list[Evidence] = []
        self.heard: dict[str, list] = {site_id: [] for site_id in self.sites}
        self.said: dict[str, list] = {site_id: [] for site_id in self.sites}
        # What the network makes of a farm's message: none, one or several.
        self.network: Callable[[str, object], list] = lambda site_id, message: [message]
        self.replica = REPLICA  # of the next owner
        self.vote: Callable[[Decided], Decided] = lambda decided: signed_alone(decided, REPLICA)
        self.take_over()

    @property
    def moment(self) -> Clocks:
        return Clocks(SETTINGS.start_of(self.round), SETTINGS.start_of(self.round))

    def boot(self, site_id: str) -> FarmMachine:
        site, disk = self.sites[site_id], self.disks[site_id]
        farm = FarmMachine(site, self.identities[site_id], Saved(site=site) if disk is JUST_JOINED else disk)
        rng = np.random.default_rng(int(site_id[-2:]))
        farm.battery.history.record(FIRST - 7 * DAY, rng.uniform(15, 30, 7 * DAY), np.zeros(7 * DAY))
        return farm

    def take_over(self, first_round: int = 1, gap_end: int = 0) -> None:
        """A new owner, which knows only what is stored."""
        since = self.evidence[-1].round if self.evidence else 0
        entries = [entry for entry in self.entries if entry.round >= since]
        self.owner = RelayedRound(
            self.now, self.terms, self.replica, self.head, entries, first_round, gap_end
        )
        for identity in self.identities.values():
            self.owner.joined(self.now, identity.card)

    def begin(self, round: int) -> None:
        self.round = round
        outlook = outlook_at(FIRST + 4 * (round - 1), self.terms.feeder.cap_kw, TARIFF, ())
        self.owner.begin(round, outlook, self.terms)

    def run(self, round: int | None = None, until: type = Decided) -> Entry:
        """Stops with an entry of type `until` just stored, and what rests on it not yet delivered."""
        if round:
            self.begin(round)
        for _ in range(1000):
            self.deliver()
            entry = self.owner.advance(self.now)
            if entry is None:
                self.now = self.owner.wake_s
                continue
            if isinstance(entry, Decided):
                entry = self.vote(entry)
                self.head = entry.head
                self.evidence.append(entry.evidence)
            else:
                self.entries.append(entry)
            self.owner.stored(self.now, entry)
            if isinstance(entry, until):
                return entry
        raise AssertionError("the round is stuck")

    def play(self, round: int | None = None) -> Evidence:
        self.run(round)
        self.deliver()
        return self.evidence[-1]

    def deliver(self) -> None:
        while sends := self.owner.outbox():
            for site_ids, message in sends:
                for site_id in site_ids:
                    if reply := self.tell(site_id, to_farm(encode(message))):
                        self.said[site_id].append(reply)
                        for each in self.network(site_id, reply):
                            if isinstance(each, Update | NewerVersion | MaskedShare | Sketch | MaskTotal):
                                self.owner.received(self.now, site_id, from_farm(encode(each)))

    def tell(self, site_id: str, message):
        self.heard[site_id].append(message)
        if not isinstance(message, Instruction):
            return None
        save, reply = self.farms[site_id].received(self.moment, message)
        if save:
            self.disks[site_id] = save
            self.farms[site_id].saved(self.moment, save)
        return reply


def of_type(messages: list, kind: type) -> list:
    return [message for message in messages if isinstance(message, kind)]


def _identity(site_id: str) -> Identity:
    secret = site_id.encode().ljust(32, b".")
    card = sign_card(ENROLMENT, site_id, "feeder", mask_public_key(secret))
    keys = public_key(ENROLMENT), REPLICA.cluster_key
    return Identity(card, secret, *keys, SETTINGS.timetable, REPLICA.replica_list)
