import pytest

from tests.deployment.coop import running_coop


@pytest.fixture
def coop(tmp_path):
    with running_coop(tmp_path) as running:
        yield running
