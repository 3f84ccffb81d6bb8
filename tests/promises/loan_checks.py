"""What loans promise. README.md has each by its name."""

from collections import Counter
from decimal import Decimal

from promises.clerks import REF_MARK
from promises.evidence import Cases, Evidence, group
from promises.lending import ASK_AGAIN
from promises.loans import (View, credit_of, day_of, loans_named, loans_of, whole_sum,
                            without_mistakes)
from promises.parties import BORROWERS, LENDER, after, balances_in, to_cents
from promises.record import LoanBooks, LoanCall, LoanReport
from promises.recorder import RESTORED
from promises.service_checks import lasting_part

UNTOLD = ["write-off", "write-back"]  # The borrower does not hear of these.
NUMBERS = ["rate", "late_margin", "fee", "interest", "fees", "new_rate"]
CAUSES = {"wired": None, "from_credit": "credit", "wired_back": "wired_back", "waived": "waiver",
          "waived_interest": "interest_waiver"}  # By the name of the sum that a clerk enters.

SERVICING = {"opening", "new_rate", "hold_surplus", *CAUSES} - {"wired"}  # Details of format 4.


def committed(seen: Evidence, party: str) -> list[View]:
    """As a wallet with nothing but the seed read them."""
    return [entry for books in seen.record.of(LoanBooks)
            if books.party == party and books.wallet.endswith(RESTORED)
            for entry in books.history if entry["status"] == "committed"
            and entry["operation"] != "opening"]


def on_line(seen: Evidence, borrower: str) -> list[View]:
    return [one for one in committed(seen, LENDER.name) if one["counterparty"] == borrower]


def is_as_entered(entry: View, order: View) -> bool:
    details = entry.get("details") or {}

    def has(name: str, value: str) -> bool:
        if name in CAUSES:
            return whole_sum(entry) == to_cents(value) and details.get("cause") == CAUSES[name]
        return bool(Decimal(details.get(name) or 0) == Decimal(value) if name in NUMBERS
                    else details.get(name) == value)
    return (all(entry[name] == order[name] for name in order.keys() & {"amount", "counterparty"})
            and all(has(*detail) for detail in order.get("details", {}).items()))


def may_await_the_switch(seen: Evidence, call: LoanCall) -> bool:
    """Only servicing does, and only on a ledger that was founded in format 3."""
    details = call.order.get("details", {}).keys()
    is_servicing = details & SERVICING or (call.order["operation"] == "write-off" and details)
    return (call.status == "old_format" and bool(is_servicing)
            and any(seal.header.format == 3 for seal in seen.ledger.seals))


def loan_requests_commit_once(seen: Evidence) -> Cases:
    for party, calls in group(seen.record.of(LoanCall), lambda call: call.party).items():
        own = group([one for one in committed(seen, party) if not one["received"]],
                    lambda one: (one["operation"], one["ref"].lower()))
        for call in calls:
            entries = own[call.order["operation"], call.order["ref"].lower()]
            yield (len(entries) == 1 and is_as_entered(entries[0], call.order)
                   and (call.status in ASK_AGAIN or may_await_the_switch(seen, call) or all(
                       call.view.get(name) == entries[0].get(name)
                       for name in ["status", "receipt", "amount", "details"]))), (call, entries)


def one_copy_says_to_wire(seen: Evidence) -> Cases:
    told = [call for call in seen.record.of(LoanCall)
            if call.view.get("wire", {}).get("by") == "you"]
    for calls in group(told, lambda call: str(call.order["ref"])).values():
        yield {(one.wallet, one.order["operation"], one.status) for one in calls} == {
            (calls[0].wallet, "accept", "committed")}, calls
        yield "opening" not in calls[0].order["details"], calls


def loans_follow_the_manual(seen: Evidence) -> Cases:
    """Both sides, and every copy, show the loans that follow from the bank's history."""
    for borrower in BORROWERS:
        entries = on_line(seen, borrower.name)
        loans = loans_of(entries)
        totals = {"paid_out": sum(loan.outstanding() for loan in loans.values()),
                  "written_off": sum(loan.written_off for loan in loans.values()) + sum(
                      to_cents(one["amount"]) for one in without_mistakes(entries)
                      if one["operation"] == "write-off" and not loans_named(one))}
        for books in seen.record.of(LoanBooks):
            other = {LENDER.name: borrower.name, borrower.name: LENDER.name}.get(books.party)
            for day, listed in books.loans.items() if other else []:
                shown = {one["id"]: one for one in listed
                         if one["member"] == other and one["status"] != "cancelled"}
                yield shown.keys() == loans.keys(), (books.wallet, shown.keys() ^ loans.keys())
                lost = sum(to_cents(one.get("written_off", "0")) for one in shown.values())
                known = totals["written_off"] * (books.party == LENDER.name)
                yield lost == known, (books.wallet, lost, known)
                for name in shown.keys() & loans.keys():
                    right, given = loans[name].figures(day_of(day)), shown[name]
                    yield right.items() <= given.items(), (books.wallet, given, right)
            if other:
                told = ["paid_out"] + ["written_off"] * (books.party == LENDER.name)
                lines = [[to_cents(line[name]) for name in told]
                         for line in books.lines if line["member"] == other]
                yield lines == [[totals[name] for name in told]], (books.wallet, lines, totals)


def servicing_adds_up(seen: Evidence) -> Cases:
    for borrower in BORROWERS:
        entries = on_line(seen, borrower.name)
        for index, wire in enumerate(entries):
            if not wire.get("details", {}).get("hold_surplus"):
                continue
            named, before = loans_named(wire), without_mistakes(entries[:index])
            figures = [loans_of(before)[name].figures(day_of(wire["details"]["value_date"]))
                       for name in named]
            charged = sum(to_cents(one[part])
                          for one in figures for part in ["principal", "interest", "fee"])
            paid = sum(whole_sum(one) for one in [*before, wire]
                       if one["operation"] == "pay" and set(loans_named(one)) & set(named))
            yield to_cents(wire["details"].get("surplus", "0")) == paid - charged, (wire, figures)

        loans, credit = loans_of(entries), credit_of(entries)
        written_off = {name for one in entries if one["operation"] == "write-off"
                       for name in loans_named(one)}
        for books in seen.record.of(LoanBooks):
            other = {LENDER.name: borrower.name, borrower.name: LENDER.name}.get(books.party)
            for line in (line for line in books.lines if line["member"] == other):
                yield to_cents(line.get("credit", "0")) == credit, (books.wallet, line, credit)
            for shown in (one for one in books.loans[max(books.loans)] if one["id"] in loans):
                loan = loans[shown["id"]]
                right = {"principal_waived": loan.principal_waived}
                if shown["id"] in written_off:
                    right["written_off"] = loan.written_off * (books.party == LENDER.name)
                yield ({name: to_cents(shown.get(name, "0")) for name in right} == right
                       ), (books.wallet, shown, right)


def both_sides_have_one_story(seen: Evidence) -> Cases:
    """And each wallet has the restored one's history, whose balances add up."""
    def story(entries: list[View], way: bool) -> list[object]:
        return [(one["receipt"], one["operation"], one["amount"], one["received"] == way)
                for one in entries if one["counterparty"] and one["operation"] not in UNTOLD]
    parties = {party.name: party for party in [LENDER, *BORROWERS]}
    for books in seen.record.of(LoanBooks):
        party, entries = parties[books.party], committed(seen, books.party)
        own = [one for one in books.history
               if one["status"] == "committed" and one["operation"] != "opening"]
        yield [*map(lasting_part, own)] == [*map(lasting_part, entries)], books.wallet
        state = party.opening()
        for entry in own:
            amount = to_cents(entry["amount"])
            state = after(state, entry["operation"], -amount if entry["received"] else amount)
            yield balances_in(entry["balances"]) == state, (books.wallet, entry, state)
        if party.bank:
            yield story(own, True) == story(on_line(seen, party.name), False), books.wallet


def reversals_are_refunded_once(seen: Evidence) -> Cases:
    for borrower in BORROWERS:
        entries = group(on_line(seen, borrower.name), lambda entry: str(entry["operation"]))
        reversed_, refunded = (Counter(one["amount"] for one in entries[operation])
                               for operation in ["reverse", "refund"])
        for amount in (reversed_ | refunded).keys() - {"0.00"}:
            yield reversed_[amount] == refunded[amount], (borrower.name, amount)


def paybacks_are_repaid_once(seen: Evidence) -> Cases:
    """A wallet that was asked to repay them keeps no cash of theirs, and none repays too much."""
    for books in (books for books in seen.record.of(LoanBooks) if books.party != LENDER.name):
        own = [one for one in committed(seen, books.party) if not one["received"]]
        repayments = [one for one in own if one["operation"] == "repay"]
        drawn_again = [one for one in own if one["operation"] == "draw"
                       and not one["ref"].lower().startswith(REF_MARK)]
        paybacks = [one for one in without_mistakes(on_line(seen, books.party))
                    if one["operation"] == "pay" and not one["received"]]
        repaid, drawn, due = (sum(to_cents(one["amount"]) for one in entries)
                              for entries in [repayments, drawn_again, paybacks])
        yield (len({one["ref"] for one in repayments}) == len(repayments)
               and (due if books.repays_unasked else 0) <= repaid - drawn <= due
               ), (books.wallet, repaid, drawn, due)


def closed_reports_never_change(seen: Evidence) -> Cases:
    whole = [read for read in seen.record.of(LoanReport) if read.view["complete"]]
    for first, *later in group(whole, lambda read: (read.party, read.path)).values():
        for read in later:
            yield read.view == first.view, (read, first)


CHECKS = [loan_requests_commit_once, one_copy_says_to_wire, loans_follow_the_manual,
          servicing_adds_up, both_sides_have_one_story, reversals_are_refunded_once,
          paybacks_are_repaid_once, closed_reports_never_change]
