"""Reads that another voter must confirm, on a model of members that each have a history of their own."""

import asyncio

import pytest

from lowmere.store.replies import Header, Member, Members, Pair, Range, Response, StoreUnavailable, TxnReply
from lowmere.store.witness import CopiesDiffer, Witnesses

READ = {"compare": [], "success": [{"request_range": {"key": b"k"}}], "failure": []}
LAGGING = READ | {"success": [{"request_range": {"key": b"k", "serializable": True}}]}


class Copies:
    """A copy is the keys that were written, one at each revision. `""` is the one that is read."""

    def __init__(self, mine: str, **others: str | None) -> None:
        self.writes, self.written_meanwhile, self.hung = {"": mine} | others, "", ""

    async def call(self, path, request, kind, deadline_s, url):
        if kind is Members:
            return Members(Header(), [Member(id, [each]) for id, each in enumerate(self.writes)])
        if url and url == self.hung:
            await asyncio.Future()
        if (writes := self.writes[url]) is None:
            raise StoreUnavailable("it is down")
        self.writes = {name: each and each + self.written_meanwhile for name, each in self.writes.items()}
        if (revision := request["success"][0]["request_range"].get("revision") or len(writes)) > len(writes):
            raise StoreUnavailable("a future revision")
        found = Range([Pair(b"k", writes[:revision].rindex("k") + 1)], 1)
        return TxnReply(Header(len(writes)), True, [Response(found)])

    async def last_written(self, deadline_s: float = 0.0) -> int:
        reply = await Witnesses(self.call).read(READ, deadline_s)
        return reply.responses[0].response_range.kvs[0].mod_revision


@pytest.mark.parametrize("meanwhile", ["", "x"])
async def test_a_member_that_missed_a_write_refuses_and_the_others_answer(meanwhile):
    damaged, sound = Copies("kx", b="kxk", c="kxk"), Copies("kxk", b="kx", c="kxk")
    damaged.written_meanwhile = sound.written_meanwhile = meanwhile
    assert await sound.last_written() == 3
    with pytest.raises(CopiesDiffer):
        await damaged.last_written()


@pytest.mark.parametrize(("mine", "theirs"), [("kx", "kxk"), ("kxk", "kx")])
async def test_neither_of_two_that_differ_answers(mine, theirs):
    with pytest.raises(StoreUnavailable):
        await Copies(mine, b=theirs, c=None).last_written()


@pytest.mark.parametrize(
    ("theirs", "quorums"), [("kxk", 0), ("kxkk", 0), ("kx", 1)], ids=["level", "ahead", "behind"]
)
async def test_a_read_that_may_lag_asks_a_quorum_only_if_its_witness_is_behind(theirs, quorums):
    copies, asked = Copies("kxk", b=theirs), []

    async def call(path, request, kind, deadline_s, url):
        if kind is TxnReply and not request["success"][0]["request_range"]["serializable"]:
            asked.append(url)
            copies.writes[url] = "kxk"
        return await copies.call(path, request, kind, deadline_s, url)

    assert (await Witnesses(call).read(LAGGING, 0)).header.revision == 3 and asked == ["b"] * quorums


async def test_a_member_that_missed_a_write_refuses_a_read_that_may_lag():
    with pytest.raises(CopiesDiffer):
        await Witnesses(Copies("kk", b="kxk", c="kxk").call).read(LAGGING, 0)


async def test_a_key_that_is_written_between_any_two_reads_is_still_confirmed():
    copies = Copies("k", b="k")
    copies.written_meanwhile = "k"
    assert await copies.last_written() > 1


async def test_a_witness_that_hangs_holds_nothing_up_and_a_lone_member_needs_none():
    copies = Copies("k", b="k", c="k")
    copies.hung = "b"
    assert await copies.last_written() == await Copies("k").last_written() == 1


async def test_only_the_last_witness_is_asked_until_it_lets_a_read_down(monkeypatch):
    monkeypatch.setattr("lowmere.store.witness.USUAL_S", 600)
    copies, asked = Copies("k", b="k", c=None), []

    async def call(path, request, kind, deadline_s, url):
        asked.append(url)
        return await copies.call(path, request, kind, deadline_s, url)

    witnesses = Witnesses(call)
    for usual, others in ("b", {"c": "k"}), ("c", {"b": "k"}):
        await witnesses.read(READ, 0)
        copies.writes.update(others)
        asked.clear()
        await witnesses.read(READ, 0)
        assert asked == ["", usual]
        copies.writes[usual] = None


@pytest.mark.parametrize("fault", ["hangs", "is damaged", "is removed"])
async def test_a_read_is_confirmed_though_the_last_witness_fails(fault):
    copies = Copies("kx", b="kx")
    await (witnesses := Witnesses(copies.call)).read(READ, 0)
    copies.hung = "b" * (fault == "hangs")
    copies.writes = {"": "kxk", "b": None if fault == "is removed" else "kx", "c": "kxk"}
    assert (await witnesses.read(READ, 0)).header.revision == 3


async def test_a_member_that_misses_a_write_refuses_though_it_has_been_confirmed_before():
    copies = Copies("kx", b="kx", c="kx")
    await (witnesses := Witnesses(copies.call)).read(READ, 0)
    copies.writes.update(b="kxk", c="kxk")
    with pytest.raises(CopiesDiffer):
        await witnesses.read(READ, 0)


async def test_a_witness_that_has_yet_to_answer_clients_is_waited_for():
    copies = Copies("k", b=None)
    asyncio.get_running_loop().call_later(0.01, lambda: copies.writes.update(b="k"))
    assert await copies.last_written(deadline_s=600) == 1


async def test_a_witness_that_failed_is_asked_again_while_another_hangs():
    copies, asked = Copies("k", b="k", c=None), []
    copies.hung = "b"

    async def call(path, request, kind, deadline_s, url):
        asked.append(url)
        if asked.count("c") == 3:
            copies.writes["c"] = "k"
        return await copies.call(path, request, kind, deadline_s, url)

    assert (await asyncio.wait_for(Witnesses(call).read(READ, 600), 20)).succeeded
    assert asked.count("b") == 1
