"""Issuing the next replica list, on the operator's machine."""

from pathlib import Path

from lowmere.errors import UserError
from lowmere.files import write_atomically
from lowmere.pki.replica_list_cache import ReplicaListCache
from lowmere.protocol.messages import SignedReplicaList
from lowmere.protocol.replica_list import UNTIL_CONFIRMED, ListedReplica, ReplicaList, sign_list
from lowmere.provision.keys import CoopKeys
from lowmere.secagg.mask_keys import public_key


class ListIssuer:
    """The highest list in force and the highest number used, in two files beside the co-op's keys."""

    def __init__(self, keys: CoopKeys, folder: Path) -> None:
        self._keys, self._counter = keys, folder / "last-list-number"
        self.kept = ReplicaListCache(public_key(keys.signing), folder / "replica-list")

    def entry_of(self, name: str) -> ListedReplica | None:
        return next((each for each in self.kept.replicas.replicas if each.name == name), None)

    def take_number(self) -> int:
        """One that has never been used: a list that was refused has still been seen by a replica."""
        try:
            used = int(self._counter.read_text()) if self._counter.exists() else 0
            number = max(used, self.kept.replicas.number) + 1
            write_atomically(self._counter, b"%d\n" % number)
        except (OSError, ValueError) as error:
            raise UserError(f"{self._counter}: {error}") from None
        return number

    def draft(self, name: str, since: int | None, *, is_stolen: bool = False) -> SignedReplicaList:
        """The next list: with the keys of number `since` for `name`, or without `name`.

        After a theft it holds all charging, and so does each later list, until `confirmation`.
        """
        entries = [each for each in self.kept.replicas.replicas if each.name != name]
        entries += [self._keys.of_replica(name, since).listed] if since else []
        entries.sort(key=lambda each: each.name)
        charge_from_s = UNTIL_CONFIRMED if is_stolen else self.kept.replicas.charge_from_s
        return sign_list(ReplicaList(self.take_number(), tuple(entries), charge_from_s), self._keys.signing)

    def confirmation(self, charge_from_s: float) -> SignedReplicaList:
        """The next list: the same replicas, and farms may charge again from the round that starts then."""
        listed = ReplicaList(self.take_number(), self.kept.replicas.replicas, charge_from_s)
        return sign_list(listed, self._keys.signing)
