"""Splitting a broadcast, so that each farm gets the prices of its own tariff and of no other."""

from collections.abc import Sequence

from msgspec.structs import replace

from lowmere.core.protocol.messages import NewRoundInputs, Open, ToFarm


def by_tariff(site_ids: Sequence[str], message: ToFarm) -> list[tuple[Sequence[str], ToFarm]]:
    """The farms of each tariff, with the one message that they all get."""
    if not isinstance(message, Open | NewRoundInputs) or not message.outlook.other_tariffs:
        return [(site_ids, message)]
    everyone, outlook = frozenset(site_ids), message.outlook
    groups = [everyone & members for members, _ in outlook.other_tariffs]
    return [
        (farms, replace(message, outlook=outlook.for_farm(farms[0])))
        for group in (everyone.difference(*groups), *groups)
        if (farms := sorted(group))
    ]
