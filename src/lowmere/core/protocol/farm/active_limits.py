"""Which limits bind a farm at each moment: its version's, or those of fallback (P4)."""

from functools import lru_cache

from msgspec import UNSET
from msgspec.structs import replace

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs, UsualPrices, prices
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.envelope import NO_OUTCOME, SafetyLimits, binding_limits
from lowmere.core.protocol.farm.local import ActiveLimits
from lowmere.core.protocol.farm.state import Clocks
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.policy import STARTING_POLICY

# From the start of the last round heard, which is the earliest that the farm can have been cut off.
CONTACT_ROUNDS = 2.0
REFUSED_BEFORE_THE_START = "it refused one before this start, and the next will show whether that is mended"


class LimitSelector:
    """Chooses a farm's `ActiveLimits`, from its outcome, its clocks and what the owner has said since."""

    def __init__(self, trust: Trust) -> None:
        self._trust, self._usual_prices = trust, UsualPrices()
        self._prices_under = (
            0.0,
            False,
            "",
        )  # the hold on charging and the tariff under which those were heard
        self.open_round = 0  # the last that it heard open
        self.held_through = -1  # the last round that the operator wants spent in fallback
        # Why it gave the last check no answer. Until it gives one, it charges nothing.
        self.check_refusal = REFUSED_BEFORE_THE_START if trust.saved.check_refusal else ""

    @property
    def outlook(self) -> RoundInputs | None:
        """The newest prices and caps that it has heard. Its parts of branches' caps rise only by rounds."""
        opened, revised = self._trust.saved.outlook, self._trust.saved.revised
        if opened and revised and (opened.charge_limits or opened.site_limits):
            return _with_opened_parts(revised, opened)
        return revised or opened

    @property
    def is_sent_to_share(self) -> bool:
        """Whether the operator has ordered it into fallback."""
        return self._trust.heard_round <= self.held_through

    @property
    def is_charging_held(self) -> bool:
        """Whether a replica was stolen, and it has no version from after the operator's confirmation.

        A refused round keeps the version before it, which may be the thief's. Version 0 is nobody's.
        """
        if not (outcome := self._trust.outcome):
            return self._trust.replicas.holds_charging
        return self._trust.replicas.distrusts(outcome.version or outcome.round, self._trust.timetable)

    def holds_a_future_outcome(self, moment: Clocks) -> bool:
        """Whether its outcome is of a round that, by its clock, has not begun."""
        outcome = self._trust.outcome
        return outcome is not None and outcome.round > self._trust.timetable.latest_round(moment.now_s)

    def running_version(self, moment: Clocks) -> int | None:
        """The version that steers. None from a boot until an outcome is heard: the disk may be an old one."""
        trust = self._trust
        is_misdated = self.holds_a_future_outcome(moment) or trust.replicas.is_skipped(trust.heard_round)
        return None if trust.rebooted or is_misdated else trust.version

    def in_fallback(self, moment: Clocks) -> bool:
        """Whether it must keep to its share. Either clock is enough, since one may have been set back."""
        if self.running_version(moment) is None or self.is_sent_to_share:
            return True
        outcome, heard_uptime_s = self._trust.outcome, self._trust.heard_uptime_s
        assert outcome and heard_uptime_s is not None
        silent_s = max(moment.now_s - outcome.start_s, moment.uptime_s - heard_uptime_s)
        return silent_s >= CONTACT_ROUNDS * outcome.length_s

    def is_under_unchecked_cut(self, moment: Clocks) -> bool:
        """Whether the cap in force is lower than its outcome was checked for. It then acts as in fallback."""
        return bool(self._trust.outcome and self._binding(moment)[1][int(moment.now_s // INTERVAL_S) % DAY])

    def _binding(self, moment: Clocks) -> tuple[SafetyLimits, Bools]:
        """The limits under every cap that it has heard. They rest only on what a boot would find."""
        trust, now = self._trust, int(moment.now_s // INTERVAL_S)
        heard = filter(None, (trust.saved.outlook, trust.saved.revised))
        return binding_limits(
            trust.outcome.limit if trust.outcome else NO_OUTCOME, trust.site.branch_id, *heard, now=now
        )

    def active_limits(self, moment: Clocks) -> ActiveLimits:
        """What it must obey. Its last award holds while it waits for the next outcome."""
        is_held = self.is_charging_held
        under = self._trust.replicas.charge_from_s, is_held, self._trust.listed.tariff_id
        if under != self._prices_under:  # The usual prices may be a thief's (P7), or another tariff's.
            self._usual_prices, self._prices_under = UsualPrices(), under
        if outlook := self.outlook:
            self._usual_prices.hear(outlook)
        if self.running_version(moment) is None:  # Neutral parameters, and with no limit it doesn't charge.
            return ActiveLimits(
                STARTING_POLICY, None, outlook, fallback=True, saved=self._binding(moment)[0].closed()
            )
        outcome = self._trust.outcome
        assert outcome
        (limit, is_cut), now = self._binding(moment), int(moment.now_s // INTERVAL_S)
        policy, has_missed_round = self._trust.policy, moment.now_s >= outcome.missed_s
        if is_held:
            policy = replace(STARTING_POLICY, allowance=policy.allowance)
        if is_held or not self._trust.limit:
            limit = limit.closed()
        fallback = self.in_fallback(moment) or bool(is_cut[now % DAY])
        has_prices = prices(outlook, now, 1)  # The usual ones must not prolong them.
        if outlook and has_prices and (fallback or self._usual_prices.are_plausible):
            outlook = self._usual_prices.after(outlook)
        bids = self._trust.saved.bids.get(outcome.round)
        return ActiveLimits(policy, limit, outlook, fallback, has_missed_round, bids)


@lru_cache(maxsize=64)
def _with_opened_parts(revised: RoundInputs, opened: RoundInputs) -> RoundInputs:
    """Owners count on a farm to hold no more than its round opened with, so no revision may raise that."""
    on_export = (each for each in opened.site_limits or () if each.branch_id)
    on_charging = *(opened.charge_limits or ()), *(revised.charge_limits or ())
    return replace(
        revised,
        site_limits=tuple(dict.fromkeys((*(revised.site_limits or ()), *on_export))) or UNSET,
        charge_limits=tuple(dict.fromkeys(on_charging)) or UNSET,
    )
