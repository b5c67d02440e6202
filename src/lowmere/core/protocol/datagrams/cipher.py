"""AES-128-GCM for compiled code: calls into OpenSSL's libcrypto, which Python's `ssl` has already loaded.

Every pointer is passed with the length of the array that it came from.
"""

import contextlib
import ctypes.util
from functools import cache

import numba
import numpy as np
from llvmlite.binding import add_symbol
from numba.types import ExternalFunction, int32, uintp, void
from numpy.typing import NDArray

from lowmere.core.protocol.datagrams.sealing import KEY_BYTES, NONCE_BYTES, TAG_BYTES
from lowmere.errors import UserError

_GET_TAG, _SET_TAG = 0x10, 0x11  # EVP_CTRL_AEAD_GET_TAG and _SET_TAG
_init = ExternalFunction("EVP_CipherInit_ex", int32(uintp, uintp, uintp, uintp, uintp, int32))
_update = ExternalFunction("EVP_CipherUpdate", int32(uintp, uintp, uintp, uintp, int32))
_final = ExternalFunction("EVP_CipherFinal_ex", int32(uintp, uintp, uintp))
_control = ExternalFunction("EVP_CIPHER_CTX_ctrl", int32(uintp, int32, int32, uintp))
_clear_errors = ExternalFunction("ERR_clear_error", void())


@cache
def load_cipher() -> NDArray[np.uintp]:
    """The process's `cipher`: OpenSSL's context, and a word for the lengths that it writes back."""
    library = _libcrypto()
    for function in _init, _update, _final, _control, _clear_errors:
        add_symbol(function.symbol, ctypes.cast(library[function.symbol], ctypes.c_void_p).value)
    library.EVP_CIPHER_CTX_new.restype = library.EVP_aes_128_gcm.restype = ctypes.c_void_p
    context, kind = map(ctypes.c_void_p, (library.EVP_CIPHER_CTX_new(), library.EVP_aes_128_gcm()))
    if not (context and library.EVP_CipherInit_ex(context, kind, None, None, None, 1)):
        raise UserError("a replica needs AES-128-GCM, and this machine's OpenSSL is set up without it")
    return np.array([context.value, 0], np.uintp)


def _libcrypto() -> ctypes.CDLL:
    with contextlib.suppress(OSError):
        return ctypes.CDLL("libcrypto.so.3")
    if name := ctypes.util.find_library("crypto"):  # another version
        return ctypes.CDLL(name)
    raise UserError("a replica needs OpenSSL's libcrypto, and none was found: install the package `openssl`")


@numba.njit(cache=True)
def aes_gcm(cipher, is_sealing, key, nonce, associated, text, tag):  # type: ignore[no-untyped-def]
    """Encrypts `text` in place and fills in `tag`; or decrypts it, and checks that. False if it fails."""
    if len(key) != KEY_BYTES or len(nonce) != NONCE_BYTES or len(tag) != TAG_BYTES:
        return False
    context, written = cipher[0], cipher[1:].ctypes.data
    if (
        _init(context, 0, 0, key.ctypes.data, nonce.ctypes.data, is_sealing) == 1
        and _update(context, 0, written, associated.ctypes.data, len(associated)) == 1
        and _update(context, text.ctypes.data, written, text.ctypes.data, len(text)) == 1
        and (is_sealing or _control(context, _SET_TAG, TAG_BYTES, tag.ctypes.data) == 1)
        and _final(context, text.ctypes.data, written) == 1  # GCM has no text left to write.
        and (not is_sealing or _control(context, _GET_TAG, TAG_BYTES, tag.ctypes.data) == 1)
    ):
        return True
    _clear_errors()  # or `ssl` would take them for errors of its next connection
    return False
