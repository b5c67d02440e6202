"""The client's calls that change the set of replicas. They need the co-op's own folder, with its keys."""

import contextlib
import fcntl
import functools
import time
from collections.abc import Callable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar, cast

import msgspec

from lowmere.errors import Unavailable, UserError
from lowmere.operator.commands import IN_DOUBT
from lowmere.operator.connection import UNCHANGED, Calls, Connection, NoQuorum, segment

if TYPE_CHECKING:
    from lowmere.core.protocol.messages import SignedReplicaList
    from lowmere.core.protocol.replica_list import LoneHistory
    from lowmere.provision.replicas import CoopFolder
    from lowmere.replica.answers.replicas import Replicas
    from lowmere.store.etcd.config import Peer

PATH = "replicas"
GROWTH_TRIES = 20  # A round that ends while a cluster of one is growing makes its next list out of date.
NOT_RECORDED = "The cluster has no quorum or can't be reached, so this is missing from `lowmere changes`."

Method = TypeVar("Method", bound=Callable[..., Any])


class ReplicaStep(NamedTuple):
    """What a change of replicas did, and what is to be done next."""

    message: str
    written: tuple[Path, ...] = ()  # folders or files to copy to the replica's machine
    exit_code: int = 0  # not 0 if the change is made, but the cluster has not confirmed it


@contextlib.contextmanager
def changing_folder(api: Connection) -> Iterator[None]:
    """Waits until no other command is changing the co-op's folder. Each replica list must follow the last."""
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):  # The command says what is wrong with the folder.
            lock = stack.enter_context((api.config.parent / "keys/lock").open("a"))
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                api.tell("Waiting for another command that is changing the co-op's folder.")
                fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def _one_at_a_time(method: Method) -> Method:
    @functools.wraps(method)
    def run(self: Calls, *given: Any, **named: Any) -> Any:
        with changing_folder(self._api):
            return method(self, *given, **named)

    return cast(Method, run)


class ReplicaSet(Calls):
    """The cluster's replicas. `replica` is NAME, or NAME=HOST[:PORT] where it needs an address."""

    def list(self, wait_s: float = 0) -> "Replicas":
        """Each replica's state. While it waits for all to be ready, it finishes any undated revocation."""
        from lowmere.replica.answers.replicas import Outage, Replicas

        api = self._api
        until_s = time.monotonic() + wait_s
        while True:
            try:
                listed = _listed(api, is_patient=False)
                if wait_s and listed["settled"] and _finish_revocation(api, listed):
                    continue
            except Unavailable:
                if time.monotonic() >= until_s:
                    raise
            else:
                if listed["settled"] or time.monotonic() >= until_s:
                    break
            time.sleep(0.5)
        return msgspec.convert(listed, Outage if "health" in listed else Replicas)

    @_one_at_a_time
    def add(self, replica: str, *, workers: int = 1, no_old_images: bool = False) -> ReplicaStep:
        """Writes a new replica's folder. Once that runs on its machine, the same call admits it."""
        from lowmere.provision.folders import Server
        from lowmere.provision.replicas import CoopFolder
        from lowmere.store.etcd.reconfigure import MOST_REPLICAS

        api = self._api
        server, coop = Server.parse(replica, workers), CoopFolder(api.config)
        peers = _peers(_catch_up(coop, api))
        if peers.get(server.name) == server.peer() and not coop.points_at(
            server
        ):  # An earlier try was cut short.
            coop.point_at(server)
            return ReplicaStep(f"{server.name} was added already, and is now in {api.config}.")
        if server.name in peers:
            raise UserError(f"{server.name} is a replica already; to move it, use `lowmere replicas replace`")
        if len(peers) >= MOST_REPLICAS:
            raise UserError(f"a cluster has at most {MOST_REPLICAS} replicas")
        if not coop.has_folder_for(server):
            folder = coop.write_folder(server, list(peers.values()), coop.lists.take_number())
            return ReplicaStep(
                f"Copy {folder} to {server.host} and start it there. Then run this again.", (folder,)
            )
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
        return ReplicaStep(note, (), exit_code)

    @_one_at_a_time
    def replace(self, replica: str, *, workers: int | None = None, stolen: bool = False) -> ReplicaStep:
        """Writes the folder of a new machine for a replica, and revokes its old keys."""
        from lowmere.provision.folders import Server
        from lowmere.provision.replicas import CoopFolder, server_of

        api = self._api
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
            # It brings the new list with it. A cluster with a quorum must be asked, since it may refuse.
            is_silent = any(each["name"] == name and each["state"] == "silent" for each in listed["replicas"])
            is_outage = "health" in listed
            if server != old or not ((is_silent and is_outage) or stolen):
                raise
            note, exit_code = NOT_RECORDED, 1
            # It has no date, since nobody knows when the cluster will hear of it.
            coop.adopt(coop.lists.draft(name, since, is_stolen=stolen))
            coop.lists.note_undated()
        # After a move that was cut short, only the old folder still says where the replica was.
        if (was := coop.admitted_peer(name)) and was.peer_url not in {
            each.peer_url for each in peers.values()
        }:
            coop.point_at(server, instead_of=server_of(was, workers))
        coop.point_at(server, instead_of=old)
        folder = coop.write_folder(server, list(peers.values()), since)
        copy = " Its replica.toml is new, so add any `outside_copy` or `[openadr]` that the old one had."
        held = ""
        if note == NOT_RECORDED and stolen:
            held = " Once it runs, no farm charges until `lowmere replicas confirm`."
        elif note == NOT_RECORDED:
            held = " Then run `lowmere replicas list --wait 600` here, which finishes revoking the old keys."
        return ReplicaStep(
            f"{note} Copy {folder} to {server.host} and start it there.{held}{copy}", (folder,), exit_code
        )

    @_one_at_a_time
    def remove(self, name: str, *, stolen: bool = False) -> ReplicaStep:
        """Takes a replica out of the cluster, and revokes its keys."""
        from lowmere.provision.replicas import CoopFolder, server_of
        from lowmere.runtime.pki.replica_list_cache import list_as_text

        api = self._api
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
            return ReplicaStep(note)
        peer = _named(name, peers)
        signed = _dated(coop, coop.lists.draft(name, None, is_stolen=stolen), listed)
        note, exit_code = _post(coop, api, f"/removals?stolen={stolen}", peer, signed)
        coop.point_at(None, instead_of=server_of(peer, 1))
        coop.retire(name)  # last, since a second try finds the address in that folder
        return ReplicaStep(note, (), exit_code)

    @_one_at_a_time
    def renew(self, replica: str) -> ReplicaStep:
        """Writes a new certificate for a replica."""
        from lowmere.provision.folders import Server
        from lowmere.provision.replicas import CoopFolder, server_of

        api = self._api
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
        return ReplicaStep(
            f"{note} Copy {file} over the one on {host}, and restart it.", (file,), int(note == NOT_RECORDED)
        )

    @_one_at_a_time
    def review(self) -> dict[str, Any]:
        """After a theft: all that `confirm` would accept, with its `digest`.

        It is the answer as it came, since a type could drop a field that the digest covers.
        """
        from lowmere.provision.operator import joined_by_another

        _, review = _review(self._api)
        for feeder in review["feeders"]:
            earlier = joined_by_another(
                self._api.config.resolve().parent / "keys", feeder.pop("joined_by", {})
            )
            feeder["farms_not_on_their_latest_invitation"] = earlier
        return review

    @_one_at_a_time
    def confirm(self, digest: str) -> ReplicaStep:
        """Lets farms charge under what was reviewed. It ends every other login, and replaces our token."""
        from lowmere.provision.operator import read_operator_config
        from lowmere.runtime.pki.replica_list_cache import list_as_text

        coop, review = _review(api := self._api)
        if digest != review["digest"]:  # Before a list is signed, since whoever has that can end the hold.
            raise UserError(
                f"the digest is {digest}, but the caps and rosters now have {review['digest']}; "
                "they have changed, so review them again"
            )
        signed = coop.lists.confirmation(review["charge_from_s"], read_operator_config(api.config).token)
        signed = _dated(coop, signed, api.ask("GET", PATH))  # The revocation may have had no quorum, or date.
        with coop.changing_token() as token:
            body = {"digest": digest, "replica_list": list_as_text(signed), "new_token": token}
            note = api.change("POST", f"{PATH}/confirmation", body)
        coop.adopt(signed)
        return ReplicaStep(f"{note} Your own token is new, and is in {api.config}.")


def skip_rounds(api: Connection, consent: Callable[[str], object]) -> str:
    """Signs a replica list whose timetable goes on after the last round that was used."""
    from lowmere.core.grid.time import Timetable
    from lowmere.provision.replicas import CoopFolder
    from lowmere.runtime.pki.replica_list_cache import list_as_text, list_from_text

    with changing_folder(api):
        coop = CoopFolder(api.config)
        coop.adopt(list_from_text(api.ask("GET", "replicas")["replica_list"]))
        used = api.ask("GET", "skip-rounds")
        timetable, last = Timetable(used["epoch_s"], used["round_s"]), used["last_round"]
        if last <= timetable.latest_round(time.time()) + 1:  # A restore holds the next.
            raise UserError(f"the last round, {last}, is not in the future by this machine's clock")
        consent(f"Skip from round {timetable.round_at(time.time())} past round {last}? It can't be undone.")
        signed, now = coop.lists.skip(last, timetable, time.time()), datetime.fromtimestamp(time.time(), UTC)
        done = api.change(
            "POST", "skip-rounds", {"now": now.isoformat(), "replica_list": list_as_text(signed)}
        )
        coop.adopt(signed)
        return done


def _review(api: Connection) -> tuple["CoopFolder", dict[str, Any]]:
    from lowmere.provision.replicas import CoopFolder
    from lowmere.runtime.pki.replica_list_cache import list_from_text

    (coop := CoopFolder(api.config)).adopt(list_from_text(api.ask("GET", PATH)["replica_list"]))
    if not (review := api.ask("GET", f"{PATH}/confirmation"))["is_due"]:
        raise UserError("charging is not on hold, so there is nothing to confirm")
    return coop, review


def _listed(api: Connection, **choice: Any) -> Any:
    """The cluster's replicas, with a quorum or without."""
    try:
        return api.ask("GET", PATH, **choice)
    except NoQuorum as error:
        return error.outage


def _catch_up(coop: "CoopFolder", api: Connection, shun: str = "") -> Any:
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


def _finish_revocation(api: Connection, listed: dict[str, Any]) -> bool:
    """Dates a replacement that had no quorum, if the cluster now goes by it. Returns whether it did."""
    from lowmere.operator.revoked_keys import private_cluster_key
    from lowmere.provision.replicas import CoopFolder
    from lowmere.runtime.pki.replica_list_cache import list_as_text, list_from_text

    if not private_cluster_key(api.config) or not CoopFolder(api.config).lists.needs_a_date():
        return False
    with changing_folder(api):
        coop, theirs = CoopFolder(api.config), list_from_text(listed["replica_list"])
        coop.adopt(theirs)
        # The old machine may have come back instead, and its signatures must then stay good.
        if theirs != coop.lists.list_cache.signed or not coop.lists.needs_a_date():
            return False
        signed = _dated(coop, coop.lists.unchanged(), listed)
        done = api.ask("POST", f"{PATH}/revocation-dates", {"replica_list": list_as_text(signed)})
        coop.adopt(signed)
    api.tell(done["message"])
    return True


def _was_a_replica(coop: "CoopFolder", api: Connection, name: str) -> bool:
    """A slip in the name must not pass for a revocation. A thief can delete changes, but not our folders."""
    return coop.has_retired(name) or any(
        (each["kind"], each["target"]) == ("replica", name)
        for each in api.ask("GET", "changes?limit=100000", shun=name)
    )


def _dated(coop: "CoopFolder", draft: "SignedReplicaList", listed: dict[str, Any]) -> "SignedReplicaList":
    """By the later of our clock and the cluster's, since too early a date would disown true outcomes."""
    return coop.lists.dated(draft, max(time.time(), listed.get("now_s", 0.0)))


def _post(
    coop: "CoopFolder", api: Connection, path: str, peer: "Peer", signed: "SignedReplicaList"
) -> tuple[str, int]:
    """Makes a change of replicas, and keeps the lists that follow from it. Returns a note and an exit code.

    One that was made but not confirmed has revoked keys all the same, so the command must still finish.
    """
    from lowmere.runtime.pki.replica_list_cache import list_as_text

    body = {"peer": peer, "replica_list": list_as_text(signed)}
    try:
        done = api.ask("POST", PATH + path, body, shun=peer.name)
        made = done["message"], 0
    except Unavailable as error:
        done = {}
        with contextlib.suppress(Unavailable):
            done = {} if UNCHANGED in str(error) else api.ask("GET", PATH, shun=peer.name)
        if done.get("replica_list") != body["replica_list"]:
            raise
        reason = str(error).removesuffix(f": {IN_DOUBT}")
        made = f"The change is made, but was not confirmed ({reason}).", error.exit_code
    coop.adopt(signed)
    _keep_member_list(coop, done)
    return made


def _keep_member_list(coop: "CoopFolder", answer: dict[str, Any]) -> None:
    from lowmere.store.etcd.member_list import MemberList

    coop.adopt_members(msgspec.convert(answer["member_list"], MemberList))


def _lone_history(api: Connection) -> "LoneHistory":
    from lowmere.core.protocol.replica_list import LoneHistory

    return msgspec.convert(api.ask("GET", f"{PATH}/lone-history"), LoneHistory)


def _peers(listed: dict[str, Any]) -> dict[str, "Peer"]:
    from lowmere.store.etcd.config import Peer

    return {peer.name: peer for peer in msgspec.convert(listed["addresses"], list[Peer])}


def _named(name: str, peers: dict[str, "Peer"]) -> "Peer":
    if name not in peers:
        raise UserError(f"there is no replica called {name}, only {', '.join(peers)}")
    return peers[name]
