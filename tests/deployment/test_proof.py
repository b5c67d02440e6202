"""The month's proof, from real replicas to someone who has only the files and the public key."""

import asyncio
import json

import pytest

from lowmere.replica.config import read_replica_config
from lowmere.store.client import Client
from lowmere.store.draws import RecordedDraw, add_draws
from tests.deployment.coop import eventually, running_coop

pytestmark = pytest.mark.cluster
NOON = 1_773_144_000 // 900  # 10 March 2026


async def record_an_excess(path):
    member = read_replica_config(path).member
    client = Client(member.local_client_url, member.tls.client(), 10.0, member.replica_list_cache())
    await add_draws(
        client, "feeder", {(NOON, "import"): RecordedDraw(True, 900, 612_000, 600_000, 0, 0, True)}, ()
    )
    await client.close()


def test_a_proof_needs_a_majority_and_shows_any_edit(tmp_path):
    table, signatures = tmp_path / "feeder-2026-03.csv", tmp_path / "feeder-2026-03.csv.sig"
    with running_coop(tmp_path, 3) as coop:
        assert "`cluster_key` is missing" in coop.run("proof", "feeder", "2026-03").stderr
        key = read_replica_config(coop.configs[0]).cluster_key
        coop.operator.write_text(f'{coop.operator.read_text()}cluster_key = "{key}"\n')
        asyncio.run(record_an_excess(coop.configs[0]))
        coop.replicas[0].kill()
        eventually(lambda: coop.run("proof", "feeder", "2026-03").returncode == 0)
        assert coop.ask("proof", "feeder", "2026-03")["key"] == key
        assert "bad month" in coop.run("proof", "feeder", "March").stderr
        coop.stop_all()

        def check(key=key):
            return coop.run("check-proof", table, "--key", key, "--replica-list", 1)

        assert (
            "1 over it" in check().stdout and "2026-03-10T12:00+00:00  import: 612.000 kW" in check().stdout
        )
        assert "not signed by this cluster's key" in check("ab" * 32).stderr
        sound = table.read_bytes()
        table.write_bytes(sound.replace(b"612.000", b"599.000"))
        assert "0 of 3 replicas signed" in check().stderr
        table.write_bytes(sound)
        signed = json.loads(signatures.read_text())
        signed["signatures"].popitem()
        signatures.write_text(json.dumps(signed))
        assert (refused := check()).returncode and "1 of 3 replicas signed" in refused.stderr
