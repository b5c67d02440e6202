"""What a farm believes, and on whose signature: the replica list, its own listing and the last outcome."""

import math

from msgspec.structs import replace

from lowmere.core.grid.site import Site, is_refitted, stricter_of
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.limits.scales import FALLBACK_LIFE
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.farm.state import LAST_ATTEMPT, Clocks, Identity, Reaction, Saved
from lowmere.core.protocol.messages import (
    Ack,
    Hello,
    KeyChange,
    SignedOutcome,
    SignedReplicaList,
    SiteConfig,
    SiteConfigAck,
)
from lowmere.core.protocol.outcome import Outcome, signers, verify, verify_earlier
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.core.protocol.replica_list import highest_list, verify_list
from lowmere.core.protocol.validation import (
    validate_outcome,
    validate_round,
)
from lowmere.core.secagg.masks import Keyring


def _for_this_join(saved: Saved, installed: Site, identity: Identity) -> Saved:
    """The saved state, without what held only before the farm last joined, perhaps on another feeder.

    What keeps it from answering twice, or from going back to an older version, stays.
    """
    card = identity.card
    if saved.invitation_key == card.invitation_key:
        return saved
    if saved.invitation_key or saved.outcome or (saved.site and saved.site.site_id != card.site_id):
        saved = replace(saved, site=replace(installed, share_kw=0.0), bids={}, outlook=None, revised=None)
        saved = replace(saved, forgotten_share_kw=0.0, roster_share_kw=0.0)
    # A join saves its listing with no key, so even one that names this farm may be from an earlier join.
    if saved.site and saved.site.share_kw > installed.share_kw:
        saved = replace(saved, site=replace(saved.site, share_kw=installed.share_kw))
    return replace(saved, drawn_as=None, invitation_key=card.invitation_key)


class Trust:
    """A farm's verified state, and the `Saved` that keeps it on disk."""

    def __init__(self, installed: Site, identity: Identity, saved: Saved) -> None:
        self.installed = installed  # as the installer last confirmed it
        drawn_as, saved = saved.drawn_as, _for_this_join(saved, installed, identity)
        # A farm joins with a listing on its disk. If that is lost, the share may since have gone to another.
        self._list_as(saved.site or replace(installed, share_kw=0.0))
        if drawn_as and is_refitted(drawn_as, self.site):  # The installer has changed it.
            saved = replace(saved, refitted_round=max(saved.refitted_round, saved.check_answer[0]))
        self.saved = (
            saved  # Every restriction that it has heard is here, and holds even before it is on disk.
        )
        self.use_keys(identity)
        self.feeder_id = identity.card.feeder_id
        self._list = highest_list(identity.cluster_key, identity.replica_list, saved.replica_list)
        self.replicas = verify_list(self._list, identity.cluster_key)
        self.timetable = self.replicas.timetable(identity.timetable)
        self.outcome: Outcome | None = None
        self._verified: tuple[SignedOutcome, Outcome] | None = None  # adopted once a save holds it
        self.heard_uptime_s: float | None = None  # when it adopted `outcome`; None if before this boot
        self._share_known_uptime_s = -math.inf  # of the last listing or outcome since this boot
        self.imports = b""  # stands for the imported readings in its history; empty until that has been read
        self.discarded = ""  # a saved outcome that it has given up, and why, until that is logged
        self.verify_saved_outcome()
        self._on_disk = self.saved

    @property
    def unsaved(self) -> Saved | None:
        """What must be written, if a boot would now find anything else."""
        return None if self.saved == self._on_disk else self.saved

    @property
    def version(self) -> int:
        """The version that it has saved. `LimitSelector.running_version` is the one that steers."""
        return self.outcome.version if self.outcome else 0

    @property
    def heard_round(self) -> int:
        """The round of the outcome that it has saved, or 0."""
        return self.outcome.round if self.outcome else 0

    @property
    def rebooted(self) -> bool:
        """Whether it has adopted no outcome since it started."""
        return self.heard_uptime_s is None

    @property
    def is_listing_current(self) -> bool:
        """Whether an owner has confirmed its listing since it started."""
        return self._share_known_uptime_s > -math.inf

    @property
    def policy(self) -> Policy:
        """The saved outcome's policy, or the starting one."""
        return self.outcome.policy if self.outcome else STARTING_POLICY

    @property
    def refitted_round(self) -> int:
        """The last round that may have been checked for another battery, connection or imported history."""
        is_as_drawn = self.imports == self.saved.drawn_imports
        return max(self.saved.refitted_round, 0 if is_as_drawn else self.saved.check_answer[0])

    @property
    def limit(self) -> SafetyLimits | None:
        """The saved outcome's limits. They are per kWh, so None after a refit."""
        is_ours = self.outcome and self.outcome.round > self.refitted_round
        return self.outcome.limit if self.outcome and is_ours else None

    @property
    def wants_listing(self) -> bool:
        """Whether it has given no draw with its present figures, so no check may have known them."""
        return not self.saved.drawn_as or is_refitted(self.saved.drawn_as, self.site)

    @property
    def own_share_kw(self) -> float:
        """The highest share that it knows to be its own."""
        return max(self.listed.share_kw, self.saved.forgotten_share_kw)

    @property
    def sized_site(self) -> Site:
        """The site that its load is guessed and judged by. A farm whose share is withheld is no smaller."""
        share_kw = max(self.site.share_kw, self.saved.roster_share_kw) or self.installed.share_kw
        return self.site if share_kw == self.site.share_kw else replace(self.site, share_kw=share_kw)

    def hello(self, moment: Clocks, wall_s: float | None, key_changes: tuple[KeyChange, ...]) -> Hello:
        """The first message on a connection."""
        return Hello(
            self.identity.card,
            self.rebooted,
            self.listed,
            wall_s,
            key_changes,
            self.own_share_kw,
            self.wants_listing,
            self.saved.refitted_s,
            # After a week, a share that was lowered unheard may go to another farm.
            is_share_current=moment.uptime_s - self._share_known_uptime_s < FALLBACK_LIFE * INTERVAL_S,
            no_rises_until_s=self.saved.no_rises_until_s,
        )

    def use_keys(self, identity: Identity) -> None:
        """Go by these keys: the first, or rotated ones."""
        self.identity = identity
        self.keyring = Keyring(identity.secret, identity.card, identity.enrolment_key)

    def adopt(self, moment: Clocks, signed: SignedOutcome) -> Reaction:
        """Verify an outcome. If it is newer, ask for it to be saved, and then acknowledged.

        It takes effect only in `on_saved`.
        """
        outcome = self._screened(verify(signed, self.replicas))
        validate_round(outcome.round, self.timetable, moment.now_s)
        is_old = outcome.round < self.timetable.earliest_round(moment.now_s) - 1
        may_be_superseded = max(outcome.version, self.heard_round) < outcome.lost_before
        if self.rebooted and (is_old or may_be_superseded):
            return Reaction()  # A disk that it has lost may have held a later version.
        if outcome.round < self.heard_round or outcome.version < self.version:
            return Reaction()
        ack = Ack(outcome.round, outcome.version)
        signed, held = replace(signed, replica_list=self._list), self.saved.outcome
        if outcome.round == self.heard_round and not self.rebooted:  # This is no new proof of contact.
            # But if the replicas have changed, the signatures that it holds may not outlast the next change.
            needed = self.replicas.majority
            if held and held.body == signed.body and len(signers(held, self.replicas)) < needed:
                return Reaction(replace(self.saved, outcome=signed), ack)
            return Reaction(reply=ack)
        self._verified = signed, outcome
        return Reaction(replace(self.saved, outcome=signed), ack)

    def on_saved(self, moment: Clocks, saved: Saved) -> None:
        """The last reaction's `save` is on disk."""
        self.saved = self._on_disk = saved
        if self._verified and self._verified[0] == saved.outcome:
            self.outcome, self.heard_uptime_s = self._verified[1], moment.uptime_s
            self._share_known_uptime_s = moment.uptime_s  # An owner sends any other share first.
        self._verified = None

    def take_listing(self, moment: Clocks, listing: SiteConfig) -> Reaction:
        """Take the site's figures from the roster. They hold at once."""
        if listing.site.site_id != self.site.site_id:
            raise Malformed(f"the listing is for farm {listing.site.site_id}, not {self.site.site_id}")
        is_changed = is_refitted(self.listed, listing.site) or listing.refitted_s != self.saved.refitted_s
        if is_changed or self.wants_listing:
            self.saved = replace(self.saved, refitted_round=max(self.saved.refitted_round, listing.round))
        self._list_as(listing.site)
        self._share_known_uptime_s = moment.uptime_s
        self.saved = replace(
            self.saved,
            site=listing.site,
            forgotten_share_kw=0.0,
            refitted_s=listing.refitted_s,
            no_rises_until_s=listing.no_rises_until_s,
            roster_share_kw=listing.roster_share_kw,
        )
        return Reaction(self.saved, SiteConfigAck(listing.edition))

    def take_outlook(self, outlook: RoundInputs, round: int) -> None:
        """Take the prices and caps that a round opened with. They end a revision from before it began."""
        revised = self.saved.revised if round <= self.saved.revised_round else None
        self.saved = replace(self.saved, outlook=outlook, revised=revised)

    def take_revision(self, outlook: RoundInputs, round: int) -> None:
        """Take prices and caps that were sent after this round had begun."""
        self.saved = replace(self.saved, revised=outlook, revised_round=max(round, self.heard_round))

    def take_list(self, signed: SignedReplicaList) -> bool:
        """Whether a replica list is newer. If so it holds at once."""
        new = verify_list(signed, self.identity.cluster_key)
        if is_newer := new.number > self.replicas.number:
            self._list, self.replicas, self.saved = signed, new, replace(self.saved, replica_list=signed)
            self.timetable = new.timetable(self.timetable)
        return is_newer

    def forget_unsigned(self, moment: Clocks) -> None:
        """Drop what a revoked replica alone may have said. The owner says it again when the farm connects.

        Until then the farm has no share, since the one that it joined with may have gone to another.
        """
        site, round = replace(self.installed, share_kw=0.0), self.timetable.round_at(moment.now_s)
        is_changed = is_refitted(self.listed, site)
        self.saved = replace(
            self.saved,
            site=site,
            forgotten_share_kw=self.own_share_kw,
            roster_share_kw=0.0,
            outlook=None,
            revised=None,
            pause_s=0.0,
            refitted_round=max(round if is_changed else min(self.saved.refitted_round, round), 0),
            keeper_answer=min(
                self.saved.keeper_answer,
                (max(self.timetable.latest_round(moment.now_s), 0), LAST_ATTEMPT, b""),
            ),
        )
        self._list_as(site)

    def discard_rounds_after(self, latest: int) -> None:
        """Give up a later round's outcome, unless it carries a later version (P4)."""
        if self.heard_round > latest >= self.version:
            self._discard(f"the outcome of round {self.heard_round}: no round after {latest} has begun")
        self.saved = replace(
            self.saved,
            refitted_round=min(self.saved.refitted_round, latest),
            revised_round=min(self.saved.revised_round, latest),
        )

    def verify_saved_outcome(self) -> None:
        """Run the outcome on disk only if a majority of replicas that are not revoked signed it."""
        try:
            if signed := self.saved.outcome:
                earlier = verify_earlier(signed, self.identity.cluster_key, self.replicas)
                self.outcome = self._screened(earlier)
        except Malformed as error:
            self._discard(f"the outcome on its disk: {error}")

    def _list_as(self, listed: Site) -> None:
        """`listed` is what the replicas know it by, and `site` what it trains, checks and steers by."""
        self.listed, self.site = listed, stricter_of(listed, self.installed)

    def _discard(self, what: str) -> None:
        self.discarded, self.saved = what, replace(self.saved, outcome=None)
        self.outcome = self.heard_uptime_s = None

    def _screened(self, outcome: Outcome) -> Outcome:
        """The outcome. Raises Malformed if it is for another feeder, or has a value out of range."""
        if outcome.feeder_id != self.feeder_id:
            raise Malformed(f"the outcome is for feeder {outcome.feeder_id}, not {self.feeder_id}")
        validate_outcome(outcome, self.replicas.timetable(self.timetable, outcome.round))
        return outcome
