import random
from pathlib import Path

from lowmere.farm.link.addresses import Addresses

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
