"""Keeping a supervisor and its etcd to the keys in the highest replica list.

Each replica's certificates come from an authority of its own, and etcd is told to trust only those of the
listed replicas. Its revocation lists would not do: they are checked only for connections that come in, and a
member gets the leader's messages on connections that it opens itself.
"""

import asyncio
from collections.abc import Callable, Collection, Iterable
from pathlib import Path
from typing import NoReturn

from msgspec.structs import replace

from lowmere.etcd.config import MemberConfig, Peer, SetupError
from lowmere.etcd.status import SupervisorClient
from lowmere.files import write_atomically
from lowmere.pki.authority import certificate_pem, replica_authority_name, trust_anchor
from lowmere.pki.checks import key_fingerprint

SPREAD_S = 1.0


class ListedKeys:
    """One supervisor's view of the replica list. Without a list, all of the authority's keys count."""

    def __init__(self, config: MemberConfig) -> None:
        self._config, self.kept = config, config.kept_list()
        if self.kept and not self.kept.signed:
            raise SetupError(f"{config.replica_list} is not this cluster's replica list; copy another's")
        self.own_key = key_fingerprint(config.tls.certificate)
        self.for_etcd = config.tls
        self.has_asked = self.is_informed = self.kept is None  # all the others once; enough have answered
        self._number = 0  # of the list behind `for_etcd`

    def is_outdated(self) -> bool:
        return self.kept is not None and self.kept.refresh().number > self._number

    def update(self) -> int:
        """Write the listed replicas' authorities for etcd's next start, and return the list's number."""
        assert self.kept
        replicas, path = self.kept.replicas, Path(self._config.lineup_file).with_name("listed.crt")
        anchors = [
            trust_anchor(replica_authority_name(each.name, each.since), each.authority_key)
            for each in replicas.replicas
        ]
        write_atomically(path, b"".join(map(certificate_pem, anchors)))
        self.for_etcd, self._number = replace(self._config.tls, trusted=str(path)), replicas.number
        return self._number

    def is_listed(self) -> bool:
        return self.kept is None or self.kept.name_of(self.own_key) == self._config.name

    def heard_from(self, others: Collection[str]) -> None:
        """A quorum without this replica takes this many others, and one revoked replica is too few."""
        if self.kept:
            count = len(self.kept.replicas.replicas)
            self.is_informed |= len(others) >= min((count + 1) // 2, count - 1)

    async def spread(self, link: SupervisorClient, peers: Callable[[], Iterable[Peer]]) -> NoReturn:
        """Exchange lists with the others directly, since a stolen key could hide it in the store."""
        while True:
            if self._number > 1 or not self.has_asked:
                others = [peer for peer in peers() if peer.name != self._config.name]
                await link.survey(others, self._config.cluster_id)
                self.has_asked = True
            await asyncio.sleep(SPREAD_S)
