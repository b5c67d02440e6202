"""What was stored in each format opens whole, and allows a farm no more than it was checked for."""

import json
import zlib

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
from lowmere.core.protocol.records import Accepted, Attempted, Entry, FixedLadderEvidence, Head, Proposed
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
from tests.upgrade.old_coop import DATA, FOLDERS, fixed_keys, kept

KEYS = layout.FeederKeys("feeder")

each_format = pytest.mark.parametrize("old", FOLDERS, indirect=True)
format_1 = pytest.mark.parametrize("old", FOLDERS[:1], indirect=True)


class OldData:
    def __init__(self, folder: str) -> None:
        self.folder = folder
        self.store: dict[str, bytes] = msgspec.msgpack.decode(kept(folder, "store.msgpack"))
        self.head = decode(self.store[KEYS.head], Head)

    def under(self, prefix: str) -> dict[str, bytes]:
        return {key: value for key, value in sorted(self.store.items()) if key.startswith(prefix)}


@pytest.fixture
def old(request):
    return OldData(request.param)


def verified(signed) -> Outcome:
    keys = fixed_keys()
    cluster_key = public_key(keys.signing)
    return verify_earlier(signed, cluster_key, verify_list(keys.first_list(["replica-0"]), cluster_key))


@pytest.fixture
def saved(tmp_path, old):
    (tmp_path / "saved").write_bytes(kept(old.folder, "saved"))
    return StateFile(tmp_path).load()


@each_format
def test_versions_keep_their_digests_in_evidence_in_orders_and_when_carried_on(old):
    digests = {version: each.hex() for version, each in digests_in(old.under(layout.VERSIONS)).items()}
    published = [each for each in map(evidence_in, old.under(layout.EVIDENCE).values()) if each.policy]
    assert len(digests) >= 4 and {each.round: policy_sha256(each.policy) for each in published} == digests
    back = decode(old.store[KEYS.orders], Overrides).go_back
    assert (
        policy_sha256(decode(encode(Overrides(go_back=back)), Overrides).go_back.policy)
        == digests[back.version]
    )
    carried = decode(encode(verified(old.head.basis)), Outcome)
    assert policy_sha256(carried.policy) == digests[carried.version]
    assert (
        digests[carried.version] in (DATA / old.folder / "signed.json").read_text()
    )  # or that replica signs no refusal


@format_1
def test_a_policy_cannot_borrow_an_earlier_ones_digest(old):
    policy = verified(old.head.basis).policy
    for forged in replace(policy, parameters=bytes(24)[:-1] + b"1"), replace(policy, allowance=ALL_CLOSED):
        assert policy_sha256(forged) != policy_sha256(policy)


@each_format
def test_the_stored_digest_still_names_the_head_so_its_votes_count(old):
    assert encode(Digest.of(old.head)) == old.store[KEYS.digest]


@each_format
def test_a_farms_disk_keeps_its_version_listing_and_answers(old, saved):
    outcome = verified(saved.outcome)
    validate_outcome(outcome, decode(old.store[layout.SETTINGS], Settings).timetable)
    assert outcome.version == max(digests_in(old.under(layout.VERSIONS)))
    assert (saved.site.site_id, saved.site.share_kw) == ("farm-0", 50)
    assert saved.check_answer[0] >= outcome.version


@format_1
def test_an_earlier_outcome_and_its_bids_allow_no_charging(old, saved):
    stored_limit = msgspec.msgpack.decode(saved.outcome.body[1:])[6]
    assert stored_limit["cleared"] and unpack(stored_limit["allowance"]).max() > 0
    limit = verified(saved.outcome).limit
    assert (unpack(limit.fallback_allowance + limit.headroom) == CLOSED).all()
    assert not (limit.cleared or saved.bids)
    assert limit.share_scale == stored_limit["share_scale"]


@format_1
def test_the_check_remembers_what_farms_hold_and_reserves_for_absent_ones_at_their_connections(old):
    stored = msgspec.msgpack.decode(msgspec.msgpack.decode(old.store[KEYS.head][1:])["merge_state"])
    state = load_state(old.head.merge_state)
    assert len(state.peaks) == 9 and state.daily_fallbacks
    assert (state.peaks, state.daily_fallbacks) == (stored["peaks"], stored["daily_fallbacks"])
    bounds, sold_kw, _ = live_limits(decode(old.store[KEYS.roster], Feeder), old.head.merge_state)
    assert (bounds.bound_kw == bounds.import_kw[:, None]).all() and not sold_kw.any()


@format_1
def test_a_round_under_way_keeps_its_updates_and_attempts_but_not_its_candidates(old):
    stored = old.under(layout.ROOT + "log/").values()
    assert any(b"Proposed" in each[:12] for each in stored)
    entries = [decode(each, Entry) for each in stored]
    assert not [each for each in entries if isinstance(each, Proposed)]
    assert any(isinstance(each, Attempted) for each in entries)
    assert any(isinstance(each, Accepted) and each.contributions for each in entries)


@each_format
def test_the_backup_opens_with_every_round_that_was_listed(old):
    values = unpack_backup(kept(old.folder, "backup")).values
    rounds = {evidence_in(value).round for key, value in values.items() if key.startswith(layout.EVIDENCE)}
    assert rounds >= {each["round"] for each in json.loads(kept(old.folder, "said.json"))["rounds"]}


@each_format
def test_a_round_that_was_stored_but_not_yet_signed_passes_the_signers_inequality(old):
    rounds = [evidence_in(value) for value in old.under(layout.EVIDENCE).values()]
    assert any(each.version for each in rounds)
    for each in rounds:
        assert why_it_fails(each.limit, each.verdict, load_state(b""), bool(each.version)) == ""


@pytest.mark.parametrize("old", FOLDERS[1:], indirect=True)
def test_later_formats_keep_the_checks_state_and_the_limits_as_they_were_stored(old, saved):
    stored, state = msgspec.msgpack.decode(old.head.merge_state), load_state(old.head.merge_state)
    assert len(state.peaks) == 9 and state.peaks == stored["peaks"]
    stored_limit = msgspec.msgpack.decode(saved.outcome.body[1:])[6]
    assert verified(saved.outcome).limit.fallback_allowance == stored_limit["fallback_allowance"]
    assert len(decode(old.store[KEYS.roster], Feeder).sites) == 9
    entries = [decode(each, Entry) for each in old.under(layout.ROOT + "log/").values()]
    assert any(isinstance(each, Accepted) and each.contributions for each in entries)


@pytest.mark.parametrize("old", FOLDERS[1:], indirect=True)
def test_a_rounds_format_goes_by_its_limits_and_not_by_a_farms_name(old):
    for value in old.under(layout.EVIDENCE).values():
        fields = msgspec.msgpack.decode(zlib.decompress(value)[1:]) | {"counted": ["learned_price"]}
        evidence = evidence_in(zlib.compress(b"\x02" + msgspec.msgpack.encode(fields)))
        assert isinstance(evidence, FixedLadderEvidence) == (old.folder == "format-2")
