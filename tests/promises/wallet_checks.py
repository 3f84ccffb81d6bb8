"""What wallets promise. Each function's name is the promise's name in README.md."""

import math
from collections import Counter
from collections.abc import Iterator

from promises.chain import WINDOW
from promises.clerks import FINAL
from promises.evidence import (Book, Cases, Entry, Evidence, Floor, entries_in, group, key_of,
                               place_in)
from promises.lines import BANKS, Line, line_over_time
from promises.pairs import draw_beside, shares_its_draws_refusal
from promises.parties import ANSWERS, BARS, OUTCOMES, PARTIES, SHORTFALLS, after, balances_in
from promises.record import BalanceRead, Calm, HistoryRead, Locked, Request, Start, Wait
from promises.recorder import SOON_S

SAVED = ["pending", "awaiting_approval"]
# After these the call may be made again. Any other would show a clerk a failure.
UNDECIDED = [*SAVED, "in_a_file", "done", "declined", "not_awaiting_approval", "lost", "not_found"]


def may_have_entered(request: Request) -> bool:
    return (request.verb in ["enter", "try_again", "upload", "draw_and_pay"]
            and request.status not in ["conflict", "over_line", "locked"])


def starts_of(seen: Evidence, wallet: str) -> list[float]:
    return [start.time for start in seen.record.of(Start) if start.wallet == wallet]


def exactly_once(seen: Evidence) -> Cases:
    for key, entries in seen.entries_of.items():
        requests = seen.requests_of[key]
        entered = {(one.amount, one.counterparty) for one in requests if may_have_entered(one)}
        rounds = 1 + sum(request.verb == "try_again" for request in requests)
        yield (len(entries) <= rounds and all(one.status != "committed" for one in entries[:-1])
               and all((entry.amount, entry.counterparty) in entered for entry in entries)
               ), (key, entries)
    for party, book in seen.books.items():
        received = group([one for one in book.entries if one.received], lambda one: one.position)
        answers = [one for one in book.entries if not one.received and one.operation in ANSWERS
                   and one.status == "committed"]
        for ref, entries in group(answers, lambda entry: entry.ref).items():
            position, index = place_in(ref)
            yield len(entries) == 1 and any(
                (one.operation, one.counterparty)
                == (ANSWERS[entries[0].operation], entries[0].counterparty)
                for one in received.get(position, [])[index:index + 1]), (party, entries)


def answers_are_the_ledgers(seen: Evidence) -> Cases:
    for request in seen.outcomes:
        shown = request.status, request.position, request.shown_amount, request.reason
        entries = seen.entries_of.get(key_of(request), [])
        yield (any(shown == (one.status, one.position, one.amount, one.reason) for one in entries)
               and (request.verb == "ask" or request.shown_amount == request.amount)
               ), (request, entries)


def calls_since(seen: Evidence, shown: list[Request], requests: list[Request]) -> Iterator[Request]:
    """Those to a wallet that had shown the answer, or had started since any copy did."""
    anywhere = min((one.done for one in shown), default=math.inf)
    for wallet, calls in group(requests, lambda request: request.wallet).items():
        since = min([math.inf, *(one.done for one in shown if one.wallet == wallet),
                     *(start for start in starts_of(seen, wallet) if start > anywhere)])
        yield from (call for call in calls if call.sent > since)


def commits_stay_shown(seen: Evidence) -> Cases:
    for requests in seen.requests_of.values():
        shown = [one for one in requests if one.status == "committed"]
        for call in calls_since(seen, shown, requests):
            yield call.status not in [*SAVED, "refused", "rejected", "declined", "not_found"], call


def refusals_stay_shown(seen: Evidence) -> Cases:
    """So do rejections and withdrawals, until a clerk tries again."""
    for requests in seen.requests_of.values():
        shown = [one for one in requests if one.status in ["refused", "rejected", "declined"]]
        tried = min((one.sent for one in requests if one.verb == "try_again"), default=math.inf)
        for call in calls_since(seen, shown, requests):
            if call.done < tried:
                yield call.status not in [*SAVED, "committed", "not_found", "done"], call


def expired_keys_change_nothing(seen: Evidence) -> Cases:
    """A repeat gets the old answer, though the ledger no longer knows the request's key."""
    for request in seen.outcomes:
        entries = seen.entries_of.get(key_of(request))
        seal = seen.ledger.seal_of(entries[0].position) if entries else None
        head = min(seen.ledger.heads_at(seen.taken.before(request.sent)), default=0)
        if entries and seal and request.verb == "enter" and seal.header.number + WINDOW < head:
            rounds = 1 + sum(one.verb == "try_again" for one in seen.requests_of[key_of(request)])
            yield request.position in [one.position for one in entries[:rounds]], (request, entries)


def receipts_name_transactions(seen: Evidence) -> Cases:
    senders: dict[int, str] = {}
    for key, entries in seen.entries_of.items():
        first_sent = min((request.sent for request in seen.requests_of[key]), default=0)
        for entry in entries:
            row = seen.ledger.rows.get(entry.position)
            yield (row is not None and row.id not in seen.made
                   and senders.setdefault(entry.position, key[0]) == key[0]
                   and entry.position >= seen.taken.before(first_sent)), (key, entry)


def conflicts_are_real(seen: Evidence) -> Cases:
    for requests in seen.requests_of.values():
        for request in requests:
            if request.status == "conflict":
                yield any(other.amount != request.amount and other.sent < request.done
                          for other in requests), request


def repeats_are_flagged(seen: Evidence) -> Cases:
    for requests in seen.requests_of.values():
        for request in requests:
            others = [one for one in requests if one is not request]
            if request.repeat:
                # A call that waits for its answer gets `conflict` if another copy's content wins.
                yield any(one.sent < request.done and (may_have_entered(one) or (
                    one.verb == "enter" and one.done > request.sent
                    and (one.wallet, one.amount) == (request.wallet, request.amount)))
                    for one in others), request
            elif request.repeat is not None and request.verb == "enter":
                yield not any(one.wallet == request.wallet and one.status in OUTCOMES
                              and one.done < request.sent for one in others), request


def every_request_is_answered(seen: Evidence) -> Cases:
    for requests in seen.requests_of.values():
        for by_clerk in group(requests, lambda request: request.clerk).values():
            yield any(request.status in FINAL and request.done >= by_clerk[-1].sent
                      for request in requests), by_clerk[-1]
    for request in seen.record.of(Request):
        lost_its_clerks = request.status in ["not_signed_in", "restored"] and request.store != 0
        is_anothers = (request.verb, request.status) == ("withdraw", "forbidden") and any(
            one.clerk != request.clerk for one in seen.requests_of[key_of(request)])
        is_locked = request.status == "locked" and any(
            request.party in standing.locked for standing in seen.standings.states)
        yield (request.status in FINAL + UNDECIDED or lost_its_clerks or is_anothers
               or is_locked), request


def requests_end_soon(seen: Evidence) -> Cases:
    """A locked party's clerks are waiting for its new key, and that time does not count."""
    def overlap(*spans: Calm | Locked | Wait) -> float:
        return max(min(span.end for span in spans) - max(span.start for span in spans), 0)
    locks = group(seen.record.of(Locked), lambda lock: lock.party)
    for calm in seen.record.of(Calm):
        for wait in seen.record.of(Wait):
            if open_s := overlap(calm, wait):
                open_s -= sum(overlap(calm, wait, lock) for lock in locks[wait.party])
                yield open_s < SOON_S, (wait, calm)


def saved_requests_are_kept(seen: Evidence) -> Cases:
    for requests in seen.requests_of.values():
        for asked in requests:
            if asked.verb == "ask" and asked.store >= 0:
                yield asked.status != "not_found" or not any(
                    (saved.wallet, saved.store) == (asked.wallet, asked.store)
                    and saved.status in SAVED and saved.done < asked.sent
                    for saved in requests), asked


def saved_requests_finish_alone(seen: Evidence) -> Cases:
    for first, *later in seen.requests_of.values():
        for call in later:
            if call.verb == "come_back" and first.status == "pending" and (
                    0 <= first.store == call.store):
                yield call.status in OUTCOMES, (first, call)


def limits_hold(seen: Evidence) -> Cases:
    for party, book in seen.books.items():
        for entry, state in zip(book.entries, book.states[1:]):
            yield min(state) >= 0, (party, entry, state)


def beside(book: Book, refusal: Entry) -> list[Entry]:
    """What its own transaction commits. All of that may have been judged first."""
    whole = book.entries[book.count_below(refusal.position):book.count_below(refusal.position + 1)]
    return [entry for entry in whole if entry.status == "committed"]


def paid_beside(book: Book, refusal: Entry, counterparty: str | None) -> int:
    return sum(entry.amount for entry in beside(book, refusal)
               if entry.operation in ["pay", "release"] and entry.counterparty == counterparty)


def was_beyond_what_is_owed(seen: Evidence, bank: str, pay: Entry, entered: float) -> bool:
    """Whether it is a payback, whose line had less paid out between entry and answer."""
    if (pay.operation, pay.reason) != ("pay", "no_debt") or pay.counterparty in BANKS:
        return False
    book = seen.books[bank]
    lines = line_over_time(bank, book, pay.counterparty or "", lambda line: line.paid_out)
    return any(paid_out < pay.amount + paid_beside(book, pay, pay.counterparty)
               for paid_out in lines[book.count_below(seen.taken.before(entered)):
                                     book.count_below(pay.position) + 1])


def was_beyond_its_line(seen: Evidence, party: str, draw: Entry, entered: float) -> bool:
    """Whether it is the draw of a draw-and-pay, whose line fell short between entry and answer."""
    banks = {pay.counterparty or "" for pay in seen.requests_of.get((party, "pay", draw.ref), [])
             if (pay.verb, pay.amount) == ("draw_and_pay", draw.amount)}
    return (draw.operation, draw.reason) == ("draw", "no_room") and any(
        available < draw.amount + paid_beside(seen.books[party], draw, bank) for bank in banks
        for available in line_over_time(bank, seen.books[bank], party, Line.available)[
            seen.books[bank].count_below(seen.taken.before(entered)):
            seen.books[bank].count_below(draw.position) + 1])


def refusals_are_deserved(seen: Evidence) -> Cases:
    """At some moment between entry and answer, the balance named did not cover the request."""
    spendable = {party.name: seen.books[party.name].states if party.bank
                 else seen.books[party.name].spendable() for party in PARTIES}
    for key, entries in seen.entries_of.items():
        book = seen.books[key[0]]
        for entry in entries:
            if entry.status == "refused" and entry.reason not in BARS and (
                    entry.operation != "write-off"):
                entered = min((request.sent for request in seen.requests_of[key]
                               if request.amount == entry.amount), default=0)
                first = book.count_below(seen.taken.before(entered))
                states = spendable[key[0]][first:book.count_below(entry.position + 1) + 1]
                part = SHORTFALLS.index(entry.reason) if entry.reason in SHORTFALLS else 0
                taken = sum(min(0, after((0, 0, 0), other.operation, other.amount)[part])
                            for other in beside(book, entry)
                            if not draw_beside(book, other))  # That brings its own cash.
                before = book.count_below(entry.position)  # Later states have lost it already.
                fell_short = entry.reason in SHORTFALLS and any(
                    after(state, entry.operation, entry.amount)[part] + taken * (at <= before) < 0
                    for at, state in enumerate(states, first))
                yield (fell_short or was_beyond_its_line(seen, key[0], entry, entered)
                       or was_beyond_what_is_owed(seen, key[0], entry, entered)
                       or shares_its_draws_refusal(book, entry),
                       (key, entry, states))


def what_is_sent_arrives(seen: Evidence) -> Cases:
    in_transit: Counter[object] = Counter()
    for party, book in seen.books.items():
        for entry in book.entries:
            if entry.counterparty and entry.status == "committed" and (
                    entry.operation != "write-off"):
                way = -1 if entry.received else 1
                ends = (party, entry.counterparty)[::way]
                in_transit[entry.position, entry.operation, ends] += way * entry.amount
    for transfer, amount in in_transit.items():
        yield amount == 0, (transfer, amount)


def shown_by(seen: Evidence, wallet: str) -> Floor:
    """How many positions this copy had shown to be taken, or anyone had before it started."""
    return Floor([*((start, seen.taken.before(start)) for start in starts_of(seen, wallet)),
                  *((one.done, one.position + 1) for one in seen.outcomes if one.wallet == wallet),
                  *((read.done, entry.position + 1) for read in seen.record.of(HistoryRead)
                    if read.wallet == wallet for entry in entries_in(read.entries))])


def balances_are_a_prefix(seen: Evidence) -> Cases:
    """They follow some prefix of the ledger, no shorter than any that this wallet showed before."""
    for wallet, reads in group(seen.record.of(BalanceRead), lambda read: read.wallet).items():
        book, shown, reached = seen.books[reads[0].party], shown_by(seen, wallet), 0
        for read in reads:  # One thread makes them, so they are in order.
            least = max(reached, book.count_below(shown.before(read.sent)))
            state = tuple(read.balances)
            holds = state in book.states[least:]
            reached = book.states.index(state, least) if holds else reached
            yield holds, (read, book.entries[max(least - 3, 0):least + 3])


def history_is_a_prefix(seen: Evidence) -> Cases:
    for wallet, reads in group(seen.record.of(HistoryRead), lambda read: read.wallet).items():
        book, shown = seen.books[reads[0].party], shown_by(seen, wallet)
        for read in reads:
            page = entries_in(read.entries)
            end = book.count_below(page[-1].position + 1) if page else 0
            yield (page == book.entries[max(end - len(page), 0):end]
                   and end >= book.count_below(shown.before(read.sent))
                   ), (wallet, read.sent, page[-4:], book.entries[max(end - 4, 0):end])


def copies_agree(seen: Evidence) -> Cases:
    """In the end each copy has the restored wallet's history, and all of its room is available."""
    histories = [read for read in seen.record.of(HistoryRead) if read.is_last]
    yield len(histories) == sum(party.wallets + 1 for party in PARTIES), "a history is missing"
    for history in histories:
        book = seen.books[history.party]
        running = [balances_in(view["balances"]) for view in history.entries]
        yield (entries_in(history.entries) == book.entries
               and running[-len(book.states):] == book.states), history.wallet
    for read in seen.record.of(BalanceRead):
        if read.is_last:
            state = seen.books[read.party].states[-1]
            room = 0 if seen.standings.states[-1].bars(read.party) else state[0]
            yield (tuple(read.balances), read.available, read.pending) == (state, room, 0), read


CHECKS = [
    exactly_once, answers_are_the_ledgers, commits_stay_shown, refusals_stay_shown,
    expired_keys_change_nothing, receipts_name_transactions, conflicts_are_real,
    repeats_are_flagged, every_request_is_answered, requests_end_soon, saved_requests_are_kept,
    saved_requests_finish_alone, limits_hold, refusals_are_deserved, what_is_sent_arrives,
    balances_are_a_prefix, history_is_a_prefix, copies_agree]
