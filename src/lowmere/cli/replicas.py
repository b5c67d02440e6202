"""The commands that run a replica and change the set of replicas. See docs/how-to/replicas.md."""

import logging
import time
from typing import Annotated, Any

import typer

from lowmere.cli.remote import ApiClient, ReplicaToml, as_json
from lowmere.cli.review_text import review_lines
from lowmere.operator.replicas import ReplicaStep

replicas = typer.Typer(
    name="replicas", help="Add, replace, remove and upgrade replicas, one at a time.", no_args_is_help=True
)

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
    listed = as_json(api.client.replicas.list(wait_s=wait))
    urls = {each["name"]: each["peer_url"].removeprefix("https://") for each in listed["addresses"]}
    lines = [_line(each, urls.get(each["name"], "")) for each in listed["replicas"]]
    api.show(listed, "\n".join([*lines, listed["advice"]]))
    raise typer.Exit(0 if listed["settled"] else 1)


@replicas.command()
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
    _say(api, api.client.replicas.add(replica, workers=workers, no_old_images=no_old_images))


@replicas.command()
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
    _say(api, api.client.replicas.replace(replica, workers=workers, stolen=stolen))


@replicas.command()
def remove(
    api: ApiClient, name: Annotated[str, typer.Argument(help="The replica's name.")], stolen: Stolen = False
) -> None:
    """Take a replica out of the cluster, running or not, and revoke its keys."""
    _say(api, api.client.replicas.remove(name, stolen=stolen))


@replicas.command()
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
    if not digest:
        review = api.client.replicas.review()
        api.show(review, "\n".join(review_lines(review)))
        if api.json:
            return
        typer.confirm("Does all of this agree with your own records?", abort=True)
        digest = review["digest"]
    _say(api, api.client.replicas.confirm(digest))


@replicas.command()
def renew(
    api: ApiClient,
    replica: Annotated[
        str, typer.Argument(metavar="NAME[=HOST]", help="Give the host if no replica can be reached.")
    ],
) -> None:
    """Write a new certificate for a replica. For new keys, replace it."""
    _say(api, api.client.replicas.renew(replica))


def _line(replica: dict[str, Any], address: str) -> str:
    parts = [replica["name"], address]
    if replica["software"]:
        until = time.strftime("%Y-%m-%d", time.gmtime(replica["expires_s"]))
        parts += [f"Lowmere {replica['software']}", f"certificate until {until}"]
    return "  ".join([*parts, replica["sentence"]])


def _say(api: ApiClient, made: ReplicaStep) -> None:
    api.show({"message": made.message, "written": list(map(str, made.written))}, made.message)
    if made.exit_code:
        raise typer.Exit(made.exit_code)
