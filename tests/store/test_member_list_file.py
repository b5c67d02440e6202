import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.member_list import UNKNOWN, MemberList, read_member_list, save_member_list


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


def test_no_flipped_bit_gives_another_list_of_the_same_standing(tmp_path):
    peers = (Peer("a", "https://a:1", "https://a:2", "https://a:3"),)
    config = MemberConfig(
        "a", "test", "", peers, TlsFiles("", "", ""), "", member_list_file=str(tmp_path / "list")
    )
    save_member_list(config, saved := MemberList(3, peers))
    data = (tmp_path / "list").read_bytes()
    for place in range(data.index(b"number"), len(data)):
        (tmp_path / "list").write_bytes(data[:place] + bytes([data[place] ^ 1]) + data[place + 1 :])
        assert read_member_list(config) in (saved, MemberList(UNKNOWN, peers))
