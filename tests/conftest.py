"""Plugins for the whole suite."""

import pytest

pytest_plugins = ["tests.scheduling", "tests.seeding", "tests.timers", "tests.time_of_day"]


@pytest.fixture(scope="session", autouse=True)
def own_state_folder(tmp_path_factory):
    """Lone replicas keep their outside copies there, and seeded keys give every run the same clusters."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield
