"""Makes numba's cache notice a change in anything that was compiled into one of Lowmere's functions.

numba looks only at the function's own file. After an upgrade it would go on running an old copy of a function
or a constant from another file.
"""

import hashlib
from functools import cache
from types import CodeType, FunctionType
from typing import Any


@cache
def key_cache_by_contents() -> None:
    """Adds `digest_of` to the key of each cached function. Call it before the first of them is run."""
    from numba.core.caching import Cache

    plain_key = Cache._index_key

    def index_key(self: Any, signature: Any, codegen: Any) -> Any:
        key, function = plain_key(self, signature, codegen), self._py_func
        return (*key, digest_of(function)) if function.__module__.startswith("lowmere.") else key

    Cache._index_key = index_key
    _label_cached_code()


def _label_cached_code() -> None:
    """Saves each of our functions with its key, and takes one that has another for a miss.

    numba numbers a function's files, and lists a number before it writes the file. So after a crash, or
    beside another process that is compiling, the number may lead to older code or to another signature's.
    """
    from numba.core.caching import IndexDataCacheFile

    plain_save, plain_load = IndexDataCacheFile.save, IndexDataCacheFile.load

    def is_ours(key: tuple[Any, ...]) -> bool:
        return isinstance(key[-1], str)

    def save(self: Any, key: Any, code: Any) -> None:
        plain_save(self, key, (self._source_stamp, key, code) if is_ours(key) else code)

    def load(self: Any, key: Any) -> Any:
        found = plain_load(self, key)
        if not (found and is_ours(key)):
            return found
        return found[2] if found[:2] == (self._source_stamp, key) else None

    IndexDataCacheFile.save, IndexDataCacheFile.load = save, load


@cache
def digest_of(function: FunctionType) -> str:
    """A digest of its code, and of the constants, tuple types and compiled functions that it names."""
    return hashlib.sha256(repr(_contents(function.__code__, function)).encode()).hexdigest()


def _contents(value: Any, within: FunctionType) -> object:
    if isinstance(value, CodeType):
        named = [within.__globals__.get(name) for name in value.co_names]
        return (
            value.co_code,
            value.co_names,
            _contents((*value.co_consts, *named, within.__defaults__), within),
        )
    if isinstance(value, tuple):
        return [_contents(each, within) for each in value]
    if isinstance(value, type):
        return getattr(value, "_fields", None), getattr(value, "_field_defaults", None)
    if (called := getattr(value, "py_func", within)) is not within:
        return digest_of(called)
    if hasattr(value, "tobytes"):
        return value.tobytes()
    return value if isinstance(value, int | float | str | bytes) else None
