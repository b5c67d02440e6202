"""The mark for a test that shows one of the known issues at the end of the README."""

import pytest


def still_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=f"a known issue: {reason}")
