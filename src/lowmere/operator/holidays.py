"""The client's calls for the public holidays that farms' forecasts allow for."""

from datetime import date
from pathlib import Path

from lowmere.operator.connection import Calls


class Holidays(Calls):
    """Public holidays, as dates in the co-op's time zone."""

    def set(self, file: Path | str) -> str:
        """Replaces them with those in a CSV file's column `date`."""
        from lowmere.provision.holidays_file import read_holidays

        return self._api.change("POST", "holidays", read_holidays(Path(file)))

    def show(self) -> list[date]:
        """All of them, in order."""
        return self._api.get("holidays", list[date])
