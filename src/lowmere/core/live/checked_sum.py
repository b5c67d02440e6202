"""The source of readings with fewer than two meters: the live sum of draws, and any meters that check it."""

from collections.abc import Collection

from msgspec import Struct, field

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.checking_meters import CheckingMeters, unnoticed_kw
from lowmere.core.live.constraint import Constraint, slot_at
from lowmere.core.live.export_meters import UnlistedExport
from lowmere.core.live.floors import explained_kw
from lowmere.core.live.ledger import Ledger, rounding_s
from lowmere.core.live.means import NOISE_SIGMAS, Flow, Intervals
from lowmere.core.live.meter_monitor import METER_ERROR, METER_MISMATCH
from lowmere.core.live.regulator import Measurement
from lowmere.core.secagg.live.values import TICK_S, Quantity, SumReading

SUM_LIFE_S = 1.2 * TICK_S


class CheckedSum(Struct, dict=True, omit_defaults=True):
    """The live sum at the feeder's head or on one branch, for the constraints of both directions there."""

    checking: CheckingMeters = field(default_factory=CheckingMeters)
    unlisted: dict[str, UnlistedExport] = {}  # by checking meter

    def __post_init__(self) -> None:
        self.meter_ids: Collection[str] = ()  # of those that check it
        self.reading: SumReading | None = None  # the last, of either quantity
        self.flows: dict[int, Flow] = {}  # by side: what the last sum of draws stands for
        self._explained_kw = 0.0  # of that sum: what the hourly sum puts down to large farms' floors

    def enrol(self, meter_ids: Collection[str]) -> None:
        """Go by these meters, and forget what any other showed."""
        self.meter_ids = meter_ids
        self.checking.keep_only(meter_ids)
        self.unlisted = {name: each for name, each in self.unlisted.items() if name in meter_ids}

    def read(
        self,
        now_s: float,
        reading: SumReading,
        on_import: Constraint,
        ledger: Ledger,
        response_s: float,
        means: Intervals,
    ) -> None:
        """Take a sum of draws. `means` are those of the earlier ones."""
        self.reading, most_kw = reading, on_import.sums.lifted_kw(reading)
        present, cap_kw = ~reading.absent, on_import.cap_kw(now_s)
        explained = most_kw and explained_kw(on_import.sums.bounds, present, slot_at(now_s), cap_kw, means)
        self._explained_kw = min(explained, most_kw)
        self.checking.note_question(reading.taken_s)
        seen = self._import(now_s, reading, on_import, ledger, response_s)
        draw, export = on_import.sums.flows(reading, seen, on_import.cap_kw(now_s))
        self.flows = {1: draw, -1: export}

    def fresh(self, now_s: float, quantity: Quantity = Quantity.DRAW) -> SumReading | None:
        """The last sum, if it is of this quantity and not too old."""
        last = self.reading
        is_fresh = last and last.quantity == quantity and 0 <= now_s - last.taken_s <= SUM_LIFE_S
        return last if is_fresh else None

    def silence_s(self, now_s: float, began_s: float) -> float:
        """For how long an owner that took charge at `began_s` has had no sum."""
        return now_s - (self.reading.taken_s if self.reading else began_s)

    def flow(self, now_s: float, constraint: Constraint) -> Flow | None:
        """The flow under a cap, with its least and its most; None with no fresh sum."""
        if not self.fresh(now_s):
            return None
        side = constraint.side
        return self.checking.checked(now_s, self.flows[side], constraint.cap_kw(now_s), side)

    def measure(
        self, now_s: float, constraint: Constraint, cap_kw: float, ledger: Ledger, response_s: float
    ) -> Measurement | None:
        """What the regulator makes of the sum; None if there is none. Call it once for each signal."""
        if not (reading := self.fresh(now_s)):
            return None
        if not (exporters := constraint.exporters):
            seen = self._import(now_s, reading, constraint, ledger, response_s)
            return self.checking.judged(now_s, seen, constraint.cap_kw(now_s))
        counted_s = response_s + rounding_s(now_s, reading.taken_s)
        seen = exporters.measure(reading, slot_at(now_s), ledger, counted_s)
        return self._with_unlisted_export(now_s, seen, constraint.cap_kw(now_s), exporters.rating_kw)

    def _import(
        self, now_s: float, reading: SumReading, constraint: Constraint, ledger: Ledger, response_s: float
    ) -> Measurement:
        """The import with its reserves, less what meters have freed of the guard."""
        counted_s = response_s + rounding_s(now_s, reading.taken_s)
        excess_kw = max(self.checking.beyond_sum_kw(now_s, 1).values(), default=0.0)
        seen = constraint.sums.measure(reading, slot_at(now_s), ledger, counted_s, excess_kw)
        lifted_kw = self._lifted_kw(now_s, reading, constraint)
        seen = seen._replace(unsure_kw=seen.unsure_kw + lifted_kw, lifted_kw=lifted_kw)
        guard_kw = seen.reserves_kw["guard_kw"]
        slack_kw = unnoticed_kw(constraint.cap_kw(now_s), seen.noise_kw)
        freed_kw = self.checking.freed_kw(now_s, guard_kw, slack_kw, response_s)
        left_kw = {**seen.reserves_kw, "guard_kw": guard_kw - freed_kw}
        return seen._replace(reserve_kw=seen.reserve_kw - freed_kw, reserves_kw=left_kw, freed_kw=freed_kw)

    def _lifted_kw(self, now_s: float, reading: SumReading, constraint: Constraint) -> float:
        """The part of the sum that is put down to floors: all that they can add, if a meter would tell."""
        return constraint.sums.lifted_kw(reading) if self.checking.is_answering(now_s) else self._explained_kw

    def _with_unlisted_export(
        self, now_s: float, seen: Measurement, cap_kw: float, rating_kw: float
    ) -> Measurement:
        """The export, given what the meters read beyond the sum, or over the cap."""
        shortfalls_kw = self.checking.beyond_sum_kw(now_s, -1)
        over_cap = self.checking.over_cap(now_s, cap_kw, -1)
        blind_kw = seen.reserve_kw + NOISE_SIGMAS * seen.noise_kw
        is_shown, sure_kw, most_kw = seen.draw_kw > cap_kw + 2 * seen.noise_kw, 0.0, seen.reserve_kw
        clear_kw = METER_MISMATCH * cap_kw + METER_ERROR * rating_kw
        for meter_id in shortfalls_kw.keys() | self.unlisted.keys():
            beyond_kw = shortfalls_kw.get(meter_id, 0.0)
            unlisted = self.unlisted.pop(meter_id, UnlistedExport())
            if meter_id in shortfalls_kw or unlisted.kw:
                unlisted.note(meter_id in over_cap, is_shown, beyond_kw, blind_kw, clear_kw)
                sure_kw, most_kw = max(sure_kw, unlisted.kw), max(most_kw, beyond_kw, unlisted.kw)
                self.unlisted[meter_id] = unlisted
        return seen._replace(draw_kw=seen.draw_kw + sure_kw, reserve_kw=most_kw - sure_kw)

    def export_alarms(self) -> tuple[Alarm, ...]:
        """For a checking meter that has long held export down, if another never agreed."""
        lasting = {name: each.kw for name, each in self.unlisted.items() if each.lasted_s >= INTERVAL_S}
        text = "reads more export than another meter, so one of them is wrong. The signal goes by the higher"
        doubted = sorted(name for name, kw in lasting.items() if kw and not all(lasting.values()))
        return tuple(Alarm(AlarmKind.METERS_DIFFER, f"meter {name} {text}") for name in doubted)
