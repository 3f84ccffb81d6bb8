"""What banks' lines and payments promise. README.md has each by its name."""

from dataclasses import astuple, replace

from promises.evidence import Cases, Entry, Evidence, group
from promises.lines import BANKS, Lender
from promises.pairs import draw_beside
from promises.parties import PARTIES, SWITCHES, to_cents
from promises.record import Decision, EventsRead, HistoryRead, LinesRead, Request

AMOUNTS = ["limit", "paid_out", "awaiting", "cut", "available"]


def answers_of(seen: Evidence, bank: str) -> dict[str, list[Entry]]:
    return group([one for one in seen.books[bank].entries if one.operation in ["accept", "return"]
                  and one.status == "committed" and not one.received], lambda one: one.ref)


def cancellations_of(seen: Evidence, bank: str) -> dict[str, list[Entry]]:
    """No clerk of these banks cancels, so each is the wallet's own, of a late acceptance."""
    return group([one for one in seen.books[bank].entries if one.operation == "cancel"
                  and one.status == "committed" and not one.received], lambda one: one.ref)


def payments_are_decided_once(seen: Evidence) -> Cases:
    for bank in BANKS:
        late = lender_of(seen, bank).overtaken & {
            ref for ref, entries in answers_of(seen, bank).items()
            if entries[0].operation == "accept"}
        for ref, entries in cancellations_of(seen, bank).items():
            yield len(entries) == 1 and ref in late, entries
    answers = {party.name: answers_of(seen, party.name) for party in PARTIES}
    for of_bank in answers.values():
        for entries in of_bank.values():
            yield len(entries) == 1, entries
    for decision in seen.record.of(Decision):
        if decision.has_committed:
            entries = answers[decision.party].get(decision.payment, [])
            yield [entry.operation for entry in entries] == [decision.verb], (decision, entries)


def one_clerk_is_told_to_wire(seen: Evidence) -> Cases:
    accepted = [one for one in seen.record.of(Decision)
                if one.has_committed and one.verb == "accept"]
    for told in group(accepted, lambda one: (one.party, one.payment)).values():
        yield sum(one.is_own for one in told) <= 1, told


def payments_are_shown_truly(seen: Evidence) -> Cases:
    """An entry shows no decision but the bank's, and in the end shows that one."""
    decided = {ref: entries[0].operation + "ed" for bank in BANKS
               for ref, entries in answers_of(seen, bank).items()}
    cancelled = {ref for bank in BANKS for ref in cancellations_of(seen, bank)}
    reads: list[HistoryRead | EventsRead] = [*seen.record.of(HistoryRead),
                                             *seen.record.of(EventsRead)]
    for read in reads:
        is_last = isinstance(read, HistoryRead) and read.is_last
        for view in (view for view in read.entries if "payment" in view):
            status = view["payment"].get("status")
            truth = decided.get(view["payment"]["id"].lower())
            if view["payment"]["id"].lower() in cancelled and (is_last or status != truth):
                truth = "returned"
            is_open = status in ["awaiting", "returning"] and not (is_last and truth)
            is_undone = status in ["returning", "returned"] and (
                view["operation"], view["received"]) == ("pay", False)
            yield ((is_open or status == truth)
                   and view.get("undone", {}).get("code") == (status if is_undone else None),
                   (read.party, view, truth))


def switches_of(seen: Evidence, request: Request) -> list[Entry]:
    """The committed stops and resumptions of the line that the request is about."""
    return [one for one in seen.books[request.party].entries
            if one.operation in SWITCHES and one.status == "committed" and not one.received
            and one.counterparty == request.counterparty]


def only_reversed_repeats_fail(seen: Evidence) -> Cases:
    """A repeated stop or resumption gets `undone` only if the bank made the opposite one later."""
    for request in seen.outcomes:
        if request.is_undone:
            yield any({entry.operation, request.operation} == set(SWITCHES)
                      and entry.position > request.position
                      for entry in switches_of(seen, request)), request


def reversed_repeats_fail(seen: Evidence) -> Cases:
    """If the line was the other way throughout the call, which a later switch may have ended."""
    def is_known(request: Request, entry: Entry) -> bool:
        return entry.position < seen.taken.before(request.sent)

    def may_have_come(request: Request, entry: Entry) -> bool:
        return any(one.sent < request.done
                   for one in seen.requests_of[request.party, entry.operation, entry.ref])

    for request in seen.outcomes:
        if request.operation in SWITCHES and request.verb == "enter":
            switches = [one for one in switches_of(seen, request) if may_have_come(request, one)]
            if switches and switches[-1].operation != request.operation and is_known(
                    request, switches[-1]):
                yield request.is_undone, (request, switches[-1])


def lender_of(seen: Evidence, bank: str) -> Lender:
    lender = Lender(bank)
    for entry in seen.books[bank].entries:
        lender.apply(entry)
    return lender


def lines_agree(seen: Evidence) -> Cases:
    """Both sides and all copies show the line that follows from the bank's history."""
    lenders = {bank: lender_of(seen, bank) for bank in BANKS}
    for read in seen.record.of(LinesRead):
        for side, way in [("lines", 1), ("borrowed", -1)]:
            for shown in read.book[side]:
                bank, borrower = (read.party, shown["member"])[::way]
                line = lenders[bank].lines[borrower]
                *amounts, available = (to_cents(shown[name]) for name in AMOUNTS)
                set_off = to_cents(shown.get("set_off", "0.00"))  # Release 0.2 has none.
                due = max(-line.paid_out, 0) if "set_off" in shown else 0
                amounts[AMOUNTS.index("paid_out")] -= set_off
                yield ((*amounts, shown["stopped"]) == astuple(line) and set_off == due
                       and available == line.available()), (bank, shown, line)


def lines_are_not_exceeded(seen: Evidence) -> Cases:
    for bank in BANKS:
        lender = Lender(bank)
        for entry in seen.books[bank].entries:
            lender.apply(entry)
            if (entry.operation, entry.status, entry.received) == ("accept", "committed", False):
                line = lender.lines[entry.counterparty or ""]
                yield (entry.ref in lender.within_line
                       and line.paid_out <= line.limit), (bank, entry, replace(line))


def the_excess_goes_back(seen: Evidence) -> Cases:
    """Each payment beyond its line, and exactly the part of a release that is beyond it."""
    for bank in BANKS:
        lender = lender_of(seen, bank)
        yield lender.undecided <= lender.within_line, (bank, lender.undecided - lender.within_line)
        for position, amount in lender.excess.items():
            yield amount == 0, (bank, position, amount)


def cuts_are_released_once(seen: Evidence) -> Cases:
    """The borrower's wallet releases all that was cut, and never more."""
    for party in PARTIES:
        due, unasked = 0, set()
        for entry in seen.books[party.name].entries if party.is_cut else []:
            if entry.status == "committed" and entry.operation == "cut":
                due += entry.amount
            elif entry.status == "committed" and entry.operation == "release" and (
                    entry.is_unasked()):
                due -= entry.amount
                yield due >= 0 and entry.ref not in unasked, (party.name, entry, due)
                unasked.add(entry.ref)
        if party.is_cut:
            yield lender_of(seen, party.bank).lines[party.name].cut == 0, party.name


def payments_wait_for_their_draws(seen: Evidence) -> Cases:
    for (party, operation, ref), entries in seen.entries_of.items():
        if operation == "pay" and seen.requests_of[party, operation, ref][0].verb == "draw_and_pay":
            draw, pay = draw_beside(seen.books[party], entries[0]), entries[0]
            yield draw is not None and (draw.status, draw.reason) == (pay.status, pay.reason), pay


CHECKS = [payments_are_decided_once, lines_agree, lines_are_not_exceeded, the_excess_goes_back,
          cuts_are_released_once, payments_wait_for_their_draws, payments_are_shown_truly,
          only_reversed_repeats_fail, reversed_repeats_fail, one_clerk_is_told_to_wire]
