"""The check of one farm as a keeper in secure aggregation (P5, P6)."""

from collections.abc import Callable

from lowmere.core.protocol.messages import MaskTotal, Query, Sketch, Unmask
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.run.history import OnDisk

MIN_SUM, MAX_CHECKS = 8, 6


class KeeperCheck:
    """Judges a keeper's answers against its questions, from one boot until the next."""

    def __init__(self, disk: OnDisk | None, expect: Callable[..., None]) -> None:
        """`expect` is `FarmHistory._expect`."""
        self._expect = expect
        self._attempt = (
            disk.keeper_answer[:2] if disk else (0, 0)
        )  # the latest that it has answered, with its round
        self._question: Query | Unmask | None = None  # the last that it heard
        # What it has answered in that attempt, since the boot.
        self._terms: tuple[object, ...] | None = None
        self._sketched: set[str] = set()
        self._total: tuple[set[str], bytes] | None = None

    def heard(self, question: Query | Unmask) -> None:
        """Notes the question that the keeper's next answer must be for."""
        self._question = question

    def sent(self, answer: Sketch | MaskTotal, disk: OnDisk) -> None:
        """Judges an answer. `disk` is what the farm had saved when it was sent."""
        attempt, asked = (answer.round, answer.attempt), self._question
        example = "answered {}, but its disk had {}"
        self._expect(
            Invariant.SAVED_FIRST,
            disk.keeper_answer[:2] == attempt,
            answer.round,
            example,
            attempt,
            disk.keeper_answer[:2],
        )
        self._expect(Invariant.FEW_CHECKS, answer.attempt <= MAX_CHECKS, answer.round, "answered {}", attempt)
        is_asked = asked and (asked.round, asked.attempt) == attempt
        if is_asked and isinstance(asked, Query) and isinstance(answer, Sketch):
            self._sent_sketch(asked)
        elif is_asked and isinstance(asked, Unmask) and isinstance(answer, MaskTotal):
            self._sent_total(asked, answer.total)
        else:
            self._expect(Invariant.KEEPER, False, answer.round, "nothing asked for its answer in {}", attempt)

    def _sent_sketch(self, query: Query) -> None:
        attempt = query.round, query.attempt
        terms = attempt, query.challenge, query.subject, query.kinds, query.noise_kw
        if attempt > self._attempt:
            self._attempt, self._terms, self._sketched, self._total = attempt, terms, set(), None
        example = "answered another challenge in {}, after {}"
        self._expect(
            Invariant.ONE_CHALLENGE, terms == self._terms, query.round, example, attempt, self._attempt
        )
        self._sketched.update(card.site_id for card in query.cards)

    def _sent_total(self, asked: Unmask, total: bytes) -> None:
        attempt, farms = (asked.round, asked.attempt), self._sketched - set(asked.left_out)
        self._total = self._total or (farms, total)
        proper = attempt == self._attempt and len(farms) >= MIN_SUM and self._total == (farms, total)
        example = "totalled {} for {} farms, after {} for {}"
        figures = attempt, len(farms), self._attempt, len(self._total[0])
        self._expect(Invariant.KEEPER, proper, asked.round, example, *figures)
