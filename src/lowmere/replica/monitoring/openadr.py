"""What each replica stores about its link to the OpenADR server, and the alarms that follow from that."""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.runtime.clock import duration_in_words


class OpenAdrLink(Struct, frozen=True):
    """One replica's link to the server. It is stored for as long as that replica has an `[openadr]` table."""

    replica: str
    url: str
    alarm_after_s: float  # with no success on any replica
    synced_s: float | None = None  # when it last made the caps agree with the server's events
    failure: str = ""  # of its last try
    problems: tuple[str, ...] = ()  # with the events of that success


def current_link(links: Sequence[OpenAdrLink], now_s: float) -> OpenAdrLink | None:
    """The link that last succeeded, leaving out any time from a clock that ran ahead."""

    def rank(link: OpenAdrLink) -> tuple[float, bool]:
        synced_s = link.synced_s or 0.0
        return synced_s if synced_s < now_s + MAX_SKEW_S else -1.0, bool(link.failure)

    return max(links, key=rank, default=None)


def openadr_alarms(link: OpenAdrLink | None, now_s: float) -> Iterator[Alarm]:
    """The alarms of the current link."""
    if not link:
        return
    if link.synced_s is None or not -MAX_SKEW_S < now_s - link.synced_s <= link.alarm_after_s:
        since = "yet" if link.synced_s is None else f"for {duration_in_words(now_s - link.synced_s)}"
        why = f" ({link.replica}: {link.failure})" if link.failure else ""
        text = f"No word from the OpenADR server {link.url} {since}{why}. A new cap from it would be missed."
        yield Alarm(AlarmKind.OPENADR_UNREACHABLE, text)
    for problem in link.problems:
        yield Alarm(AlarmKind.OPENADR_EVENT_REFUSED, f"{problem.rstrip('.')}.")
