"""The keys that a farm keeps for its datagrams."""

import pytest

from lowmere.client.connection import DatagramAccess
from lowmere.client.datagram_keys import FILE_NAME, DatagramKeys
from lowmere.core.protocol.datagrams.sealing import farm_key
from lowmere.core.protocol.replica_list import ListedReplica, ReplicaList, sign_list
from lowmere.core.secagg.mask_keys import public_key
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache

COOP_KEY = bytes(range(32))


def listing(number: int, names: str):
    replicas = tuple(ListedReplica(name, 1, bytes(32), name.encode() * 32, b"") for name in names)
    return sign_list(ReplicaList(number, replicas), COOP_KEY)


def access(name: str) -> DatagramAccess:
    return DatagramAccess(name.encode() * 32, "127.0.0.1", 7404, farm_key(name.encode(), bytes(16)))


@pytest.fixture
def keys(tmp_path) -> DatagramKeys:
    keys = DatagramKeys(ReplicaListCache(public_key(COOP_KEY), None, listing(1, "abc")), b"farm", tmp_path)
    for name in "abc":
        keys.learn(name, access(name))
    return keys


def test_keys_outlast_a_restart_in_a_file_that_only_the_farm_can_read(keys, tmp_path):
    assert DatagramKeys(keys.listed, b"farm", tmp_path).by_address == {name: access(name) for name in "abc"}
    assert (tmp_path / FILE_NAME).stat().st_mode & 0o077 == 0


def test_a_revoked_replicas_key_is_dropped_with_its_listing_and_not_taken_again(keys, tmp_path):
    keys.listed.offer(listing(2, "abd"))
    keys.learn("c", access("c"))
    assert set(keys.by_address) == set(DatagramKeys(keys.listed, b"farm", tmp_path).by_address) == {"a", "b"}


def test_a_replica_that_offers_no_key_any_more_is_sent_no_datagrams(keys):
    keys.learn("a", None)
    assert set(keys.by_address) == {"b", "c"}


def test_the_keys_of_a_farms_earlier_keys_and_a_damaged_file_are_passed_over(keys, tmp_path):
    assert not DatagramKeys(keys.listed, b"rotated", tmp_path).by_address
    (tmp_path / FILE_NAME).write_bytes(b"\x01\xc1")
    assert not DatagramKeys(keys.listed, b"farm", tmp_path).by_address
