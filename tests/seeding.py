"""A pytest plugin that seeds the randomness of a test's own process, so that no test passes or fails by luck.

Each module, fixture and test gets its own stream, from its name, for `os.urandom`, `secrets` and `random`.
So keys, masks and noise are the same in every run, whatever ran before. `--draw N` gives other streams.
Processes that a test starts have the system's randomness, and hash seeds of their own.
"""

import os
import random

import hypothesis
import pytest

_SYSTEM_URANDOM = os.urandom
_stream = random.Random()
_seeded_pid = os.getpid()
_draw = 0


def drawn(seed: int) -> int:
    """A seed for NumPy's noise or a study's, which differs with `--draw`."""
    return seed + 1000 * _draw


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--draw", type=int, default=0, help="seeds keys, noise and Hypothesis's examples")


def pytest_configure(config: pytest.Config) -> None:
    global _draw
    _draw = config.option.draw
    os.urandom = random._urandom = _urandom
    if hasattr(config, "workerinput"):
        os.environ.pop("PYTHONHASHSEED", None)
    elif config.getoption("numprocesses", None):
        os.environ["PYTHONHASHSEED"] = str(config.option.draw)
    hypothesis.settings.register_profile(
        "repeatable",
        derandomize=not config.option.draw,
        database=None,
        deadline=None,
        suppress_health_check=[hypothesis.HealthCheck.too_slow],
    )
    hypothesis.settings.load_profile("repeatable")


def pytest_collectstart(collector: pytest.Collector) -> None:
    _seed(collector.config, "import", collector.nodeid)


@pytest.hookimpl(tryfirst=True)
def pytest_fixture_setup(fixturedef: pytest.FixtureDef, request: pytest.FixtureRequest) -> None:
    _seed(request.config, fixturedef.argname, request.node.nodeid)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_call(item: pytest.Item) -> None:
    _seed(item.config, "call", item.nodeid)


def _seed(config: pytest.Config, stage: str, node_id: str) -> None:
    names = stage, node_id.partition("@tests/")[0]  # xdist may have added its group.
    _stream.seed(f"urandom {config.option.draw} {names}")
    random.seed(f"random {config.option.draw} {names}")


def _urandom(count: int) -> bytes:
    """Forked children would all repeat their parent's stream, so they get the system's."""
    return _stream.randbytes(count) if os.getpid() == _seeded_pid else _SYSTEM_URANDOM(count)
