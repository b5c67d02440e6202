"""`check-proof` passes no table on replicas' keys alone, which may have been revoked (PRF-3, P7)."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.cli.proof import check_proof
from lowmere.core.protocol.codec import encode_json
from lowmere.core.protocol.proof import countersign, sign_proof
from lowmere.core.protocol.replica_list import Credentials, ListedReplica, ReplicaList, sign_list
from lowmere.core.secagg.mask_keys import public_key
from lowmere.errors import UserError

COOP, *REPLICAS = (bytes([number]) * 32 for number in range(4))
TABLE = b"feeder_id,constraint,start,over_cap\r\nnorth,import,2026-03-01T00:00+00:00,no\r\n"


@pytest.fixture
def refusal(tmp_path):
    def check(listed, signers, countersigner=None, **options):
        members = (ListedReplica(key.hex()[:2], 1, public_key(key), bytes(32), bytes(32)) for key in listed)
        first_list = sign_list(ReplicaList(1, tuple(members)), COOP)
        keys = map(Ed25519PrivateKey.from_private_bytes, signers)
        signed, *others = (sign_proof(TABLE, Credentials(key, public_key(COOP), first_list)) for key in keys)
        for each in others:
            signed.signatures.update(each.signatures)
        signed = countersign(TABLE, signed, countersigner) if countersigner else signed
        (tmp_path / "proof.csv").write_bytes(TABLE)
        (tmp_path / "proof.csv.sig").write_bytes(encode_json(signed))
        try:
            check_proof(tmp_path / "proof.csv", public_key(COOP).hex(), **options)
        except UserError as error:
            return str(error)
        return ""

    return check


def test_the_key_of_a_replica_that_was_once_alone_proves_nothing(refusal):
    first = REPLICAS[:1]
    assert "only one replica signed" in refusal(first, first)
    assert "not the co-op's" in refusal(first, first, countersigner=first[0])
    assert "older replica list 1" in refusal(first, first, replica_list=3)


def test_a_lone_replicas_proof_passes_with_the_coops_signature_or_its_word_on_the_list(refusal):
    assert not refusal(REPLICAS[:1], REPLICAS[:1], countersigner=COOP)
    assert not refusal(REPLICAS[:1], REPLICAS[:1], replica_list=1)


def test_a_majority_of_three_passes_with_the_coops_signature_or_its_word_on_the_list(refusal):
    assert not refusal(REPLICAS, REPLICAS[:2], countersigner=COOP)
    assert not refusal(REPLICAS, REPLICAS[:2], replica_list=1)
    assert "older replica list" in refusal(REPLICAS, REPLICAS[:2], replica_list=2)


def test_two_revoked_keys_of_an_earlier_list_prove_nothing(refusal):
    assert "give that as --replica-list" in refusal(REPLICAS, REPLICAS[:2])
