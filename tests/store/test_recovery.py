from types import SimpleNamespace

from lowmere.store.member.recovery import _await_members


async def test_a_recovery_waits_for_an_etcd_that_lists_no_members_yet():
    answers = [b"null", b"[]", b'[{"id": 7}]']

    async def fetch(url: str) -> bytes:
        return answers.pop(0)

    await _await_members(SimpleNamespace(fetch=fetch), SimpleNamespace(peer_url="", name="a"), {7})
    assert not answers
