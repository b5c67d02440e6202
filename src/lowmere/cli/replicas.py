"""`lowmere replicas`: see docs/replicas.md."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from lowmere.cli.remote import OPERATOR_TOML, Json, OperatorToml, ask, segment, show
from lowmere.errors import Unavailable, UserError

if TYPE_CHECKING:
    from lowmere.store.member.config import Peer

replicas = typer.Typer(
    name="replicas", help="Add, replace and upgrade replicas, one at a time.", no_args_is_help=True
)

PATH = "/api/v1/replicas"
Workers = Annotated[int, typer.Option(min=1, max=64, help="On this replica.")]
NOT_RECORDED = "The cluster has no quorum or can't be reached, so this is missing from `lowmere changes`."


@replicas.command("list")
def list_replicas(
    wait: Annotated[int, typer.Option(min=0, metavar="SECONDS", help="For all to be at work.")] = 0,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Show each replica's state and software. Exits with 0 only if every one votes and has a worker."""
    until_s = time.monotonic() + wait
    while True:
        try:
            listed = _ask_list(config)
        except Unavailable:
            if time.monotonic() >= until_s:
                raise
        else:
            if listed["settled"] or time.monotonic() >= until_s:
                break
        time.sleep(0.5)
    urls = {each["name"]: each["peer_url"].removeprefix("https://") for each in listed["addresses"]}
    lines = [_line(each, urls.get(each["name"], "")) for each in listed["replicas"]]
    show(listed, json, "\n".join([*lines, listed["advice"]]))
    raise typer.Exit(0 if listed["settled"] else 1)


@replicas.command()
def add(
    replica: Annotated[str, typer.Argument(metavar="NAME=HOST[:PORT]")],
    workers: Workers = 1,
    no_old_images: Annotated[
        bool, typer.Option("--no-old-images", help="To grow from one: no copy of it will ever be started.")
    ] = False,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Write a new replica's folder. Once that runs on its machine, the same command admits it."""
    from lowmere.coop.folders import Server
    from lowmere.coop.replicas import CoopFolder
    from lowmere.store.member.reshaping import MOST_REPLICAS

    server, coop, peers = Server.parse(replica, workers), CoopFolder(config), _peers(_ask_list(config))
    if server.name in peers:
        raise UserError(f"{server.name} is a replica already; to move it, use `lowmere replicas replace`")
    if len(peers) >= MOST_REPLICAS:
        raise UserError(f"a cluster has at most {MOST_REPLICAS} replicas")
    if not coop.has_folder_for(server):
        folder = coop.write_folder(server, list(peers.values()))
        _say(f"Copy {folder} to {server.host} and start it there. Then run this again.", [folder], json)
        return
    done = ask(config, "POST", f"{PATH}?no_old_images={no_old_images}", server.peer(), into=dict[str, str])
    coop.point_at(server)
    _say(done["message"], [], json)


@replicas.command()
def replace(
    replica: Annotated[
        str, typer.Argument(metavar="NAME[=HOST[:PORT]]", help="Without a host, it stays put.")
    ],
    workers: Workers = 1,
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Write the folder of a new machine for a replica that has stopped for good."""
    from lowmere.coop.folders import Server
    from lowmere.coop.replicas import CoopFolder, server_of

    coop, listed, name = CoopFolder(config), _ask_list(config), replica.partition("=")[0]
    peers = _peers(listed)
    old = server_of(_named(name, peers), workers)
    server = Server.parse(replica, workers) if "=" in replica else old
    try:
        note = ask(config, "POST", f"{PATH}/replacements", server.peer(), into=dict[str, str])["message"]
    except Unavailable:
        # A lost quorum comes back only through replacements, and one at the old address needs no change.
        is_silent = any(each["name"] == name and each["state"] == "silent" for each in listed["replicas"])
        if server != old or not is_silent:
            raise
        note = NOT_RECORDED
    folder = coop.write_folder(server, list(peers.values()))
    coop.point_at(server, instead_of=old)
    _say(f"{note} Copy {folder} to {server.host} and start it there.", [folder], json)
    raise typer.Exit(int(note == NOT_RECORDED))


@replicas.command()
def renew(
    replica: Annotated[
        str, typer.Argument(metavar="NAME[=HOST]", help="Give the host if no replica can be reached.")
    ],
    config: OperatorToml = OPERATOR_TOML,
    json: Json = False,
) -> None:
    """Write a new key and certificate for a replica."""
    from lowmere.coop.folders import Server
    from lowmere.coop.replicas import CoopFolder, server_of

    coop, name = CoopFolder(config), replica.partition("=")[0]
    if "=" in replica:
        host = Server.parse(replica, 1).host
    else:
        host = server_of(_named(name, _peers(_ask_list(config))), 1).host
    try:
        note = ask(config, "POST", f"{PATH}/{segment(name)}/renewals", into=dict[str, str])["message"]
    except Unavailable:  # as when every certificate has expired
        note = NOT_RECORDED
    files = coop.renew(name, host)
    _say(f"{note} Copy {' and '.join(map(str, files))} over those on {host}, and restart it.", files, json)
    raise typer.Exit(int(note == NOT_RECORDED))


def _ask_list(config: Path) -> dict[str, Any]:
    return ask(config, "GET", PATH, into=dict[str, Any])


def _peers(listed: dict[str, Any]) -> dict[str, "Peer"]:
    from lowmere.store.member.config import Peer

    return {peer.name: peer for peer in msgspec.convert(listed["addresses"], list[Peer])}


def _named(name: str, peers: dict[str, "Peer"]) -> "Peer":
    if name not in peers:
        raise UserError(f"there is no replica called {name}, only {', '.join(peers)}")
    return peers[name]


def _line(replica: dict[str, Any], address: str) -> str:
    facts = [replica["name"], address]
    if replica["software"]:
        until = time.strftime("%Y-%m-%d", time.gmtime(replica["expires_s"]))
        facts += [f"Lowmere {replica['software']}", f"certificate until {until}"]
    return "  ".join([*facts, replica["sentence"]])


def _say(message: str, written: list[Path], json: bool) -> None:
    show({"message": message, "written": list(map(str, written))}, json, message)
