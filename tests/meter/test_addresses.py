"""An address that can never be dialled is refused when the config is read."""

import msgspec
import pytest

from lowmere.devices.config import Host
from lowmere.meter.config import read_meter_config
from lowmere.runtime.config import BadConfig


def test_a_host_name_that_can_not_be_looked_up():
    assert msgspec.convert("xn--gard-qoa.lan", Host)
    with pytest.raises(msgspec.ValidationError):
        msgspec.convert("å" * 63, Host)  # Its encoded form is too long.


@pytest.mark.parametrize("port", [0, 99999])
def test_a_replicas_port_that_does_not_exist(tmp_path, port):
    text = f'feeder_id = "f"\nmeter_id = "m"\ncap_kw = 1\ncluster_key = "{"00" * 32}"\n'
    (path := tmp_path / "meter.toml").write_text(f'{text}replicas = ["host:{port}"]\n')
    with pytest.raises(BadConfig, match="`replicas`"):
        read_meter_config(path)
