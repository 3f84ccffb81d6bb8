"""How a party's history holds a draw-and-pay."""

from promises.evidence import Book, Entry


def draw_beside(book: Book, pay: Entry) -> Entry | None:
    """The draw whose outcome the payment shares: the entry before it in its transaction."""
    draw = book.entries[book.entries.index(pay, book.count_below(pay.position)) - 1]
    is_pair = (draw.operation, pay.operation, draw.position, draw.ref, draw.amount) == (
        "draw", "pay", pay.position, pay.ref, pay.amount)
    return draw if is_pair else None


def shares_its_draws_refusal(book: Book, pay: Entry) -> bool:
    draw = draw_beside(book, pay)
    return draw is not None and draw.status == pay.status == "refused" and draw.reason == pay.reason
