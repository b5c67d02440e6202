"""Faults of the shipped manifests. They are only read: no container or pod is run."""

import re
from pathlib import Path

import pytest

from tests.open_bugs import still_open

ROOT = Path(__file__).parents[2]


@still_open("the default seccomp profile allows pidfd_getfd only with CAP_SYS_PTRACE, which they drop")
@pytest.mark.parametrize("manifest", ["container/compose.yaml", "kubernetes/replica/statefulset.yaml"])
def test_a_replicas_container_allows_the_call_that_limits_floods_of_etcds_ports(manifest):
    assert re.search(r"SYS_PTRACE|seccomp[=:]|localhostProfile", (ROOT / "deploy" / manifest).read_text())


def test_a_service_with_one_port_for_tcp_and_udp_is_applied_on_the_server():
    services = (ROOT / "deploy/kubernetes/replica/services.yaml").read_text().split("---")
    ports = [re.findall(r"port: (\d+)", service) for service in services]
    (command,) = re.findall(r"kubectl apply.*", (ROOT / "docs/how-to/containers.md").read_text())
    assert "--server-side" in command or all(len(set(each)) == len(each) for each in ports)
