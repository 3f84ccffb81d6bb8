"""What approvals, files, events and restores promise. README.md has each by its name."""

import math
from collections import Counter
from collections.abc import Iterator
from typing import Any

from promises.evidence import Cases, Entry, Evidence, entries_in, group, key_of
from promises.overtaking import is_rightly_overtaken, reads_as_overtaken
from promises.parties import BARS, PARTIES, after
from promises.record import EventsRead, HistoryRead, Knock, Request, Upload


def decisions_before(seen: Evidence, requests: list[Request], verbs: list[str],
                     entry: Entry) -> list[Request]:
    """The calls that may have decided it. One that got an error below 500 changed nothing."""
    return [call for call in requests
            if call.verb in verbs and call.status in ["done", "declined", "lost"]
            and call.amount == entry.amount and seen.taken.before(call.sent) <= entry.position]


def approvals_come_first(seen: Evidence) -> Cases:
    """Each attempt needs one of its own."""
    thresholds = {party.name: party.approval_above or math.inf for party in PARTIES}
    for key, entries in seen.entries_of.items():
        used: Counter[int] = Counter()
        for entry in entries:
            if entry.amount > thresholds[key[0]] and entry.status != "rejected":
                used[entry.amount] += 1
                approvals = decisions_before(seen, seen.requests_of[key], ["approve"], entry)
                yield len(approvals) >= used[entry.amount], (key, entry)


def rejections_are_asked_for(seen: Evidence) -> Cases:
    """The wallet itself withdraws the halves of a draw-and-pay, and what is overtaken."""
    for key, entries in seen.entries_of.items():
        requests = seen.requests_of[key]
        for entry in entries:
            if entry.status == "rejected" and (requests[0].verb != "draw_and_pay"
                                               or entry.reason == "overtaken"):
                verb = {"rejected": "reject", "withdrawn": "withdraw"}.get(entry.reason, "")
                yield (bool(decisions_before(seen, requests, [verb], entry))
                       or is_rightly_overtaken(seen, key, entry)), (key, entry)


def rejections_are_on_the_ledger(seen: Evidence) -> Cases:
    for request in seen.record.of(Request):
        if request.status == "declined":
            yield any((entry.status, entry.amount) == ("rejected", request.amount)
                      for entry in seen.entries_of.get(key_of(request), [])), request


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


def files_run_in_order(seen: Evidence) -> Cases:
    """For the party with nothing else going on, unless its store was lost during the file."""
    alone = {party.name for party in PARTIES if party.only_files}
    uploads = [upload for upload in seen.record.of(Upload) if upload.party in alone]
    for first, *later in group(uploads, lambda upload: str(upload.rows)).values():
        if first.store >= 0 and all(upload.store == first.store for upload in later):
            book = seen.books[first.party]
            entries = [entry for operation, ref, _ in first.rows
                       for entry in seen.entries_of.get((first.party, operation, ref), [])]
            state = book.states[book.count_below(min((one.position for one in entries), default=0))]
            expected = []
            barred = {entry.ref for entry in entries if entry.reason in BARS}  # See `bars_hold`.
            overtaken = {entry.ref for entry in entries if reads_as_overtaken(seen, entry)}
            for operation, ref, amount in first.rows:
                is_covered = (ref not in barred | overtaken
                              and min(after(state, operation, amount)) >= 0)
                failure = "rejected" if ref in overtaken else "refused"
                expected.append("committed" if is_covered else failure)
                state = after(state, operation, amount * is_covered)
            yield [entry.status for entry in entries] == expected, (expected, entries)
            for index, entry in enumerate(entries):
                below = entries[index + 1:]
                if entry.ref in barred:  # A bar that came before it came before those below too.
                    yield not any(one.status == "committed" and one.position < entry.position
                                  for one in below), (entry, below)
                if entry.ref in overtaken:
                    yield bool(below), entry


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


def lasting_part(view: dict[str, Any]) -> dict[str, Any]:
    """An entry without the clerks' names, which are not on the ledger."""
    lasting = view | {"entered_by": None, "approved_by": None}
    if view["status"] == "rejected":  # Its message names whoever rejected it.
        lasting["reason"] = view["reason"]["code"]
    if "payment" in view:  # Where it stands now is held by `payments_are_shown_truly`.
        lasting |= {"payment": (view["payment"]["id"], view["payment"]["ref"]), "undone": None}
    return lasting


def entries_never_change(seen: Evidence) -> Cases:
    first: dict[tuple[str, int], dict[str, Any]] = {}
    for party, view in views_shown(seen):
        earlier = first.setdefault((party, view["sequence"]), lasting_part(view))
        yield lasting_part(view) == earlier, (party, view, earlier)


def clerks_are_named_truly(seen: Evidence) -> Cases:
    """A name may be lost with a store. Clerks who were lost use the administrator's token."""
    for party, view in views_shown(seen):
        if view["entered_by"] and view["operation"] in ["draw", "repay"]:
            requests = seen.requests_of[party, view["operation"], view["ref"].lower()]
            names = {"admin" if one.store != 0 else one.clerk for one in requests}
            yield (view["entered_by"] in names | {one.clerk for one in requests}
                   and view["approved_by"] != view["entered_by"]), (party, view)


def ended_tokens_stay_ended(seen: Evidence) -> Cases:
    for knock in seen.record.of(Knock):
        if knock.what == "ended_token":
            yield knock.status == 401, knock


def sessions_last(seen: Evidence) -> Cases:
    for knock in seen.record.of(Knock):
        if knock.what == "session":
            yield knock.status == 200, knock


def sign_ons_last_until_removal(seen: Evidence) -> Cases:
    for knock in seen.record.of(Knock):
        if knock.what.startswith("signed_on"):
            yield knock.status == (401 if knock.what.endswith("removed") else 200), knock


def restores_await_confirmation(seen: Evidence) -> Cases:
    for knock in seen.record.of(Knock):
        if knock.what == "unconfirmed":
            yield knock.status in [401, 409], knock


CHECKS = [approvals_come_first, rejections_are_asked_for, rejections_are_on_the_ledger,
          rejected_means_not_sent, files_add_up, files_run_in_order, saved_files_are_finished,
          events_resume, entries_never_change, clerks_are_named_truly, ended_tokens_stay_ended,
          sessions_last, sign_ons_last_until_removal, restores_await_confirmation]
