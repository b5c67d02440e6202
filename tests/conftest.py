"""Plugins for the whole suite."""

import pytest

pytest_plugins = ["tests.scheduling", "tests.seeding", "tests.timers", "tests.time_of_day"]


@pytest.fixture(scope="session", autouse=True)
def own_state_folder(tmp_path_factory):
    """Lone replicas keep their outside copies there, and seeded keys give every run the same clusters."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(scope="session", autouse=True)
def a_busy_disk_is_waited_for():
    """A farm in a test's own process may be booted again at once, before a write that it left behind."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lowmere.farm.impatient_writer.BRIEF_S", 30.0)
        yield
