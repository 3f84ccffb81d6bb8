"""The chain of seals, read from the files that validators serve."""

import hashlib
from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from promises import wire
from promises.wire import Reader, digest, number

PARTS = ["scan", "detail", "evidence"]
# By the first byte of a seal's files. Only the filler of an aged ledger is in format 1.
HEADER_BYTES = {1: 200} | dict.fromkeys(wire.FORMATS, 280)
DETAIL_ROW_BYTES = 32 * wire.NULLIFIERS + wire.OWN_BOX_BYTES + 32
SCAN_ROW_BYTES = 32 + wire.DELIVERY_BYTES
WINDOW = 64
GENESIS = 0  # The id of its act.


def fingerprint(file: bytes) -> str:
    return hashlib.sha256(file).hexdigest()


@dataclass
class Header:
    number: int
    previous: str
    time_ms: int
    end: int  # Positions taken, up to and including this seal.
    root: str
    parts: list[str]
    hash: str
    format: int

    @staticmethod
    def read(scan: bytes) -> "Header":
        header = scan[1:1 + HEADER_BYTES[scan[0]]]
        reader = Reader(header.removeprefix(wire.mark_of(scan[0])))
        seal, previous = reader.number(), reader.take(32).hex()
        reader.take(16)
        return Header(seal, previous, reader.number(), reader.number(), reader.take(32).hex(),
                      [reader.take(32).hex() for _ in PARTS],
                      digest("pledger.seal", header).hex(), scan[0])


@dataclass(slots=True)
class Row:
    """A transaction. One in an act has no id of its own here, and its anchor is not judged."""
    position: int
    contract: bytes
    nullifiers: bytes
    id: str = ""
    anchor: int = 0
    root: str = ""
    size: int = 0
    samples: bytes = b""  # Eight bytes of each value that should look random.
    keys: bytes = b""
    is_post: bool = False
    lock: bytes = b""  # If a member locks itself by it: the transcript, which has its record.

    def spends(self) -> list[bytes]:
        return [self.nullifiers[at:at + 32] for at in range(0, len(self.nullifiers), 32)]

    def request_keys(self) -> list[bytes]:
        size = wire.KEY_BYTES
        return [self.keys[at:at + size] for at in range(0, len(self.keys), size)]


@dataclass
class Act:
    position: int
    id: int
    title: str
    signers: int  # Distinct ones.


@dataclass
class Seal:
    header: Header
    parts: list[str]  # The hashes that the files really have.
    fingerprints: list[str]
    size: int
    rows: list[Row]
    acts: list[Act]


def samples_of(notes: bytes, delivery: bytes, own_box: bytes) -> bytes:
    """The three commitments, the salt, the tag, the hint and both boxes.

    The hint's last six bits repeat the public anchor, so bits of the box stand in for them.
    """
    hint = delivery[24:31] + bytes([delivery[31] & 3 | delivery[40] & ~3])
    return b"".join([notes[:8], notes[32:40], notes[64:72], delivery[8:24], hint, delivery[32:40],
                     own_box[:8]])


def read_rows(scan: bytes, detail: bytes, evidence: bytes, end: int) -> Iterator[Row | Act]:
    details, records = Reader(detail).version(scan[0]), Reader(evidence).version(scan[0])
    position = first = end - details.number(4)
    for _ in records.each():
        if records.number(1):
            motion = wire.read_motion(records)
            for step in motion.steps:
                if step.nullifiers:
                    yield Row(position, step.contract, step.nullifiers)
                    position += 1
                    details.take(DETAIL_ROW_BYTES)
            signers = {records.take(96)[:32] for _ in records.each()}
            yield Act(position, motion.id, motion.title, len(signers))
            details.take(DETAIL_ROW_BYTES)
        else:
            start = records.at
            if records.mark() != scan[0]:
                raise ValueError("a transaction is not in its seal's format")
            contract, anchor, root = records.take(32), records.number(), records.take(32)
            fields = records.transcript()
            nullifiers = details.take(32 * wire.NULLIFIERS)
            delivery_at = (1 + HEADER_BYTES[scan[0]] + 4
                           + (position - first) * SCAN_ROW_BYTES + 32)
            statement = (records.since(start), nullifiers, records.take(wire.NOTES_BYTES),
                         scan[delivery_at:delivery_at + wire.DELIVERY_BYTES],
                         details.take(wire.OWN_BOX_BYTES))
            details.take(32)
            records.take(wire.PROOF_BYTES)
            keys = records.take(wire.REQUEST_KEYS * wire.KEY_BYTES)
            records.take(wire.HINT_BYTES)
            yield Row(position, contract, nullifiers,
                      wire.transaction_id(b"".join(statement) + keys).hex(), anchor, root.hex(),
                      sum(map(len, statement)) + len(keys), samples_of(*statement[2:]), keys,
                      b"posts" in fields, statement[0] * (b"members" in fields))
        position += 1


def by_row_hashes(detail: bytes) -> bytes:
    """A detail file's content as it is hashed: each row by its own hash and its contract."""
    if detail[0] not in wire.FORMATS:
        return detail[1:]
    reader = Reader(detail[1:])
    rows = [wire.detail_hash(reader.take(32 * wire.NULLIFIERS), reader.take(wire.OWN_BOX_BYTES))
            + reader.take(32) for _ in reader.each()]
    return b"".join([number(len(rows), 4), *rows, reader.data[reader.at:]])


def read_seal(files: list[bytes]) -> Seal:
    scan, detail, evidence = files
    header = Header.read(scan)
    contents = [scan[1 + HEADER_BYTES[scan[0]]:], by_row_hashes(detail), evidence[1:]]
    rows = list(read_rows(scan, detail, evidence, header.end))
    return Seal(header,
                [digest("pledger.part", number(part, 1), content[4:], content[:4]).hex()
                 for part, content in enumerate(contents)],
                [fingerprint(file) for file in files], Reader(detail[1:]).number(4),
                [row for row in rows if isinstance(row, Row)],
                [row for row in rows if isinstance(row, Act)])


def seals_in(file: Path) -> Iterator[list[bytes]]:
    """A copy of the ledger is each seal's three files in turn, each behind its length."""
    with file.open("rb") as copy:
        while copy.peek(1):
            yield [copy.read(int.from_bytes(copy.read(4), "little")) for _ in PARTS]


@dataclass
class Ledger:
    """The seals from the newest when recording began to the newest when it ended."""
    seals: list[Seal]
    rows: dict[int, Row] = field(init=False)
    position_of: dict[str, int] = field(init=False)

    def __post_init__(self) -> None:
        self.rows = {row.position: row for seal in self.seals for row in seal.rows}
        self.position_of = {row.id: row.position for row in self.rows.values() if row.id}
        self.acts = [act for seal in self.seals for act in seal.acts if act.id != GENESIS]
        self.ends = [seal.header.end for seal in self.seals]
        self.first = self.seals[0].header.number if self.seals else 1
        self.last = self.first + len(self.seals) - 1

    def seal(self, seal: int) -> Seal | None:
        return self.seals[seal - self.first] if self.first <= seal <= self.last else None

    def seal_of(self, position: int) -> Seal | None:
        return self.seal(self.first + bisect_right(self.ends, position))

    def heads_at(self, position: int) -> range:
        """Each seal that was the newest at some moment when this many positions were taken."""
        return range(self.first + max(bisect_left(self.ends, position) - 1, 0),
                     self.first + bisect_right(self.ends, position))

    def format_after(self, seal: int) -> int:
        """The format of the transactions that may name this seal's root."""
        return self.seals[min(max(seal + 1, self.first), self.last) - self.first].header.format

    def is_recent(self, anchor: int, root: str, head: int, ledger_format: int) -> bool:
        """A switch of format leaves only its own seal's root valid, and only in the new format."""
        known = self.seal(anchor)
        return (head - WINDOW < anchor <= head and (known is None or known.header.root == root)
                and self.format_after(anchor) == self.format_after(head) == ledger_format)
