"""Transactions made by hand, under the mock prover's key. They belong to no member."""

import os
from dataclasses import dataclass, replace

from promises import wire
from promises.record import Made
from promises.wire import Genesis, counted, digest, number

EQUALS, BOUNDED_ADD = b"\0", b"\2"


@dataclass(frozen=True)
class Forged:
    made: Made
    body: bytes


def fresh_nullifiers() -> list[str]:
    return [os.urandom(32).hex() for _ in range(wire.NULLIFIERS)]


def fresh_key() -> str:
    return os.urandom(wire.KEY_BYTES).hex()


def transcript_of(made: Made) -> bytes:
    if made.counter:
        query = BOUNDED_ADD + counted(made.counter.encode()) + number(1) + number(made.cap)
    else:
        query = EQUALS + counted(b"never set") + counted(b"x" if made.flaw == "transcript" else b"")
    return number(1, 4) + query


def forge(genesis: Genesis, draft: Made) -> Forged:
    keys = [draft.key or fresh_key(), *(fresh_key() for _ in range(wire.REQUEST_KEYS - 1))]
    statement = b"".join([
        wire.mark_of(draft.format), genesis.pool, number(draft.anchor), bytes.fromhex(draft.root),
        transcript_of(draft), *map(bytes.fromhex, draft.nullifiers),
        os.urandom(wire.NOTES_BYTES + wire.DELIVERY_BYTES + wire.OWN_BOX_BYTES),
        *sorted(map(bytes.fromhex, keys))])
    identity = wire.transaction_id(statement)
    proof = b"".join(digest("pledger.mock-proving-key", genesis.ledger, identity, number(at))
                     for at in range(0, wire.PROOF_BYTES, 32))
    if draft.flaw == "proof":
        proof = proof[:-1] + bytes([proof[-1] ^ 1])
    return Forged(replace(draft, id=identity.hex(), key=keys[0]), statement + proof)
