"""What release 0.4.1 stored opens whole, and allows a farm no more than it was checked for."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.envelope import ALL_CLOSED
from lowmere.core.limits.recheck import why_it_fails
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.scales import CLOSED
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.outcome import Outcome, policy_sha256, verify_earlier
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Accepted, Attempted, Entry, Head, Proposed
from lowmere.core.protocol.replica_list import verify_list
from lowmere.core.protocol.settings import Settings
from lowmere.core.protocol.signer import Digest
from lowmere.core.protocol.validation import validate_outcome
from lowmere.core.secagg.mask_keys import public_key
from lowmere.farm.state_file import StateFile
from lowmere.store import layout
from lowmere.store.backup import unpack as unpack_backup
from lowmere.store.feeder_log import evidence_in
from lowmere.store.versions import digests_in
from tests.upgrade.old_coop import DATA, fixed_keys, kept

STORE: dict[str, bytes] = msgspec.msgpack.decode(kept("store.msgpack"))
KEYS = layout.FeederKeys("feeder")
HEAD = decode(STORE[KEYS.head], Head)


def under(prefix: str) -> dict[str, bytes]:
    return {key: value for key, value in sorted(STORE.items()) if key.startswith(prefix)}


def verified(signed) -> Outcome:
    keys = fixed_keys()
    cluster_key = public_key(keys.signing)
    return verify_earlier(signed, cluster_key, verify_list(keys.first_list(["replica-0"]), cluster_key))


@pytest.fixture
def saved(tmp_path):
    (tmp_path / "saved").write_bytes(kept("saved"))
    return StateFile(tmp_path).load()


def test_versions_keep_their_digests_in_evidence_in_orders_and_when_carried_on():
    digests = {version: each.hex() for version, each in digests_in(under(layout.VERSIONS)).items()}
    published = [each for each in map(evidence_in, under(layout.EVIDENCE).values()) if each.policy]
    assert len(digests) >= 4 and {each.round: policy_sha256(each.policy) for each in published} == digests
    back = decode(STORE[KEYS.orders], Overrides).go_back
    assert (
        policy_sha256(decode(encode(Overrides(go_back=back)), Overrides).go_back.policy)
        == digests[back.version]
    )
    carried = decode(encode(verified(HEAD.basis)), Outcome)
    assert policy_sha256(carried.policy) == digests[carried.version]
    assert digests[carried.version] in (DATA / "signed.json").read_text()  # or that replica signs no refusal


def test_a_policy_cannot_borrow_an_earlier_ones_digest():
    policy = verified(HEAD.basis).policy
    for forged in replace(policy, parameters=bytes(24)[:-1] + b"1"), replace(policy, allowance=ALL_CLOSED):
        assert policy_sha256(forged) != policy_sha256(policy)


def test_the_stored_digest_still_names_the_head_so_its_votes_count():
    assert encode(Digest.of(HEAD)) == STORE[KEYS.digest]


def test_a_farms_disk_keeps_its_version_listing_and_answers(saved):
    outcome = verified(saved.outcome)
    validate_outcome(outcome, decode(STORE[layout.SETTINGS], Settings).timetable)
    assert outcome.version == max(digests_in(under(layout.VERSIONS)))
    assert (saved.site.site_id, saved.site.share_kw) == ("farm-0", 50)
    assert saved.check_answer[0] >= outcome.version


def test_an_earlier_outcome_and_its_bids_allow_no_charging(saved):
    stored_limit = msgspec.msgpack.decode(saved.outcome.body[1:])[6]
    assert stored_limit["cleared"] and unpack(stored_limit["allowance"]).max() > 0
    limit = verified(saved.outcome).limit
    assert (unpack(limit.fallback_allowance + limit.headroom) == CLOSED).all()
    assert not (limit.cleared or saved.bids)
    assert limit.share_scale == stored_limit["share_scale"]


def test_the_check_remembers_what_farms_hold_and_reserves_for_absent_ones_at_their_connections():
    stored = msgspec.msgpack.decode(msgspec.msgpack.decode(STORE[KEYS.head][1:])["merge_state"])
    state = load_state(HEAD.merge_state)
    assert len(state.peaks) == 9 and state.daily_fallbacks
    assert (state.peaks, state.daily_fallbacks) == (stored["peaks"], stored["daily_fallbacks"])
    bounds, sold_kw, _ = live_limits(decode(STORE[KEYS.roster], Feeder), HEAD.merge_state)
    assert (bounds.bound_kw == bounds.import_kw[:, None]).all() and not sold_kw.any()


def test_a_round_under_way_keeps_its_updates_and_attempts_but_not_its_candidates():
    stored = under(layout.ROOT + "log/").values()
    assert any(b"Proposed" in each[:12] for each in stored)
    entries = [decode(each, Entry) for each in stored]
    assert not [each for each in entries if isinstance(each, Proposed)]
    assert any(isinstance(each, Attempted) for each in entries)
    assert any(isinstance(each, Accepted) and each.contributions for each in entries)


def test_the_backup_opens_with_every_round_that_was_listed():
    values = unpack_backup(kept("backup")).values
    rounds = {evidence_in(value).round for key, value in values.items() if key.startswith(layout.EVIDENCE)}
    assert rounds >= {each["round"] for each in json.loads(kept("said.json"))["rounds"]}


def test_a_round_that_was_stored_but_not_yet_signed_passes_the_signers_inequality():
    rounds = [evidence_in(value) for value in under(layout.EVIDENCE).values()]
    assert any(each.version for each in rounds)
    for each in rounds:
        assert why_it_fails(each.limit, each.verdict, load_state(b""), bool(each.version)) == ""
