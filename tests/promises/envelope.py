"""Sealing a call to one validator, and opening its reply."""

import ctypes
import os

from promises.wire import Reader, counted, digest, number

SODIUM = ctypes.CDLL("libsodium.so.23")
SODIUM.sodium_init()
BASE_POINT = number(9, 32)
TAG_BYTES = 16


def multiply(secret: bytes, point: bytes) -> bytes:
    product = ctypes.create_string_buffer(32)
    if SODIUM.crypto_scalarmult(product, secret, point) != 0:
        raise ValueError("a weak key")
    return product.raw


def encrypt(key: bytes, nonce: int, plain: bytes) -> bytes:
    sealed = ctypes.create_string_buffer(len(plain) + TAG_BYTES)
    SODIUM.crypto_aead_chacha20poly1305_ietf_encrypt(
        sealed, None, plain, ctypes.c_ulonglong(len(plain)), None, ctypes.c_ulonglong(0), None,
        number(nonce, 12), key)
    return sealed.raw


def decrypt(key: bytes, nonce: int, sealed: bytes) -> bytes:
    plain = ctypes.create_string_buffer(len(sealed) - TAG_BYTES)
    if SODIUM.crypto_aead_chacha20poly1305_ietf_decrypt(
            plain, None, None, sealed, ctypes.c_ulonglong(len(sealed)), None,
            ctypes.c_ulonglong(0), number(nonce, 12), key) != 0:
        raise ValueError("the reply is not sealed to this call")
    return plain.raw


class Envelope:
    def __init__(self, ledger: bytes, validator_key: bytes, call: bytes) -> None:
        secret = os.urandom(32)
        ephemeral = multiply(secret, BASE_POINT)
        context = digest("pledger.shared", multiply(secret, validator_key)) + ledger + ephemeral
        sealed = encrypt(digest("pledger.call-key", context), 0, call)
        self.body = b"\1" + ephemeral + counted(sealed)
        self.reply_key = digest("pledger.reply-key", context)

    def open_reply(self, body: bytes) -> Reader:
        reader = Reader(body).version()
        return Reader(decrypt(self.reply_key, reader.number(), reader.counted()))
