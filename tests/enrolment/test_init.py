import os
import subprocess
import sys

import pytest

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.settings import Timings
from lowmere.provision.folders import Server
from lowmere.provision.replicas import CoopFolder
from lowmere.replica.config import read_replica_config
from lowmere.store.catalogue import Bootstrap

HEADER = "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw\n"
GOOD = "a,f,60,10,5,0.9,0,80\n"
THREE = [f"--replica={name}={name}.example.org" for name in "abc"]
WITHOUT_PYARROW = "import sys; sys.modules['pyarrow'] = None; from lowmere.cli.main import main; main()"


def init(folder, rows, *options):
    (folder / "feeders.csv").write_text("feeder_id,cap_kw\nf,100\nempty,5\n")
    (folder / "sites.csv").write_text(HEADER + rows)
    command = [sys.executable, "-c", WITHOUT_PYARROW, "init", "coop", *options]
    return subprocess.run(command, cwd=folder, capture_output=True, text=True)


def test_it_writes_a_coop_once(tmp_path):
    assert init(tmp_path, GOOD, *THREE).returncode == 0
    assert read_replica_config(tmp_path / "coop/replicas/b/replica.toml").host == "b.example.org"
    founding = decode((tmp_path / "coop/replicas/b/founding").read_bytes(), Bootstrap)
    assert [len(feeder.sites) for feeder in founding.feeders] == [1, 0]
    (site,) = founding.feeders[0].sites
    assert (site.import_kw, site.export_kw, site.backup_kwh) == (80, 80, 0)
    assert founding.settings.epoch_s % 3600 == 0 and founding.settings.timings == Timings()
    key = (tmp_path / "coop/keys/enrolment.key").read_bytes()
    assert "not empty" in init(tmp_path, GOOD, *THREE).stderr
    assert (tmp_path / "coop/keys/enrolment.key").read_bytes() == key


def test_it_reads_every_file_of_sites_and_refuses_a_second_file_of_feeders(tmp_path):
    (tmp_path / "more.csv").write_text(HEADER + "b,f,30,10,5,0.9,0,80\n")
    both = "--sites", "sites.csv", "--sites=more.csv"
    refused = init(tmp_path, GOOD, *THREE, *both, "--feeders", "feeders.csv", "--feeders=more.csv")
    assert (
        refused.returncode == 2 and "takes one file, but was given feeders.csv and more.csv" in refused.stderr
    )
    assert "more.csv, row 2" in init(tmp_path, GOOD.replace("a,f", "b,f"), *THREE, *both).stderr
    assert "for 2 farm(s)" in init(tmp_path, GOOD, *THREE, *both).stdout


def test_it_warns_of_a_feeder_that_is_too_small_to_publish(tmp_path):
    said = init(tmp_path, "".join(f"farm-{n},f,10,10,5,0.9,0,80\n" for n in range(8)), *THREE).stdout
    assert "feeder empty has 0 farm(s), and publishes nothing until 8" in said
    assert "feeder f " not in said


def test_it_says_what_the_reserves_take_unless_a_feeder_has_two_meters(tmp_path):
    (tmp_path / "feeders.csv").write_text("feeder_id,cap_kw,metered,losses\nf,100,0,0.25\ng,100,1,\n")
    (tmp_path / "sites.csv").write_text(HEADER + GOOD + GOOD.replace("a,f", "b,g"))
    command = [sys.executable, "-c", WITHOUT_PYARROW, "init", "coop", *THREE]
    said = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True).stdout
    (line,) = (each for each in said.splitlines() if "reserves take" in each)
    assert (
        line.startswith("Feeder f ")
        and "losses 20 kW" in line
        and "meters would free it, and would pay" in line
    )


def test_the_operators_token_is_on_disk_before_its_old_copy_is_replaced(tmp_path, monkeypatch):
    assert init(tmp_path, GOOD, *THREE).returncode == 0
    config, synced = tmp_path / "coop/operator.toml", {}
    old = config.read_text()
    monkeypatch.setattr(
        os, "fsync", lambda file: synced.setdefault(os.fstat(file).st_ino, config.read_text())
    )
    CoopFolder(config).point_at(Server.parse("d=d.example.org", 1))
    assert "d.example.org" in config.read_text() and config.stat().st_mode & 0o077 == 0
    assert synced.get(config.stat().st_ino) == old


@pytest.mark.parametrize(
    ("rows", "options", "reason"),
    [
        (GOOD + "b,f,41,10,5,0.9,0,80\n", THREE, "sites.csv, row 3, column share_kw"),
        (GOOD + "b" * 65 + ",f,1,10,5,0.9,0,80\n", THREE, "sites.csv, row 3, column site_id"),
        (GOOD + "b,f,1,10,5,0.9,0,\n", THREE, "sites.csv, row 3, column import_kw: found ''"),
        (GOOD + "b,f,1,10,5,0.9,0,0\n", THREE, "sites.csv, row 3, column import_kw: found '0'"),
        (GOOD, THREE[:2], "1, 3 or 5"),
        (GOOD, ["--replica=../a=b"], "must look like"),
        (GOOD, ["--replica=a=h:1000", "--replica=b=h:1004", "--replica=c=h:2000"], "a and b overlap"),
        (GOOD, [*THREE, "--round-s=10", "--upload-window-s=9"], "a round must be longer"),
        (GOOD, [*THREE, "--grace-s=0"], "grace_s"),
        (GOOD, [*THREE, "--rule=none"], "no merge rule"),
    ],
)
def test_bad_input_is_named_and_nothing_is_written(tmp_path, rows, options, reason):
    done = init(tmp_path, rows, *options)
    assert done.returncode == 2 and reason in done.stderr and len(done.stderr.splitlines()) == 1
    assert {path.name for path in tmp_path.iterdir()} == {"feeders.csv", "sites.csv"}
