"""The commands that run a replica and change the set of replicas. See docs/how-to/replicas.md."""

import contextlib
import logging
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, NamedTuple

import msgspec
import typer

from lowmere.cli.remote import ApiClient, ReplicaToml, changing_folder, one_at_a_time
from lowmere.cli.review_text import review_lines
from lowmere.errors import Unavailable, UserError
from lowmere.operator.connection import IN_DOUBT, UNCHANGED, NoQuorum, segment

if TYPE_CHECKING:
    from lowmere.core.protocol.messages import SignedReplicaList
    from lowmere.core.protocol.replica_list import LoneHistory
    from lowmere.provision.replicas import CoopFolder
    from lowmere.store.etcd.config import Peer

replicas = typer.Typer(
    name="replicas", help="Add, replace, remove and upgrade replicas, one at a time.", no_args_is_help=True
)

PATH = "replicas"
GROWTH_TRIES = 20  # A round that ends while a cluster of one is growing makes its next list out of date.
Workers = Annotated[int, typer.Option(min=1, max=64, help="On this replica.")]
# On, farms don't charge under what a thief stored: without that hold, nine drew 630 kW under a true cap of
# 360. Off by default, since every routine replacement would stop charging until up to 64 minutes after the
# confirmation. Give it if someone else may have the replica's keys. See
# journal/fixes/keys/hold-after-a-theft.md.
Stolen = Annotated[
    bool,
    typer.Option(
        "--stolen",
        help="Revoke it even if it still answers. No farm charges until `lowmere replicas confirm`.",
    ),
]
NOT_RECORDED = "The cluster has no quorum or can't be reached, so this is missing from `lowmere changes`."


def replica(config: ReplicaToml) -> None:
    """Run one replica: an etcd member, its supervisor, and coordinator workers."""
    from lowmere.replica.config import read_replica_config
    from lowmere.replica.launcher import run_replica
    from lowmere.replica.outside_copy import with_a_witness
    from lowmere.replica.preflight import check_replica
    from lowmere.runtime.config import naming
    from lowmere.runtime.logs import log_to_stderr
    from lowmere.store.etcd.process import advice_on, find_etcd

    parsed = read_replica_config(config)
    with naming(config):
        check_replica(parsed)
        log_to_stderr(parsed.member.name)
        parsed = with_a_witness(parsed)
    if advice := advice_on(find_etcd(parsed.member.etcd)):
        logging.getLogger(__name__).warning("%s", advice)
    run_replica(parsed)


@replicas.command("list")
def list_replicas(
    api: ApiClient,
    wait: Annotated[
        int, typer.Option(min=0, metavar="SECONDS", help="Seconds to wait for all to be ready.")
    ] = 0,
) -> None:
    """Show each replica's state and software. Exits with 0 only if all vote, sign and have a worker.

    With --wait, in the co-op's folder, it also finishes any replacement that was made without a quorum.
    """
    until_s = time.monotonic() + wait
    while True:
        try:
            listed = _listed(api, is_patient=False)
            if wait and listed["settled"] and _finish_revocation(api, listed):
                continue
        except Unavailable:
            if time.monotonic() >= until_s:
                raise
        else:
            if listed["settled"] or time.monotonic() >= until_s:
                break
        time.sleep(0.5)
    urls = {each["name"]: each["peer_url"].removeprefix("https://") for each in listed["addresses"]}
    lines = [_line(each, urls.get(each["name"], "")) for each in listed["replicas"]]
    api.show(listed, "\n".join([*lines, listed["advice"]]))
    raise typer.Exit(0 if listed["settled"] else 1)


@replicas.command()
@one_at_a_time
def add(
    api: ApiClient,
    replica: Annotated[str, typer.Argument(metavar="NAME=HOST[:PORT]", help="Its name and address.")],
    workers: Workers = 1,
    # On, a lone replica may get company; no gain was measured. Off by default, since an old copy of it that
    # can't reach the others runs alone, and what it confirms is lost. Give it only if no such copy will be
    # started. See journal/fixes/store/changing-replicas.md.
    no_old_images: Annotated[
        bool,
        typer.Option(
            "--no-old-images",
            help="Needed to grow from one replica: your word that no old copy of it will be started.",
        ),
    ] = False,
) -> None:
    """Write a new replica's folder. Once that runs on its machine, the same command admits it."""
    from lowmere.provision.folders import Server
    from lowmere.provision.replicas import CoopFolder
    from lowmere.store.etcd.reconfigure import MOST_REPLICAS

    server, coop = Server.parse(replica, workers), CoopFolder(api.config)
    peers = _peers(_catch_up(coop, api))
    if peers.get(server.name) == server.peer() and not coop.points_at(
        server
    ):  # An earlier try was cut short.
        coop.point_at(server)
        return _say(api, f"{server.name} was added already, and is now in {api.config}.")
    if server.name in peers:
        raise UserError(f"{server.name} is a replica already; to move it, use `lowmere replicas replace`")
    if len(peers) >= MOST_REPLICAS:
        raise UserError(f"a cluster has at most {MOST_REPLICAS} replicas")
    if not coop.has_folder_for(server):
        folder = coop.write_folder(server, list(peers.values()), coop.lists.take_number())
        _say(api, f"Copy {folder} to {server.host} and start it there. Then run this again.", folder)
        return None
    for tries_left in reversed(range(GROWTH_TRIES)):
        lone = _lone_history(api) if len(peers) == 1 else None
        signed = coop.lists.draft(server.name, coop.since_of(server.name), lone=lone)
        try:
            note, exit_code = _post(coop, api, f"?no_old_images={no_old_images}", server.peer(), signed)
            break
        except Unavailable:
            raise
        except UserError:
            if not (lone and tries_left) or _lone_history(api) == lone:
                raise
    coop.point_at(server)
    _say(api, note)
    raise typer.Exit(exit_code)


@replicas.command()
@one_at_a_time
def replace(
    api: ApiClient,
    replica: Annotated[
        str, typer.Argument(metavar="NAME[=HOST[:PORT]]", help="Give a host only to move it.")
    ],
    workers: Annotated[
        int | None, typer.Option(min=1, max=64, help="Its worker processes. By default, as many as it had.")
    ] = None,
    stolen: Stolen = False,
) -> None:
    """Write the folder of a new machine for a replica that has stopped for good, and revoke its old keys."""
    from lowmere.provision.folders import Server
    from lowmere.provision.replicas import CoopFolder, server_of

    coop, name = CoopFolder(api.config), replica.partition("=")[0]
    listed = _catch_up(coop, api, shun=name)
    peers, workers = _peers(listed), workers or coop.workers_of(name)
    old = server_of(_named(name, peers), workers)
    server = Server.parse(replica, workers) if "=" in replica else old
    signed = coop.lists.draft(name, since := coop.lists.take_number(), is_stolen=stolen)
    try:
        note, exit_code = _post(
            coop, api, f"/replacements?stolen={stolen}", server.peer(), _dated(coop, signed, listed)
        )
    except Unavailable:
        # A lost quorum comes back only through replacements, and one at the old address needs no change.
        # It brings the new list with it. A cluster with a quorum must be asked, since it may have to refuse.
        is_silent = any(each["name"] == name and each["state"] == "silent" for each in listed["replicas"])
        is_outage = "health" in listed
        if server != old or not ((is_silent and is_outage) or stolen):
            raise
        note, exit_code = NOT_RECORDED, 1
        # It has no date, since nobody knows when the cluster will hear of it.
        coop.adopt(coop.lists.draft(name, since, is_stolen=stolen))
        coop.lists.note_undated()
    # After a move that was cut short, only the old folder still says where the replica was.
    if (was := coop.admitted_peer(name)) and was.peer_url not in {each.peer_url for each in peers.values()}:
        coop.point_at(server, instead_of=server_of(was, workers))
    coop.point_at(server, instead_of=old)
    folder = coop.write_folder(server, list(peers.values()), since)
    copy = " Its replica.toml is new, so add any `outside_copy` or `[openadr]` that the old one had."
    held = ""
    if note == NOT_RECORDED and stolen:
        held = " Once it runs, no farm charges until `lowmere replicas confirm`."
    elif note == NOT_RECORDED:
        held = " Then run `lowmere replicas list --wait 600` here, which finishes revoking the old keys."
    _say(api, f"{note} Copy {folder} to {server.host} and start it there.{held}{copy}", folder)
    raise typer.Exit(exit_code)


@replicas.command()
@one_at_a_time
def remove(
    api: ApiClient, name: Annotated[str, typer.Argument(help="The replica's name.")], stolen: Stolen = False
) -> None:
    """Take a replica out of the cluster, running or not, and revoke its keys."""
    from lowmere.provision.replicas import CoopFolder, server_of
    from lowmere.runtime.pki.replica_list_cache import list_as_text

    coop = CoopFolder(api.config)
    peers = _peers(listed := _catch_up(coop, api, shun=name))
    removed = None if name in peers else coop.admitted_peer(name)  # if an earlier try was cut short
    if removed or (stolen and name not in peers and _was_a_replica(coop, api, name)):
        note = f"{name} was removed already, and is no longer in {api.config}."
        if stolen:  # Its keys are revoked, but not what a thief stored before that.
            signed = _dated(coop, coop.lists.draft(name, None, is_stolen=True), listed)
            body = {"replica_list": list_as_text(signed)}
            note = api.ask("POST", f"{PATH}/{segment(name)}/thefts", body, shun=name)["message"]
            coop.adopt(signed)
        if removed:
            coop.point_at(None, instead_of=server_of(removed, 1))
            coop.retire(name)
        return _say(api, note)
    peer = _named(name, peers)
    signed = _dated(coop, coop.lists.draft(name, None, is_stolen=stolen), listed)
    note, exit_code = _post(coop, api, f"/removals?stolen={stolen}", peer, signed)
    coop.point_at(None, instead_of=server_of(peer, 1))
    coop.retire(name)  # last, since a second try finds the address in that folder
    _say(api, note)
    raise typer.Exit(exit_code)


@replicas.command()
@one_at_a_time
def confirm(
    api: ApiClient,
    digest: Annotated[
        str,
        typer.Option(help="The digest that --json gave for what you have reviewed. It then asks nothing."),
    ] = "",
) -> None:
    """After a theft: show the caps, rosters, orders and tariff, and if you confirm them, let farms charge.

    That removes every other login, gives you a new token, and revokes every meter.
    With --json and no --digest, it only shows them.
    """
    from lowmere.provision.operator import joined_by_another, read_operator_config
    from lowmere.provision.replicas import CoopFolder
    from lowmere.runtime.pki.replica_list_cache import list_as_text, list_from_text

    coop, path = CoopFolder(api.config), f"{PATH}/confirmation"
    coop.adopt(list_from_text(api.ask("GET", PATH)["replica_list"]))
    review = api.ask("GET", path)
    if not review["is_due"]:
        raise UserError("charging is not on hold, so there is nothing to confirm")
    if not digest:
        for feeder in review["feeders"]:
            earlier = joined_by_another(api.config.resolve().parent / "keys", feeder.pop("joined_by", {}))
            feeder["farms_not_on_their_latest_invitation"] = earlier
        api.show(review, "\n".join(review_lines(review)))
        if api.json:
            return
        typer.confirm("Does all of this agree with your own records?", abort=True)
        digest = review["digest"]
        review = api.ask("GET", path)  # Rounds may have passed meanwhile.
    if digest != review["digest"]:  # Before a list is signed, since whoever has that can end the hold.
        raise UserError(
            f"the digest is {digest}, but the caps and rosters now have {review['digest']}; "
            "they have changed, so review them again"
        )
    signed = coop.lists.confirmation(review["charge_from_s"], read_operator_config(api.config).token)
    signed = _dated(coop, signed, api.ask("GET", PATH))  # The revocation may have had no quorum, or date.
    with coop.changing_token() as token:
        body = {"digest": digest, "replica_list": list_as_text(signed), "new_token": token}
        note = api.ask("POST", path, body)["message"]
    coop.adopt(signed)
    _say(api, f"{note} Your own token is new, and is in {api.config}.")


@replicas.command()
@one_at_a_time
def renew(
    api: ApiClient,
    replica: Annotated[
        str, typer.Argument(metavar="NAME[=HOST]", help="Give the host if no replica can be reached.")
    ],
) -> None:
    """Write a new certificate for a replica. For new keys, replace it."""
    from lowmere.provision.folders import Server
    from lowmere.provision.replicas import CoopFolder, server_of

    coop, name = CoopFolder(api.config), replica.partition("=")[0]
    if "=" in replica:
        host = Server.parse(replica, 1).host
    else:
        host = server_of(_named(name, _peers(_catch_up(coop, api))), 1).host
    try:
        note = api.ask("POST", f"{PATH}/{segment(name)}/renewals")["message"]
    except Unavailable:  # as when every certificate has expired
        note = NOT_RECORDED
    file = coop.renew(name, host)
    _say(api, f"{note} Copy {file} over the one on {host}, and restart it.", file)
    raise typer.Exit(int(note == NOT_RECORDED))


def _listed(api: ApiClient, **choice: Any) -> Any:
    """The cluster's replicas, with a quorum or without."""
    try:
        return api.ask("GET", PATH, **choice)
    except NoQuorum as error:
        return error.outage


def _catch_up(coop: "CoopFolder", api: ApiClient, shun: str = "") -> Any:
    """The cluster's replicas. Its lists are kept, since this copy of the co-op's folder may be an old one."""
    from lowmere.core.protocol.codec import Malformed
    from lowmere.runtime.pki.replica_list_cache import list_from_text

    listed = _listed(api, shun=shun)
    try:
        coop.adopt(list_from_text(listed["replica_list"]))
    except Malformed as error:
        raise UserError(f"the folder `keys` beside {api.config} is not this cluster's: {error}") from None
    _keep_member_list(coop, listed)
    return listed


def _finish_revocation(api: ApiClient, listed: dict[str, Any]) -> bool:
    """Dates a replacement that had no quorum, if the cluster now goes by it. Returns whether it did."""
    from lowmere.operator.revoked_keys import private_cluster_key
    from lowmere.provision.replicas import CoopFolder
    from lowmere.runtime.pki.replica_list_cache import list_as_text, list_from_text

    if not private_cluster_key(api.config) or not CoopFolder(api.config).lists.needs_a_date():
        return False
    with changing_folder(api.config):
        coop, theirs = CoopFolder(api.config), list_from_text(listed["replica_list"])
        coop.adopt(theirs)
        # The old machine may have come back instead, and its signatures must then stay good.
        if theirs != coop.lists.list_cache.signed or not coop.lists.needs_a_date():
            return False
        signed = _dated(coop, coop.lists.unchanged(), listed)
        done = api.ask("POST", f"{PATH}/revocation-dates", {"replica_list": list_as_text(signed)})
        coop.adopt(signed)
    typer.echo(done["message"], err=True)
    return True


def _was_a_replica(coop: "CoopFolder", api: ApiClient, name: str) -> bool:
    """A slip in the name must not pass for a revocation. A thief can delete changes, but not our folders."""
    return coop.has_retired(name) or any(
        (each["kind"], each["target"]) == ("replica", name)
        for each in api.ask("GET", "changes?limit=100000", shun=name)
    )


def _dated(coop: "CoopFolder", draft: "SignedReplicaList", listed: dict[str, Any]) -> "SignedReplicaList":
    """By the later of our clock and the cluster's, since too early a date would disown true outcomes."""
    return coop.lists.dated(draft, max(time.time(), listed.get("now_s", 0.0)))


class _Made(NamedTuple):
    """What to say of a change of replicas that is in force, and the exit code."""

    note: str
    exit_code: int = 0


def _post(coop: "CoopFolder", api: ApiClient, path: str, peer: "Peer", signed: "SignedReplicaList") -> _Made:
    """Makes a change of replicas, and keeps the lists that follow from it.

    One that was made but not confirmed has revoked keys all the same, so the command must still finish.
    """
    from lowmere.runtime.pki.replica_list_cache import list_as_text

    body = {"peer": peer, "replica_list": list_as_text(signed)}
    try:
        done = api.ask("POST", PATH + path, body, shun=peer.name)
        made = _Made(done["message"])
    except Unavailable as error:
        done = {}
        with contextlib.suppress(Unavailable):
            done = {} if UNCHANGED in str(error) else api.ask("GET", PATH, shun=peer.name)
        if done.get("replica_list") != body["replica_list"]:
            raise
        reason = str(error).removesuffix(f": {IN_DOUBT}")
        made = _Made(f"The change is made, but was not confirmed ({reason}).", error.exit_code)
    coop.adopt(signed)
    _keep_member_list(coop, done)
    return made


def _keep_member_list(coop: "CoopFolder", answer: dict[str, Any]) -> None:
    from lowmere.store.etcd.member_list import MemberList

    coop.adopt_members(msgspec.convert(answer["member_list"], MemberList))


def _lone_history(api: ApiClient) -> "LoneHistory":
    from lowmere.core.protocol.replica_list import LoneHistory

    return msgspec.convert(api.ask("GET", f"{PATH}/lone-history"), LoneHistory)


def _peers(listed: dict[str, Any]) -> dict[str, "Peer"]:
    from lowmere.store.etcd.config import Peer

    return {peer.name: peer for peer in msgspec.convert(listed["addresses"], list[Peer])}


def _named(name: str, peers: dict[str, "Peer"]) -> "Peer":
    if name not in peers:
        raise UserError(f"there is no replica called {name}, only {', '.join(peers)}")
    return peers[name]


def _line(replica: dict[str, Any], address: str) -> str:
    parts = [replica["name"], address]
    if replica["software"]:
        until = time.strftime("%Y-%m-%d", time.gmtime(replica["expires_s"]))
        parts += [f"Lowmere {replica['software']}", f"certificate until {until}"]
    return "  ".join([*parts, replica["sentence"]])


def _say(api: ApiClient, message: str, *written: Path) -> None:
    api.show({"message": message, "written": list(map(str, written))}, message)
