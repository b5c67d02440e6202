"""Giving freed memory back to the system."""

import ctypes
import gc


def release_freed_memory() -> None:
    """Call it after work that held far more than the process usually does. glibc would keep it for good."""
    gc.collect()
    if trim := getattr(ctypes.CDLL(None), "malloc_trim", None):
        trim(0)
