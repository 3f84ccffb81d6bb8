"""What a bank's payment hub is promised. README.md has each by its name."""

from promises.evidence import Cases, Entry, Evidence, group
from promises.line_checks import answers_of, cancellations_of
from promises.record import Decision, WireFile, WiresRead


def accepted_at(seen: Evidence, bank: str) -> dict[str, Entry]:
    """The payments whose acceptances stand, by their ids."""
    answers, cancelled = answers_of(seen, bank), cancellations_of(seen, bank)
    return {one.payment: one for one in seen.books[bank].entries
            if one.operation == "pay" and one.received and one.payment not in cancelled
            and [answer.operation for answer in answers.get(one.payment, [])] == ["accept"]}


def payments_are_given_out_once(seen: Evidence) -> Cases:
    for bank, files in group(seen.record.of(WireFile), lambda file: file.party).items():
        takers = {((one["borrower"], one["ref"]), f"{file.message} #{place}")
                  for file in files for place, one in enumerate(file.transfers)}
        accepted = accepted_at(seen, bank)
        takers |= {((payment.counterparty, payment.ref), "a clerk")
                   for told in seen.record.of(Decision) if told.party == bank
                   and told.wired_by == "you" and (payment := accepted.get(told.payment))}
        for given in group(takers, lambda taker: taker[0]).values():
            yield len(given) == 1, (bank, given)


def only_acceptances_are_wired(seen: Evidence) -> Cases:
    for bank, files in group(seen.record.of(WireFile), lambda file: file.party).items():
        due = {(one.counterparty, one.ref, one.amount) for one in accepted_at(seen, bank).values()}
        for file in files:
            for one in file.transfers:
                yield (one["borrower"], one["ref"], one["amount"]) in due, (bank, one)


def wire_files_never_change(seen: Evidence) -> Cases:
    known = [file for file in seen.record.of(WireFile) if file.store >= 0]
    for first, *later in group(known, lambda file: (file.party, file.store, file.ref)).values():
        for file in later:
            yield file == first, (file, first)


def orders_are_shown_truly(seen: Evidence) -> Cases:
    """In the end just what was wired is confirmed, and nothing else is forgotten."""
    for read in seen.record.of(WiresRead):
        wired = {one["order"] for file in seen.record.of(WireFile) if file.party == read.party
                 for one in file.transfers}
        yield wired <= {one["id"] for one in read.orders}, read
        written_off = {one.counterparty for one in seen.books[read.party].entries
                       if one.operation == "write-off" and one.status == "committed"
                       and not one.received}
        for one in read.orders:
            # This hub rejects nothing, but the wallet holds a loan that is written off unpaid.
            is_held = (one["status"] == "rejected" and one["member"] in written_off
                       and "written off" in one["message"])
            is_in_view = one["status"] in ["unknown", "cancelled"] or is_held or (
                one["status"] == "ready" and one["attention"] is not None)
            yield one["status"] == "confirmed" if one["id"] in wired else is_in_view, one
        ordered = {one["payment"].lower() for one in read.orders}
        accepted = accepted_at(seen, read.party)
        for told in seen.record.of(Decision):
            if told.party == read.party and told.wired_by == "hub" and told.payment in accepted:
                yield told.payment in ordered, told


CHECKS = [payments_are_given_out_once, only_acceptances_are_wired, wire_files_never_change,
          orders_are_shown_truly]
