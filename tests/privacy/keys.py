"""Every secret that follows from a seed, and the envelopes that a validator's key opens."""

import ctypes
from pathlib import Path

from promises.envelope import BASE_POINT, decrypt, multiply
from promises.wire import Reader, counted, digest, number

SQLCIPHER = ctypes.CDLL("libsqlcipher.so.0")


def member_keys(exported_seed: str) -> dict[str, bytes]:
    seed = bytes.fromhex(exported_seed.removeprefix("pledger-seed-01")[:64])
    spending = digest("spending key", seed)
    keys = {"seed": seed, "spending key": spending, "authority": digest("authority", spending),
            "store key": digest("pledger.wallet.store", seed)}
    for purpose in ("nullifier", "own", "exchange", "governor", "opener"):
        keys[f"{purpose} key"] = digest("derived key", counted(purpose.encode()), spending)
    return keys | {"own tag key": digest("tag key", keys["own key"])[:16]}


def pair_keys(exchange_keys: list[bytes], sender: int, receiver: int) -> dict[str, bytes]:
    point = multiply(exchange_keys[sender], multiply(exchange_keys[receiver], BASE_POINT))
    shared = digest("pledger.shared", point)
    channel = digest("pair channel", shared, number(sender, 4), number(receiver, 4))
    return {"point": point, "secret": shared, "channel": channel,
            "tag key": digest("tag key", channel)[:16]}


def validator_keys(folder: Path) -> dict[str, bytes]:
    reader = Reader((folder / "keys/secrets").read_bytes()).version()
    return {"signing key": reader.take(32), "envelope key": reader.take(32)}


def open_exchange(ledger: bytes, key: bytes, envelope: bytes, reply: bytes) -> tuple[bytes, bytes]:
    """A call and its reply, which is empty if none came."""
    reader = Reader(envelope).version()
    ephemeral = reader.take(32)
    context = digest("pledger.shared", multiply(key, ephemeral)) + ledger + ephemeral
    call = decrypt(digest("pledger.call-key", context), 0, reader.counted())
    if not reply:
        return call, b""
    reader = Reader(reply).version()
    return call, decrypt(digest("pledger.reply-key", context), reader.number(), reader.counted())


def decrypt_store(store: Path, key: bytes, copy: Path) -> bytes:
    database = ctypes.c_void_p()
    SQLCIPHER.sqlite3_open(bytes(store), ctypes.byref(database))
    script = (f"PRAGMA key = \"x'{key.hex()}'\"; PRAGMA cipher_page_size = 4096;"
              f"ATTACH '{copy}' AS plain KEY ''; SELECT sqlcipher_export('plain');")
    status = SQLCIPHER.sqlite3_exec(database, script.encode(), None, None, None)
    SQLCIPHER.sqlite3_close(database)
    assert status == 0, f"the key does not open {store}"
    return copy.read_bytes()
