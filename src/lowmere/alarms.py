"""What the operator is told: alarms, which page someone, and notices, which can wait for office hours.

Each kind is one line here, and has an entry under the same name in replica/page/alarms.md.
"""

from collections.abc import Iterable
from enum import StrEnum
from typing import Self

from msgspec import Struct

ALARM, NOTICE = True, False


class AlarmKind(StrEnum):
    """The type of an alarm or notice. Programs go by this, and never by the text."""

    pages: bool

    def __new__(cls, name: str, pages: bool) -> Self:
        """A kind with its stored name, and whether it pages someone."""
        kind = str.__new__(cls, name)
        kind._value_, kind.pages = name, pages
        return kind

    @classmethod
    def _missing_(cls, value: object) -> "AlarmKind":
        """A kind that another version has stored must not make its record unreadable during an upgrade."""
        return cls.SECOND_METER_MISSING if value == "one_meter_trusted" else cls.UNKNOWN

    # Measured at the feeder
    CAP_BREACHED = "cap_breached", ALARM
    OVER_CAP = "over_cap", ALARM
    EXPORT_OVER_CAP = "export_over_cap", ALARM
    METER_MISSING = "meter_missing", ALARM
    SECOND_METER_MISSING = "second_meter_missing", NOTICE
    METER_FAULT = "meter_fault", ALARM
    METERS_DIFFER = "meters_differ", ALARM
    METER_READS_LOW = "meter_reads_low", ALARM
    NO_LIVE_SUM = "no_live_sum", NOTICE
    DRAW_NOT_RECORDED = "draw_not_recorded", ALARM

    # The roster
    BEYOND_CONNECTION = "beyond_connection", ALARM

    # The cap check
    SUM_IMPLAUSIBLE = "sum_implausible", ALARM
    FARM_NAMED = "farm_named", ALARM
    BAD_MESSAGE = "bad_message", NOTICE
    OVERLOAD_FORECAST = "overload_forecast", NOTICE
    TEMPORARY_CAP_UNCHECKED = "temporary_cap_unchecked", ALARM
    PEAKS_OVER_CAP = "peaks_over_cap", NOTICE
    BRANCH_NEEDS_SOLAR = "branch_needs_solar", ALARM
    FEEDER_NEEDS_SOLAR = "feeder_needs_solar", ALARM
    EXPORT_CAP_UNHELD = "export_cap_unheld", ALARM
    FARMS_NOT_CURTAILING = "farms_not_curtailing", NOTICE
    NO_ROOM_TO_CHARGE = "no_room_to_charge", NOTICE
    VERSION_TIGHTENED = "version_tightened", NOTICE
    PEAKS_OVERSTATED = "peaks_overstated", NOTICE
    ROUNDS_REFUSED = "rounds_refused", NOTICE

    # The operator's overrides
    PAUSED = "paused", NOTICE
    HELD_TO_SHARES = "held_to_shares", NOTICE

    # The network operator
    OPENADR_UNREACHABLE = "openadr_unreachable", ALARM
    OPENADR_EVENT_REFUSED = "openadr_event_refused", ALARM

    # Farms
    FARMS_IN_FALLBACK = "farms_in_fallback", NOTICE
    NO_FARM_IN_TOUCH = "no_farm_in_touch", ALARM
    MANY_FARM_FAULTS = "many_farm_faults", ALARM
    FARM_FAULT = "farm_fault", NOTICE
    BATTERIES_SLOW = "batteries_slow", NOTICE
    FARM_SOFTWARE_DIFFERS = "farm_software_differs", NOTICE

    # Rounds have stopped
    NO_QUORUM = "no_quorum", ALARM
    NO_OWNER = "no_owner", ALARM
    OWNER_FAILING = "owner_failing", ALARM
    ROUNDS_OVERDUE = "rounds_overdue", ALARM
    ROUND_UNSIGNED = "round_unsigned", ALARM
    CLOCK_WRONG = "clock_wrong", ALARM
    NO_PRICES = "no_prices", NOTICE
    PRICES_RUN_OUT = "prices_run_out", ALARM
    RESTORE_UNFINISHED = "restore_unfinished", ALARM
    ROUNDS_SKIPPED = "rounds_skipped", NOTICE

    # Replicas
    CHARGING_HELD = "charging_held", ALARM
    REPLICA_NOT_VOTING = "replica_not_voting", ALARM
    STORE_FULL = "store_full", ALARM
    REPLICA_HAS_NO_WORKER = "replica_has_no_worker", ALARM
    CLOCKS_DIFFER = "clocks_differ", NOTICE
    FEEDER_GIVEN_UP = "feeder_given_up", NOTICE
    FEEDER_SHED = "feeder_shed", ALARM
    OUTSIDE_COPY_FAILING = "outside_copy_failing", ALARM
    HISTORY_MISSING = "history_missing", NOTICE
    REPLICA_PROCESS_HUNG = "replica_process_hung", ALARM
    REPLICA_NOT_SIGNING = "replica_not_signing", ALARM
    REPLICA_SOFTWARE_DIFFERS = "replica_software_differs", NOTICE

    # Stored by a later version
    UNKNOWN = "unknown", ALARM

    # Only in rounds of earlier releases
    LOAD_JUMPED = "load_jumped", NOTICE
    SUM_ABOVE_METER = "sum_above_meter", ALARM
    UNEXPLAINED_LOAD = "unexplained_load", ALARM


class Alarm(Struct, frozen=True, omit_defaults=True):
    """One thing that the operator is told: an alarm or a notice, as its kind says."""

    kind: AlarmKind
    text: str  # one sentence, with its figures
    feeder_id: str = ""  # set only in the cluster's health, where those of all feeders are in one list


def only_alarms(found: Iterable[Alarm]) -> tuple[Alarm, ...]:
    """Those that page someone."""
    return tuple(each for each in found if each.kind.pages)


def only_notices(found: Iterable[Alarm]) -> tuple[Alarm, ...]:
    """Those that can wait for office hours."""
    return tuple(each for each in found if not each.kind.pages)
