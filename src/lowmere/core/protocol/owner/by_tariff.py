"""Splitting a broadcast, so that each farm gets its own prices and limits, and no other farm's."""

from collections.abc import Sequence

from msgspec.structs import replace

from lowmere.core.protocol.messages import NewRoundInputs, Open, ToFarm


def by_tariff(site_ids: Sequence[str], message: ToFarm) -> list[tuple[Sequence[str], ToFarm]]:
    """The farms of each tariff, with the one message that they all get. One with a limit gets its own."""
    if not isinstance(message, Open | NewRoundInputs):
        return [(site_ids, message)]
    if not ((outlook := message.outlook).other_tariffs or outlook.site_limits or outlook.charge_limits):
        return [(site_ids, message)]
    everyone, limits = frozenset(site_ids), outlook.limits_by_farm()
    limited = everyone.intersection(limits)
    groups = [everyone & members - limited for members, _ in outlook.other_tariffs]
    groups += [frozenset([site_id]) for site_id in sorted(limited)]
    return [
        (farms, replace(message, outlook=own.for_farm(farms[0])))
        for group in (everyone.difference(*groups), *groups)
        if (farms := sorted(group)) and (own := outlook.with_limits(limits.get(farms[0], {})))
    ]
