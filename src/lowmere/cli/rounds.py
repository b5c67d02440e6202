"""`lowmere rounds` and `lowmere why`, and the operator's overrides: pause, to-share, resume and go-back."""

from typing import Annotated, Any

import typer

from lowmere.cli.inputs import FeederId
from lowmere.cli.remote import ApiClient, as_json
from lowmere.cli.terms_text import slot_at, terms_lines, tightest_lines

OneOrAll = Annotated[str | None, typer.Argument(help="Every feeder, if left out.", show_default=False)]


def rounds(
    api: ApiClient, feeder: FeederId, last: Annotated[int, typer.Option(min=1, help="How many to show.")] = 24
) -> None:
    """Show how a feeder's latest rounds ended, newest first."""
    found = as_json(api.client.rounds(feeder, last))
    lines = [
        f"{each['round']:>6}  {each['start'][:19]}Z  {each['outcome']:<9}  {each['version']:>7}  "
        f"{each['updates_counted']:>7}  {each['sites_checked']:>7}  {each['named_farms']:>5}  "
        f"{each['reason']}"
        for each in found
    ]
    heading = f"{'round':>6}  {'start':<20}  outcome    version  updates  checked  named  reason"
    api.show(found, "\n".join([heading, *lines]) if found else "No round has been decided yet.")


def why(
    api: ApiClient,
    feeder: FeederId,
    round: Annotated[int | None, typer.Argument(help="The latest, if left out.", show_default=False)] = None,
    at: Annotated[
        str | None,
        typer.Option(metavar="HH:MM", help="The time of day to break down, in UTC; by default the tightest."),
    ] = None,
    branch: Annotated[str, typer.Option(help="Break down this branch's check, and not the feeder's.")] = "",
) -> None:
    """Explain how a round ended, and break its allowances down into the cap check's terms.

    Exits with 1 if it was refused, or has no majority's signatures.
    """
    slot = None if at is None else slot_at(at)
    found = as_json(api.client.why(feeder, round, branch))
    api.show(found, "\n".join([*_explanation(found, slot), *([] if branch else _advice(api, feeder))]))
    raise typer.Exit(int(found["outcome"] != "published"))


def _explanation(found: dict[str, Any], slot: int | None) -> list[str]:
    is_unsigned, is_lost = found["outcome"] in ("waiting", "unsigned"), found["outcome"] == "unknown"
    endings = {"waiting": "has not ended", "unknown": "was waiting for signatures when the backup was taken"}
    ending = endings.get(found["outcome"], f"was {found['outcome']}")
    ending += f". On branch {found['branch_id']}" if found["branch_id"] else ""
    lines = [
        f"Round {found['round']} {ending}: {found['reason']}.",
        *["No majority of the replicas has signed it, so no farm has it."] * is_unsigned,
        *["Whether farms got its version was lost with the store, so it counts as not published."] * is_lost,
        f"Version {found['version']} is active. {found['updates_counted']} updates were counted, "
        f"and {found['sites_checked']} farms were checked.",
        *(f"  ! {alarm['text']} [{alarm['kind']}]" for alarm in found["alarms"]),
        *(f"  notice: {notice['text']} [{notice['kind']}]" for notice in found["notices"]),
        *(f"  named {site_id}: {reason}" for site_id, reason in found["named"].items()),
    ]
    if found["branches"] and not found["branch_id"]:
        binding = [f"branch {each['branch_id']}" for each in found["branches"] if each["binds"]]
        lines.append(f"Tighter than the feeder's own cap: {', '.join(binding) or 'no branch'}.")
        lines.append("Its branches, whose terms --branch shows:")
        lines += [
            f"  {each['branch_id']}{', which BINDS' * each['binds']}: {each['reason']}"
            for each in found["branches"]
        ]
    if not found["summed_kw"]:
        lines.append("There was no usable sum. One needs at least 8 farms, and their keepers' answers.")
    if not found["firm"]:
        return [*lines, "The check's terms were not stored for this round, which older software decided."]
    return [*lines, "", *terms_lines(found, slot), "", *tightest_lines(found)]


def _advice(api: ApiClient, feeder: str) -> list[str]:
    """What two meters would free. It goes by the present roster, not by the round's."""
    room = api.client.feeders.show_check(feeder).unseen
    return ["", f"While the live sum steers, reserves now take {room.in_words()}."] if room else []


def pause(api: ApiClient, feeder: OneOrAll = None) -> None:
    """Publish no more versions. Rounds are still checked, and can still tighten the active one."""
    api.say(api.client.pause(feeder))


def to_share(api: ApiClient, feeder: OneOrAll = None) -> None:
    """Hold every connected farm to its share of the cap, until `resume`."""
    api.say(api.client.to_share(feeder))


def resume(api: ApiClient, feeder: OneOrAll = None) -> None:
    """Undo `pause` and `to-share`."""
    api.say(api.client.resume(feeder))


def confirm_clock(api: ApiClient) -> None:
    """Vouch for the replicas' clocks, if rounds are held for them. They must agree with this machine's."""
    api.say(api.client.confirm_clock())


def skip_rounds(
    api: ApiClient, yes: Annotated[bool, typer.Option("--yes", help="Don't ask.")] = False
) -> None:
    """Go on after wrong clocks have published a version in the future. Run it in the co-op's folder."""
    api.say(api.client.skip_rounds(lambda question: yes or typer.confirm(question, abort=True, err=True)))


def go_back(
    api: ApiClient,
    feeder: FeederId,
    version: Annotated[int, typer.Argument(help="The earlier version, as `lowmere rounds` shows it.")],
    pause: Annotated[bool, typer.Option("--pause", help="Publish nothing after it.")] = False,
) -> None:
    """Give the next version an earlier one's parameters. Its allowance is checked afresh."""
    api.say(api.client.go_back(feeder, version, pause=pause))
