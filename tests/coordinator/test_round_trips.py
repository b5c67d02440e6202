"""How many of the store's transactions lie between a round's deadline and its signed outcome."""

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.owner.stragglers import BRIEF_S
from lowmere.core.protocol.records import Entry
from lowmere.store.client import Get, Put
from lowmere.store.feeder_log import FeederLog, read_evidence
from tests.coordinator.test_between_rounds import KEYS
from tests.coordinator.test_signal_sender import ONE
from tests.coordinator.test_stored_versions import A, B, C, cluster, in_virtual_time  # noqa: F401


@in_virtual_time
async def test_the_last_updates_the_seal_the_merge_and_the_attempt_are_one_write(cluster):  # noqa: F811
    await cluster.found(A, B, C)
    writes, apply = [], cluster.apply

    def apply_and_note(conditions, then, otherwise):
        puts = [each for each in then if isinstance(each, Put)]
        if logged := [decode(each.value, Entry) for each in puts if each.key.startswith(KEYS.entry(2)[:-6])]:
            writes.append(logged)
        return apply(conditions, then, otherwise)

    cluster.apply = apply_and_note
    await cluster.until(2, 60)

    assert cluster.versions() == {2}
    kinds = [" ".join(type(each).__name__ for each in write) for write in writes]
    assert kinds == ["Opened", "Accepted Sealed Proposed Attempted", "Summed", "Verified"]
    _, loaded = await FeederLog(cluster, "feeder", cluster.owner.fence).load()
    assert [each for each in loaded if each.round == 2] == [each for write in writes for each in write]


@in_virtual_time
async def test_signers_and_the_owner_ask_no_quorum_for_their_reads_of_a_new_outcome(cluster):  # noqa: F811
    await cluster.found(A, B, C)
    reads, apply = [], cluster.apply

    def apply_and_note(conditions, then, otherwise):
        if any(isinstance(each, Get) and each.key == KEYS.digest for each in then):
            reads.append(not conditions and all(each.may_lag for each in then))
        return apply(conditions, then, otherwise)

    cluster.apply = apply_and_note
    await cluster.until(2, 60)
    assert cluster.versions() == {2} and reads == [True] * 4


@in_virtual_time
async def test_the_check_does_not_wait_for_a_connected_farm_whose_ticks_have_stopped(cluster):  # noqa: F811
    await cluster.found(A, B, C)
    await cluster.until(1, 3500)
    cluster.farms[ONE].inbox.put_nowait = lambda message: None  # Its line is cut, which closes nothing.
    await cluster.until(2, 60)
    (evidence,) = await read_evidence(cluster, "feeder", 2)
    assert len(evidence.checked) == 11 and evidence.decided_s - evidence.uploads_due_s < BRIEF_S
