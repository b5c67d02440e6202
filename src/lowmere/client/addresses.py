"""Where a client asks for its owner: the replicas in its config, and any that it has been told of since."""

import logging
import random
from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode_json, encode_json
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)

MAX_LEARNT = 8  # more than a cluster has replicas; each false one costs a dial, and a pause after it


class _Learnt(Struct, frozen=True):
    replicas: tuple[str, ...]
    is_distrusted: bool = False


class Addresses:
    """Workers' addresses, as host:port. Those that are learnt are kept in `folder`, if there is one."""

    def __init__(self, configured: Sequence[str], folder: Path | None) -> None:
        self._configured, self._path = tuple(configured), folder / "replicas.json" if folder else None
        self.write: Callable[[Path, bytes], None] = write_atomically  # A farm's must not wait for long.
        loaded = self._load()
        self._learnt, self._is_distrusted = loaded.replicas, loaded.is_distrusted

    def all(self) -> list[str]:
        """Every known address, the configured ones first."""
        return list(dict.fromkeys(self._configured + self._learnt))

    def take_over_from(self, folder: Path) -> None:
        """With nothing learnt yet, keep what an earlier release learnt and kept in `folder`."""
        if not self._learnt and (earlier := Addresses((), folder))._learnt:
            self._learnt, self._is_distrusted = earlier._learnt, earlier._is_distrusted
            self._save()

    def distrust(self) -> None:
        """Let the next owner's list replace all that was learnt. Until then, that may be the only way in."""
        self._is_distrusted = True
        self._save()

    def learn(self, replicas: Sequence[Sequence[str]], chance: random.Random, *, adds: bool = False) -> None:
        """Remember one worker of each replica, chosen at random so that farms spread over the workers.

        With `adds`, nothing is forgotten until `distrust`, so a hostile owner can't hide the other replicas.
        """
        known = self.all()
        chosen = [
            next((each for each in workers if each in known), None) or chance.choice(workers)
            for workers in replicas[:MAX_LEARNT]
            if workers
        ]
        # Only news replaces the list, since a cluster that has just started may know of fewer than we do.
        if any(each not in known for each in chosen) or (chosen and self._is_distrusted):
            kept = self._learnt if adds and not self._is_distrusted else ()
            self._learnt, self._is_distrusted = tuple(dict.fromkeys([*kept, *chosen]))[:MAX_LEARNT], False
            self._save()

    def _load(self) -> _Learnt:
        try:
            return decode_json(self._path.read_bytes(), _Learnt) if self._path else _Learnt(())
        except FileNotFoundError:
            return _Learnt(())
        except (OSError, Malformed) as error:
            log.error("ignoring %s, which can be heard again: %s", self._path, error)
            return _Learnt(())

    def _save(self) -> None:
        try:
            if self._path:
                self.write(self._path, encode_json(_Learnt(self._learnt, self._is_distrusted)))
        except OSError as error:
            log.error("can't keep the replicas' addresses: %s", error)
