"""Looking for private values, in every spelling that a careless program might give them."""

import base64
import re
from collections.abc import Iterator
from decimal import Decimal

LEAST_CENTS = 1 << 40  # A shorter number could occur by chance.
LEAST_PACKED_CHARACTERS = 8  # Likewise.


def base64_inside(value: bytes) -> Iterator[bytes]:
    """The characters that depend on `value` alone, at each of its three places in a longer text."""
    for before in range(3):
        text = base64.b64encode(bytes(before) + value)
        inside = text[(before * 8 + 5) // 6:(before + len(value)) * 8 // 6]
        yield inside
        yield inside.translate(bytes.maketrans(b"+/", b"-_"))


def spellings(value: bytes) -> set[bytes]:
    return {value, value.hex().encode(), value.hex().upper().encode(), *base64_inside(value)}


def packed_number(number: int) -> bytes:
    """As in a box: seven bits to a byte."""
    return bytes([number]) if number < 0x80 else (
        bytes([number & 0x7F | 0x80]) + packed_number(number >> 7))


def packed_reference(text: str) -> list[bytes]:
    """As in a box: six bits to a character, if each has such a code."""
    codes = [ord(character) - ord(" ") for character in text.upper()]
    if len(codes) < LEAST_PACKED_CHARACTERS or not all(0 <= code < 64 for code in codes):
        return []
    bits = sum(code << 6 * place for place, code in enumerate(codes))
    return [bits.to_bytes((6 * len(codes) + 7) // 8, "little")]


def forms_of_amount(amount: str) -> list[bytes]:
    cents = int(Decimal(amount) * 100)
    assert cents > LEAST_CENTS
    texts = [str(cents), amount, f"{Decimal(amount):,}"]
    return [*(text.encode() for text in texts), cents.to_bytes(6, "little"),
            cents.to_bytes(6, "big"), packed_number(cents)]


class Planted:
    def __init__(self) -> None:
        self.names: dict[bytes, str] = {}

    def key(self, name: str, *forms: bytes) -> None:
        self.names = {one: name for form in forms for one in spellings(form)} | self.names

    def text(self, name: str, text: str) -> str:
        self.key(name, text.encode(), text.upper().encode(), text.lower().encode(),
                 *packed_reference(text))
        return text

    def amount(self, name: str, amount: str) -> str:
        self.key(name, *forms_of_amount(amount))
        return amount

    def found_in(self, *places: bytes) -> set[str]:
        # Files that were sized in advance are mostly zeros.
        content = re.sub(b"\0{32,}", bytes(32), b"\n".join(set(places)))
        return {name for spelling, name in self.names.items() if spelling in content}
