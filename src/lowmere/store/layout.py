"""Every key, apart from the supervisors' own.

settings              Settings
feeders               how many farms each feeder has
roster/F              Feeder: its cap and its farms' public facts
caps/F                its temporary caps
tariff/DAY            Prices
workers/W             a worker's latest sign of life
owners/F              the worker that runs the feeder; the key's revision is its fence
tip/F                 names the last entry of the feeder's log
log/F/ROUND/N         the entries of recent rounds
head/F                the last outcome and the merge rule's state
evidence/F/ROUND      why a recent round ended as it did
versions/F/VERSION    the SHA-256 of the policy; kept for ever
"""

from urllib.parse import quote, unquote

ROOT = "/lowmere/"
SETTINGS = ROOT + "settings"
FEEDERS = ROOT + "feeders"
WORKERS = ROOT + "workers/"
OWNERS = ROOT + "owners/"
LAST = 10**10 - 1  # No number in a key is higher.


def tariff(day: int) -> str:
    return f"{ROOT}tariff/{day:010}"


def feeder_of(owner_key: str) -> str:
    return unquote(owner_key.removeprefix(OWNERS))


class FeederKeys:
    def __init__(self, feeder_id: str) -> None:
        self._name = name = quote(feeder_id, safe="")
        self.roster = f"{ROOT}roster/{name}"
        self.caps = f"{ROOT}caps/{name}"
        self.owner = OWNERS + name
        self.tip = f"{ROOT}tip/{name}"
        self.head = f"{ROOT}head/{name}"

    def entry(self, round: int, number: int = 0) -> str:
        return f"{ROOT}log/{self._name}/{round:010}/{number:06}"

    def evidence(self, round: int) -> str:
        return f"{ROOT}evidence/{self._name}/{round:010}"

    def version(self, version: int) -> str:
        return f"{ROOT}versions/{self._name}/{version:010}"
