"""All the files of a new co-op."""

import tempfile
from collections.abc import Sequence
from pathlib import Path

from lowmere.errors import UserError
from lowmere.files import sync_folder
from lowmere.grid.site import Feeder
from lowmere.pki.authority import write_certificate
from lowmere.protocol.settings import Settings
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.store.catalogue import Bootstrap
from lowmere.store.operators import new_operator


def write_coop(
    folder: Path, settings: Settings, feeders: tuple[Feeder, ...], servers: Sequence[Server], operator: str
) -> None:
    """All of it or nothing, and never over anything: the keys can't be made again."""
    try:
        if folder.exists() and any(folder.iterdir()):
            raise UserError(f"{folder} is not empty; name a new folder")
        folder.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".lowmere-", dir=folder.parent) as scratch:
            draft, keys = Path(scratch) / "coop", CoopKeys.create()
            first, token = new_operator(operator, "operator")
            founding = Bootstrap(settings, feeders, (first,), by_invitation=True)
            keys.save(draft / "keys")
            for server in servers:
                home = draft / "replicas" / server.name
                write_replica(home, keys, founding, server, servers, server.listen_host)
            write_certificate(draft / "replicas.crt", keys.replicas.certificate)
            write_operator(draft / "operator.toml", [each.api_url for each in servers], token, "replicas.crt")
            for path in (*draft.rglob("*"), draft):
                sync_folder(path)
            draft.rename(folder)
            sync_folder(folder.parent)
    except OSError as error:
        raise UserError(f"{folder}: can't be written ({error.strerror})") from None
