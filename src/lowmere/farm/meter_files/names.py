"""What the name of a meter file's column says that it holds."""

import re
from datetime import timedelta, timezone

from lowmere.farm.meter_files.rows import UNITS
from lowmere.runtime.tables.table import column_key

QUANTITY_WORDS = {
    "demand": {"demand", "load", "consumption", "usage", "use"},
    "solar": {"solar", "pv", "generation", "production"},
    "import": {"import", "imports", "imported"},
    "export": {"export", "exports", "exported"},
}
# A column is guessed only if its name has no other words: `Heat pump load` is not the farm's demand.
_PLAIN_WORDS = {
    *UNITS,
    *("total", "active", "real", "energy", "power", "electricity", "electric", "site", "farm", "home"),
    *("interval", "average", "avg", "mean", "meter", "metered", "value", "in", "min", "hourly", "half"),
}
_GRID_WORDS = {"grid", "from", "to", "the"}
_MORE_PLAIN_WORDS = {
    "demand": set[str](),
    "solar": {"ac", "inverter", "output", *QUANTITY_WORDS["export"]},
    "import": _GRID_WORDS | QUANTITY_WORDS["demand"],
    "export": _GRID_WORDS | QUANTITY_WORDS["solar"],
}
_SYNONYMS = {
    "import": "(grid|import|imported)_(consumption|usage|use)|(consumption|usage|use)_from_(the_)?grid",
    "export": "feed_?in",
    "end": "ending|ended|end(time|date)|(date|time)_(to|until)|to_(date|time)",
    "start": "starting|started|beginning|start(time|date)|(date|time)_from|from_(date|time)",
}
OTHER_WORDS = {"price", "cost", "rate", "tariff", "reactive", "kvar", "kvarh", "self"}
TIME_WORDS = {"time", "timestamp", "datetime", "date", "start", "end"}
# Not the start of `kW h`, `kW-h` or `w/o`.
_NAMED_UNIT = re.compile(r"(?<![a-z])k?wh?(?![a-z]|[^a-z0-9]+(?:h|hrs?|hours?)(?![a-z])|/ *[a-z])")
# Which end of a row a column of times gives. A preposition counts only as the name's last word.
_SIDES = {
    "start": re.compile(
        r"\b(start|beginn?|anfang|d[eé]but|in[ií]cio|inizio|alku|pocz[aą]tek|za[cč][aá]tek)|(beginn|start)\b"
        r"|^from$|\b(von|ab|van|vanaf|fra|fr[aå]n|desde|dalle|od)$"
    ),
    "end": re.compile(
        r"\b(end|fin|fine|fim|final|koniec|konec|t[eé]rmino)\b|\b(end(zeit|datum)|eind|slut|loppu|p[aä]{2}tty)"
        r"|(\b|intervall|zeitraum|perioden|mess)ende\b|^to$|\b(until|bis|tot|till?|hasta|alle|at[eé]|do)$"
    ),
}
_LOCAL_WORDS = {"local", "bst", "ist", "dst", "standard", "london", "dublin"}
_NAMED_ZONE = re.compile(
    r"(?<![a-z])(?:utc|gmt)(?![a-z])(?: ?([-+\u2212]) ?([01]?[0-9])(?::?([0-5][05]))?\b)?"
)


def words_of(name: str) -> set[str]:
    """A name's words, with one word for each set of synonyms."""
    return set(_in_order(name))


def named_sides(name: str) -> set[str]:
    """Which of "start" and "end" the name of a column of times says, in any of a dozen languages."""
    texts = (" ".join(_in_order(each)) for each in (name, re.sub(r"[(\[].*?[)\]]", "", name)))
    return {side for text in texts for side, words in _SIDES.items() if words.search(text)}


def _in_order(name: str) -> list[str]:
    key = column_key(name)
    for word, others in _SYNONYMS.items():
        key = re.sub(f"(?<![^_])({others})(?![^_])", word, key)
    return key.split("_")


def is_plain(name: str, quantity: str) -> bool:
    """Whether a name says nothing but that the column holds this quantity."""
    others = words_of(name) - _PLAIN_WORDS - QUANTITY_WORDS[quantity] - _MORE_PLAIN_WORDS[quantity]
    return all(word.isdigit() for word in others)


def names_demand(name: str) -> bool:
    """Whether a name says that the column holds all that the farm used, and nothing else."""
    return bool(words_of(name) & QUANTITY_WORDS["demand"]) and is_plain(name, "demand")


def is_surely_demand(name: str) -> bool:
    """Whether a name for demand is not one that suppliers give the import, such as Usage or Metered load."""
    return bool((words := words_of(name)) & {"demand", "load"}) and not words & {"meter", "metered"}


def named_zone(name: str) -> timezone | None:
    """The offset that a name such as `Time (GMT)` states. `GMT/BST` or `(UTC+01:00) Bern` is a local time."""
    if not (found := _NAMED_ZONE.search(name.lower())):
        return None
    place = words_of(name.lower()[found.end() :]) - TIME_WORDS - {"", "utc", "gmt"}
    if words_of(name) & _LOCAL_WORDS or (found[1] and place):
        return None
    offset = timedelta(hours=int(found[2] or 0), minutes=int(found[3] or 0))
    return timezone(offset if found[1] == "+" else -offset)


def named_unit(name: str) -> str | None:
    """The unit of power or energy in a name, if it has just one."""
    found = _NAMED_UNIT.findall(name.lower())
    return found[0] if len(set(found)) == 1 else None
