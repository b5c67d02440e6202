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
_PLAIN_TIME_WORDS = {
    "stamp",
    "and",
    "of",
    "day",
    "hour",
    "interval",
    "period",
    "read",
    "reading",
    "cet",
    "cest",
}
# Not the start of `kW h`, `kW-h` or `w/o`.
_NAMED_UNIT = re.compile(r"(?<![a-z])k?wh?(?![a-z]|[^a-z0-9]+(?:h|hrs?|hours?)(?![a-z])|/ *[a-z])")
# Which end of a row a column of times gives. A preposition counts only as the name's first or last word, and
# a word that is common in another language only beside one for a time in its own.
_FROM, _TO = "from|von|ab|van|vanaf|fra|fr[aå]n|desde|dalle|od", "to|until|bis|tot|till?|hasta"
_SIDES = {
    "start": re.compile(
        r"\b(start|beginn?|anfang|d[eé]but|in[ií]cio|inizio|alku|pocz[aą]t(ek|ku)|rozpocz|za[cč][aá]tek)"
        rf"|(beginn|start)\b|^({_FROM})\b|\b({_FROM})( ({_TO}))?$"
    ),
    "end": re.compile(
        r"\b(end|fine|fim|koniec|konec|ko[nń]ca|t[eé]rmino|v[eé]ge|kraj|l[oõ]pp|pabaiga|beigas)\b|^fin de\b"
        r"|\bfin$|\b(de|fecha|hora|date|heure) fin\b|\b(hora|fecha|data) final\b"
        r"|\b(ende?(zeit|datum)|eind|slut|loppu|p[aä]{2}tty|zako[nń]cz|sf[aâ]r[sșş]it)"
        r"|(\b|intervall|zeitraum|perioden|stunden|mess)ende\b"
        rf"|^({_TO})\b|\b({_TO}|t m|at[eé])$"
        r"|(^|\b(ora|orario) )alle$|(^|\b(data|datum|czas|godzina|okres) )do$"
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
    """Which of "start" and "end" the name of a column of times says, in Europe's main languages."""
    name = re.sub(r"(?<=[a-z])(?=[A-Z])|(?i:(?<![a-z])(?<!to[ _])(utc|gmt|ces?t)(?![a-z]))", " ", name)
    texts = (" ".join(_in_order(each)) for each in (name, re.sub(r"[(\[].*?[)\]]", "", name)))
    return {side for text in texts for side, words in _SIDES.items() if words.search(text)}


def is_plain_time(name: str) -> bool:
    """Whether every word in the name of a column of times is known, so that none can mean "end"."""
    others = words_of(_NAMED_ZONE.sub(" ", name.lower())) - TIME_WORDS - _LOCAL_WORDS - _PLAIN_TIME_WORDS
    return not any(word.strip("dmyhs0123456789") for word in others)  # as in `dd/mm/yyyy hh:mm`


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
