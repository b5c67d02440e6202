"""The client's calls for the prices that farms plan by."""

import math
import time
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple
from urllib.parse import urlencode

from lowmere.core.grid.plausibility import COLUMNS, USUAL_PRICE, find_gap, find_wrong_unit, likely_mistakes
from lowmere.core.grid.site import MAIN_TARIFF
from lowmere.core.grid.time import time_at
from lowmere.errors import UserError
from lowmere.operator.connection import Calls, segment
from lowmere.runtime.clock import INTERVAL_S

if TYPE_CHECKING:
    from lowmere.replica.answers.tariff import Price
    from lowmere.replica.monitoring.tariffs import TariffCoverage

FETCH_WAIT_S = 45.0


class TermsSet(NamedTuple):
    """A tariff's terms are stored."""

    message: str
    follows_market: bool  # `await_market` then says what the first fetch has brought.


class Tariffs(Calls):
    """Tariffs. Prices that are far beyond `usual_price` a kWh are refused."""

    def set(
        self, tariff_id: str, file: Path | str, *, usual_price: float = USUAL_PRICE, insist: bool = False
    ) -> TermsSet:
        """Sets a tariff's repeating rates, and any day-ahead market, from a TOML file."""
        from lowmere.provision.review import InputReview
        from lowmere.provision.tariff_file import read_terms

        review, terms = InputReview(), read_terms(file := Path(file))
        review.terms(file, _checked(usual_price))
        self._api.warn(review.conclude(insist))
        query = urlencode({"usual_price": usual_price, "insist": insist}).lower()
        message = self._api.change("POST", f"tariffs/{segment(tariff_id)}?{query}", terms)
        return TermsSet(message, bool(terms.day_ahead))

    def await_market(self, tariff_id: str) -> "TariffCoverage":
        """The tariff, once its market's first prices have come or failed to."""
        deadline_s = time.monotonic() + FETCH_WAIT_S
        while True:
            if not (found := next((each for each in self.list() if each.tariff_id == tariff_id), None)):
                raise UserError(f"there is no tariff {tariff_id}")
            if found.fetch_error:  # Another replica may still succeed.
                deadline_s = min(deadline_s, time.monotonic() + FETCH_WAIT_S / 5)
            if not found.awaits_market or time.monotonic() > deadline_s:
                return found
            time.sleep(0.5)

    def unset(self, tariff_id: str) -> str:
        """Takes away what `set` gave a tariff."""
        return self._api.change("DELETE", f"tariffs/{segment(tariff_id)}")

    def list(self) -> "Sequence[TariffCoverage]":
        """Each tariff, how many farms are on it, and how long its prices last."""
        from lowmere.replica.monitoring.tariffs import TariffCoverage

        return self._api.get("tariffs", list[TariffCoverage])

    def load(
        self,
        file: Path | str,
        tariff_id: str = MAIN_TARIFF,
        *,
        usual_price: float = USUAL_PRICE,
        allow_gaps: bool = False,
        timezone: str | None = None,
        insist: bool = False,
    ) -> str:
        """Loads a CSV file of prices per kWh, all or none."""
        from lowmere.provision.review import KNOWN_TARIFF_COLUMNS, InputReview
        from lowmere.provision.tariff_file import TARIFF_COLUMNS, by_interval, read_tariff
        from lowmere.runtime.tables.times import zone_named

        _checked(usual_price)
        tariffs, _, currency = read_tariff(
            file := Path(file), zone_named(timezone), tariff_id, allow_gaps, is_one_load=True
        )
        if not tariffs:
            raise UserError(f"{file} holds no prices")
        if tariff_id != MAIN_TARIFF and tariffs.keys() != {tariff_id}:
            raise UserError(f"{file}, column tariff_id: the file names its tariffs, so leave out --tariff-id")
        review, prices = InputReview(), []
        review.columns(file, TARIFF_COLUMNS, KNOWN_TARIFF_COLUMNS)
        for name, given in tariffs.items():
            rows = by_interval(given)
            gap = None if allow_gaps else find_gap(rows, "use --allow-gaps")
            if problem := gap or find_wrong_unit(rows, usual_price, "say what is usual with --usual-price"):
                raise UserError(f"{file}, row {problem.row}, column {problem.column}: {problem.sentence}")
            review.add_prices(file, *likely_mistakes(rows, usual_price, int(time.time() // INTERVAL_S)))
            named = {} if name == MAIN_TARIFF else {"tariff_id": name}
            prices += [
                {"time": time_at(row.interval), **named} | {key: getattr(row, key) for key in COLUMNS}
                for row in rows
            ]
        self._api.warn(review.conclude(insist))
        query = urlencode({"usual_price": usual_price, "allow_gaps": allow_gaps, "insist": insist}).lower()
        return self._api.change("POST", f"tariff?{query}&currency={segment(currency)}", prices)

    def unload(self, tariff_id: str) -> str:
        """Drops a tariff's loaded prices from the next quarter-hour on."""
        return self._api.change("DELETE", f"tariff?tariff_id={segment(tariff_id)}")

    def show(self, tariff_id: str = MAIN_TARIFF, days: int = 2) -> "Sequence[Price]":
        """A tariff's known prices from today on."""
        from lowmere.replica.answers.tariff import Price

        return self._api.get(f"tariff?days={days}&tariff_id={segment(tariff_id)}", list[Price])

    def locale(self, *, timezone: str | None = None, currency: str | None = None) -> str:
        """Sets the co-op's time zone or its currency."""
        return self._api.change("POST", "locale", {"timezone": timezone, "currency": currency})


def _checked(usual_price: float) -> float:
    if not 0 < usual_price < math.inf:
        raise UserError(f"--usual-price is {usual_price:g}, but must be a number above 0")
    return usual_price
