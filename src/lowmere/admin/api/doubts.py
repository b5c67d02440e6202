"""Refusing figures that are probably mistakes, unless the request insists on them."""

from collections.abc import Iterable

from lowmere.errors import UserError
from lowmere.grid.plausibility import Doubt

HOW_TO_INSIST = "Nothing was changed. If it is meant, add --insist (in the API, insist=true)."


def refuse_doubts(doubts: Iterable[Doubt], insist: bool) -> None:
    if not insist and (lines := [f"`{each.field}`: {each.sentence}" for each in doubts]):
        raise UserError(" ".join([*lines, HOW_TO_INSIST]))
