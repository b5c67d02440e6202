"""Fixtures for simulations on the real cluster."""

import pytest
from msgspec.structs import replace

from lowmere.lab.cluster import simulation


@pytest.fixture
def patient(monkeypatch):
    """For exact counts of checks or farms. A busy disk can stall a keeper for the usual grace of 2 s."""
    usual = simulation._timings

    def timings(*arguments):
        return replace(usual(*arguments), grace_s=10, patience_s=10, check_window_s=120)

    monkeypatch.setattr(simulation, "_timings", timings)
