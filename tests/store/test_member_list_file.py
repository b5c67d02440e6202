import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.member_list import MemberList, read_member_list, save_member_list


def test_a_command_and_a_running_replica_can_save_the_list_at_once(tmp_path: Path, monkeypatch) -> None:
    peers = (Peer("a", *["https://a:1"] * 3),)
    file = str(tmp_path / "member-list.json")
    config = MemberConfig("a", "test", "", peers, TlsFiles("", "", ""), "", member_list_file=file)
    both_writing, member_list = threading.Barrier(2), MemberList(1, peers)

    def meet(_: int) -> None:
        """Holds each writer in mid-write for the other, if that can get there."""
        with contextlib.suppress(threading.BrokenBarrierError):
            both_writing.wait(timeout=0.5)

    monkeypatch.setattr(os, "fsync", meet)
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(save_member_list, [config] * 2, [member_list] * 2))
    assert read_member_list(config) == member_list
