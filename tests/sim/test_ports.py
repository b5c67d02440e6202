import pytest

from lowmere.lab.cluster.ports import BLOCK, blocks_below


@pytest.mark.parametrize("ephemeral", [16384, 32768])
def test_no_outgoing_connection_can_take_the_port_of_a_replica_that_is_down(ephemeral):
    assert max(blocks_below(ephemeral)) + BLOCK <= ephemeral


def test_there_are_ports_even_if_all_are_ephemeral():
    assert len(blocks_below(1024)) > 5
