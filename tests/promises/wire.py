"""The ledger's binary layout and hashes, written again so that the check does not rest on them."""

import hashlib
from dataclasses import dataclass
from pathlib import Path

NULLIFIERS = 6
NOTES_BYTES = 3 * 32
DELIVERY_BYTES = 208
OWN_BOX_BYTES = 1600
REQUEST_KEYS = 64
KEY_BYTES = 10
PROOF_BYTES = 192
HINT_BYTES = 8
FORMAT = 4  # Of a new ledger.
FORMATS = (3, FORMAT)  # Those that the check reads. Their sizes are the same.

# What follows the field's name in each kind of query: a size, a list, or an optional contract.
QUERY_LAYOUTS: list[list[int | str]] = [
    ["list"], ["list"], [16], [64], ["list", 1, "contract"], ["list", "list"], []]


def mark_of(ledger_format: int) -> bytes:
    """It comes before each statement, motion and header."""
    return b"\xff" * 7 + bytes([ledger_format])


MARK = mark_of(FORMAT)


def number(value: int, size: int = 8) -> bytes:
    return value.to_bytes(size, "little")


def counted(data: bytes) -> bytes:
    return number(len(data), 4) + data


def digest(domain: str, *parts: bytes) -> bytes:
    return hashlib.sha256(counted(domain.encode()) + b"".join(parts)).digest()


def detail_hash(nullifiers: bytes, own_box: bytes) -> bytes:
    return digest("pledger.detail-row", nullifiers, counted(own_box))


def transaction_id(statement: bytes) -> bytes:
    reader = Reader(statement)
    version = number(reader.mark(), 1)
    contract, start = reader.take(32), reader.at
    reader.take(40)
    reader.transcript()
    anchor_and_transcript = reader.since(start)
    nullifiers, notes = reader.take(32 * NULLIFIERS), reader.take(NOTES_BYTES)
    delivery = (digest("pledger.delivery", reader.take(DELIVERY_BYTES)) if version == b"\3"
                else digest("pledger.marked-delivery", version, reader.take(DELIVERY_BYTES)))
    side = digest("pledger.side", notes[:64], detail_hash(nullifiers, reader.take(OWN_BOX_BYTES)))
    leaf = digest("pledger.whole-leaf", contract, side, notes[64:], delivery)
    return digest("pledger.id", version, leaf, anchor_and_transcript,
                  number(REQUEST_KEYS, 4), reader.take(REQUEST_KEYS * KEY_BYTES))


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, size: int) -> bytes:
        self.at += size
        if self.at > len(self.data):
            raise ValueError("the bytes are cut short")
        return self.data[self.at - size:self.at]

    def number(self, size: int = 8) -> int:
        return int.from_bytes(self.take(size), "little")

    def counted(self) -> bytes:
        return self.take(self.number(4))

    def each(self) -> range:
        return range(self.number(4))

    def since(self, start: int) -> bytes:
        return self.data[start:self.at]

    def version(self, known: int = 1) -> "Reader":
        if self.number(1) != known:
            raise ValueError(f"the check knows only version {known} of this format")
        return self

    def mark(self) -> int:
        """Gives the format that it names."""
        mark = self.take(len(MARK))
        if mark not in map(mark_of, FORMATS):
            raise ValueError(f"the check knows only ledgers of the formats {FORMATS}")
        return mark[-1]

    def lists(self) -> list[bytes]:
        """Everything that is left, as lists one after another."""
        found = []
        while self.at < len(self.data):
            found.append(self.counted())
        return found

    def transcript(self) -> list[bytes]:
        """Passes over one, and gives the fields that it names."""
        fields = []
        for _ in self.each():
            layout = QUERY_LAYOUTS[self.number(1)]
            fields.append(self.counted())
            for piece in layout:
                if isinstance(piece, int):
                    self.take(piece)
                elif piece == "list":
                    self.counted()
                else:
                    self.take(32 * self.number(1))
        return fields


@dataclass(frozen=True)
class Step:
    contract: bytes
    fields: list[bytes]
    nullifiers: bytes  # Empty for a script.


@dataclass(frozen=True)
class Motion:
    id: int
    title: str
    steps: list[Step]


def read_motion(reader: Reader) -> Motion:
    reader.mark()
    identity, title = reader.number(), reader.counted().decode()
    steps = []
    for _ in reader.each():
        is_transaction = reader.number(1)
        if is_transaction:
            reader.mark()
        contract = reader.take(32)
        reader.take(40 * is_transaction)
        fields = reader.transcript()
        steps.append(Step(contract, fields, reader.take(32 * NULLIFIERS * is_transaction)))
        reader.take(is_transaction * (NOTES_BYTES + DELIVERY_BYTES + OWN_BOX_BYTES
                                      + REQUEST_KEYS * KEY_BYTES + PROOF_BYTES))
    reader.counted()
    reader.number()
    return Motion(identity, title, steps)


class Genesis:
    def __init__(self, file: Path) -> None:
        reader = Reader(file.read_bytes()).version()
        reader.counted()
        reader.take(32)
        if not reader.number(1):
            raise ValueError("the check forges mock proofs, so it runs only on a test ledger")
        self.envelope_keys: list[bytes] = []
        self.authorities: list[str] = []
        for _ in reader.each():
            reader.counted()
            reader.counted()
            reader.take(32)
            self.envelope_keys.append(reader.take(32))
            self.authorities.append(reader.counted().decode())
        reader.take(4 + 8)
        self.ledger = digest("pledger.charter", reader.since(1))
        self.pool = next(step.contract for step in read_motion(reader).steps
                         if b"terms" in step.fields)
