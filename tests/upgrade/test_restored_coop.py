"""A backup and a farm's disk of each stored format, under today's programs."""

import contextlib
import json
import re

import msgspec
import pytest

from lowmere.alarms import Alarm, only_alarms, only_notices
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.outcome import policy_sha256
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.store import layout
from lowmere.store.backup import pack, unpack
from lowmere.store.credentials import new_operator
from tests.deployment.coop import SITES, Coop, eventually
from tests.deployment.farms import running_farms
from tests.upgrade.old_coop import FOLDERS, differences, fixed_keys, kept

pytestmark = [pytest.mark.cluster, pytest.mark.parametrize("folder", FOLDERS)]


def by_todays_severity(told):
    """A round's warnings, as alarms or as notices by what their kinds are now. None may be lost."""
    if "notices" not in told:
        return told
    warnings = msgspec.convert(told["alarms"] + told["notices"], list[Alarm])
    sorted_anew = {"alarms": only_alarms(warnings), "notices": only_notices(warnings)}
    return told | json.loads(msgspec.json.encode(sorted_anew))


def figures(text):
    """Each line of `why` that has a label and figures."""
    return {(label, *cells.split()) for label, cells in re.findall(r"([A-Z].*?)((?: +-?\d+\.\d+\b)+)", text)}


@pytest.fixture
def coop(tmp_path, monkeypatch, folder):
    """The old co-op's replica with an empty disk, and its backup with a login whose token is known."""
    backup = unpack(kept(folder, "backup"))
    monkeypatch.setattr(CoopKeys, "create", fixed_keys)
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))  # Every old co-op has the same name for its copy.
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack)
        coop.settings = backup.settings
        operator, coop.token = new_operator("engineer", "operator")
        backup.values[layout.OPERATORS] = encode((operator,))
        coop.operator.unlink()
        write_operator(coop.operator, [coop.servers[0].api_url], coop.token, str(coop.trusted))
        (tmp_path / "backup").write_bytes(pack(backup))
        coop.replicas[0].wipe()
        coop.start_all()
        eventually(
            lambda: coop.run("restore", "backup", "--yes", "--replica", coop.configs[0]).returncode == 0
        )
        coop.await_quorum()
        yield coop


def test_old_rounds_are_told_as_they_were_and_an_old_version_can_be_gone_back_to(coop, folder):
    told = json.loads(kept(folder, "said.json"), object_hook=by_todays_severity)
    listed = {each["round"]: each for each in coop.ask("rounds", "feeder", "--last", 100)}
    assert differences(told["rounds"], [listed.get(each["round"]) for each in told["rounds"]]) == []
    for number, said in told["why"].items():
        status, body = coop.request("GET", f"/api/v1/feeders/feeder/rounds/{number}", coop.token)
        assert (status, differences(said, json.loads(body))) == (200, [])
    published = [each for each in told["rounds"] if each["outcome"] == "published"]
    newest, oldest = published[0], published[-1]
    for number in newest["round"], told["rounds"][-1]["round"]:
        assert figures(told["why_text"][str(number)]) <= figures(coop.run("why", "feeder", number).stdout)

    coop.ask("pause")  # which holds the stored order to go back
    (coop.write_farm(SITES[0]).with_name("data") / "saved").write_bytes(kept(folder, "saved"))
    with running_farms(coop) as farms:
        trust = farms[0].machine.trust
        assert trust.version == newest["version"]
        assert policy_sha256(trust.policy) == newest["policy_sha256"]

        def carries_the_old_version_on():
            feeder = coop.status()[1]["feeders"][0]
            is_new = "paused" in feeder["last"]["reason"] and feeder["last"]["checked"] == len(farms)
            return is_new and feeder["last"]["is_signed"] and feeder["version"] == newest["version"]

        eventually(carries_the_old_version_on)

        coop.ask("resume")
        eventually(lambda: trust.version > newest["version"])
    back = next(
        each for each in reversed(coop.ask("rounds", "feeder")) if each["version"] > newest["version"]
    )
    assert back["reason"].startswith(f"back to version {oldest['version']}")
    assert back["parameters"] == oldest["parameters"] | {"pace": oldest["parameters"]["stored_value"]}
