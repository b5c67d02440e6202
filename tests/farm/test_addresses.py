import random
from pathlib import Path

from lowmere.client.addresses import MAX_LEARNT, Addresses

CHANCE = random.Random(0)


def test_a_farm_keeps_new_addresses_and_forgets_those_that_were_left(tmp_path: Path) -> None:
    addresses = Addresses(["a:2"], tmp_path)
    addresses.learn([["a:1", "a:2"]], CHANCE)
    assert not list(tmp_path.iterdir())
    addresses.learn([["a:1", "a:2"], ["b:1"], ["c:1"]], CHANCE)
    addresses.learn([], CHANCE)  # as from an older replica
    assert Addresses(["a:2"], tmp_path).all() == ["a:2", "b:1", "c:1"]
    addresses.learn([["a:1", "a:2"], ["moved:1"], ["c:1"]], CHANCE)
    assert Addresses(["a:2"], tmp_path).all() == ["a:2", "moved:1", "c:1"]


def test_a_damaged_or_unwritable_file_costs_only_what_was_learnt(tmp_path: Path) -> None:
    (tmp_path / "replicas.json").write_text("{")
    assert Addresses(["a:1"], tmp_path).all() == ["a:1"]
    addresses = Addresses(["a:1"], tmp_path / "missing")
    addresses.learn([["b:1"]], CHANCE)
    assert addresses.all() == ["a:1", "b:1"]


def test_an_owner_can_neither_hide_the_other_replicas_nor_bury_them(tmp_path: Path) -> None:
    addresses = Addresses(["a:1"], tmp_path)
    addresses.learn([["a:1"], ["b:1"], ["c:1"]], CHANCE, adds=True)
    addresses.learn([[f"false:{port}"] for port in range(1000)], CHANCE, adds=True)
    kept = Addresses(["a:1"], tmp_path).all()
    assert kept[:3] == ["a:1", "b:1", "c:1"] and len(kept) == MAX_LEARNT
    addresses.distrust()
    addresses.learn([["b:1"], ["c:1"]], CHANCE, adds=True)
    assert addresses.all() == ["a:1", "b:1", "c:1"]
