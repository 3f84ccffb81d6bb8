"""What approvals, files, events and statements promise. README.md has each by its name."""

import math
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from typing import Any

from promises.evidence import Cases, Evidence, entries_in, group, key_of
from promises.parties import PARTIES, balances_in
from promises.record import EventsRead, HistoryRead, Request, StatementRead, Upload


def approvals_come_first(seen: Evidence) -> Cases:
    thresholds = {party.name: party.approval_above or math.inf for party in PARTIES}
    for key, entries in seen.entries_of.items():
        for entry in entries:
            if entry.amount > thresholds[key[0]] and entry.status != "rejected":
                yield any(call.verb == "approve" and call.amount == entry.amount
                          and seen.taken.before(call.sent) <= entry.position
                          for call in seen.requests_of[key]), (key, entry)


def rejected_means_not_sent(seen: Evidence) -> Cases:
    for request in seen.record.of(Request):
        if request.status == "rejected":
            taken = seen.taken.before(request.sent)
            yield all(entry.status != "committed" or entry.position >= taken
                      for entry in seen.entries_of.get(key_of(request), [])), request


def files_add_up(seen: Evidence) -> Cases:
    """A row that was tried again since may count either way."""
    for upload in seen.record.of(Upload):
        if upload.status == "finished":
            possible: Counter[str] = Counter()
            for operation, ref, amount in upload.rows:
                key = upload.party, operation, ref.strip().lower()
                possible.update({entry.status for entry in seen.entries_of.get(key, [])
                                 if entry.amount == amount})
                possible["conflicts"] += any(one.amount != amount for one in seen.requests_of[key])
            yield (sum(upload.tally.values()) == len(upload.rows)
                   and Counter(upload.tally) <= possible), (upload, possible)


def saved_files_are_finished(seen: Evidence) -> Cases:
    for calls in group(seen.record.of(Upload), lambda upload: str(upload.rows)).values():
        saved = set()
        for call in calls:
            store = call.wallet, call.store
            yield call.status != "not_found" or call.store < 0 or store not in saved, call
            if call.status == "pending":
                saved.add(store)
        yield calls[-1].status == "finished", calls[-1]


def events_resume(seen: Evidence) -> Cases:
    streams = group(seen.record.of(EventsRead), lambda read: read.party)
    for party, book in seen.books.items():
        streamed = [entry for read in streams[party] for entry in entries_in(read.entries)]
        yield streamed == book.entries, (party, len(streamed), len(book.entries))


def views_shown(seen: Evidence) -> Iterator[tuple[str, dict[str, Any]]]:
    """Each entry of each history and stream, with its party."""
    reads: list[HistoryRead | EventsRead] = [*seen.record.of(HistoryRead),
                                             *seen.record.of(EventsRead)]
    return ((read.party, view) for read in reads for view in read.entries)


def entries_never_change(seen: Evidence) -> Cases:
    """But for the clerks' names, which are not on the ledger."""
    first: dict[tuple[str, int], dict[str, Any]] = {}
    for party, view in views_shown(seen):
        lasting = view | {"entered_by": None, "approved_by": None}
        if view["status"] == "rejected":  # Its message names whoever rejected it.
            lasting["reason"] = view["reason"]["code"]
        earlier = first.setdefault((party, view["sequence"]), lasting)
        yield lasting == earlier, (party, view, earlier)


def entries_are_dated_by_seals(seen: Evidence) -> Cases:
    for party, view in views_shown(seen):
        if view["operation"] != "opening":
            seal = seen.ledger.seal_of(view["receipt"]["position"])
            time_ms = round(1000 * datetime.fromisoformat(view["time"]).timestamp())
            yield seal is not None and seal.header.time_ms == time_ms, (party, view)


def statements_add_up(seen: Evidence) -> Cases:
    for read in seen.record.of(StatementRead):
        book, entries = seen.books[read.party], read.statement["entries"]
        amounts = [read.statement["opening"], *(entry["change"] for entry in entries)]
        total = tuple(map(sum, zip(*map(balances_in, amounts))))
        yield (entries_in(entries) == [one for one in book.entries if one.status == "committed"]
               and total == balances_in(read.statement["closing"]) == book.states[-1]), read.party


CHECKS = [approvals_come_first, rejected_means_not_sent, files_add_up, saved_files_are_finished,
          events_resume, entries_never_change, entries_are_dated_by_seals, statements_add_up]
