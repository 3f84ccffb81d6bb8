"""Each check finds its fault, once that is written into the record of a sound run.

With `--mixed` that run has a host and loans, and serves the checks that need those.
"""

import copy
import io
import pickle
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from contextlib import redirect_stdout
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

from promises.chain import WINDOW, Act, Ledger, Row
from promises.clerks import FINAL, REF_MARK
from promises.evidence import Evidence, entries_in, key_of
from promises.ledger_checks import wallets_rows
from promises.parties import to_cents, to_text
from promises.plan import NEEDING
from promises.record import (AgendaRead, Audit, BalanceRead, Call, Calm, Decision, Enacted,
                             EventsRead, FeedRead, GovernanceRead, HistoryRead, Knock, LinesRead,
                             LoanBooks, LoanCall, LoanReport, Minority, Mishap, Proposed, Request,
                             Search, Start, StatementRead, StatusRead, Theft, TotalRead, Upload,
                             Wait, WireFile, WiresRead)
from promises.recorder import RESTORED, SOON_S, search
from promises.report import CHECKS, examine, report
from promises.time_checks import statements_given

Event = TypeVar("Event")
Doctor = Callable[[Evidence], None]
DOCTORS: list[tuple[str, Doctor]] = []
SCRATCH = tempfile.TemporaryDirectory(prefix="pledger-doctored-")
IS_MIXED = "--mixed" in sys.argv


def breaks(check: str) -> Callable[[Doctor], None]:
    return lambda doctor: DOCTORS.append((check, doctor))


def last(seen: Evidence, kind: type[Event], **fields: object) -> Event:
    return next(event for event in reversed(seen.record.of(kind))
                if all(getattr(event, name) == value for name, value in fields.items()))


def commit(seen: Evidence) -> Call:
    """The answer for the raw client's newest transaction."""
    return max(seen.answered("committed"), key=lambda call: call.position)


def row(seen: Evidence) -> Row:
    return seen.ledger.rows[commit(seen).position]


def first_entry(seen: Evidence) -> Request:
    """It was answered before any other call about its reference was made."""
    return min(seen.record.of(Request), key=lambda request: request.sent)


def history(seen: Evidence, party: str = "check-exporter-3") -> list[dict[str, Any]]:
    return last(seen, HistoryRead, wallet=f"wallet {party}-{RESTORED}", is_last=True).entries


def draw(seen: Evidence) -> dict[str, Any]:
    """The first, which had ample room."""
    return next(entry for entry in history(seen)
                if (entry["operation"], entry["status"]) == ("draw", "committed"))


def append(seen: Evidence, party: str, operation: str, ref: str, **fields: object) -> None:
    """Ends the party's history with a request of its own that committed."""
    history(seen, party).append(draw(seen) | {
        "operation": operation, "ref": ref, "receipt": {"position": seen.ledger.ends[-1]}} | fields)


def act(seen: Evidence, title: str) -> Act:
    return next(one for one in seen.ledger.acts if one.title.startswith(title))


def filed(seen: Evidence) -> StatementRead:
    return next(read for read in statements_given(seen)
                if read.is_filed and entries_in(read.statement["entries"]))


def loan_books(seen: Evidence, party: str = "loan-bank") -> LoanBooks:
    return last(seen, LoanBooks, wallet=f"wallet {party}-{RESTORED}")


def loan_entry(seen: Evidence, operation: str) -> dict[str, Any]:
    return next(entry for entry in loan_books(seen).history if entry["operation"] == operation)


@breaks("commits_last")
def lose_a_commit(seen: Evidence) -> None:
    row(seen).id = "another"


@breaks("commits_last")
def move_a_commit(seen: Evidence) -> None:
    commit(seen).position += 1


@breaks("refusals_are_final")
def commit_what_was_refused(seen: Evidence) -> None:
    row(seen).id = last(seen, Call, answer="spent").transaction


@breaks("refusals_are_final")
def refuse_again_elsewhere(seen: Evidence) -> None:
    seen.record.of(Call).append(replace(last(seen, Call, answer="spent"), position=1))


@breaks("one_chain")
def replace_a_seal(seen: Evidence) -> None:
    seen.ledger.seals[2].header.hash = "another"


@breaks("reads_are_a_prefix")
def serve_another_file(seen: Evidence) -> None:
    last(seen, FeedRead).fingerprint = "another"


@breaks("reads_are_a_prefix")
def vouch_for_a_fork(seen: Evidence) -> None:
    commit(seen).seal_hash = "another"


@breaks("no_nullifier_twice")
def spend_twice(seen: Evidence) -> None:
    earlier = seen.ledger.rows[seen.answered("committed")[0].position]
    row(seen).nullifiers = row(seen).nullifiers[:-32] + earlier.nullifiers[:32]


@breaks("no_request_key_twice")
def take_a_live_key_again(seen: Evidence) -> None:
    row(seen).keys = seen.ledger.rows[seen.answered("committed")[0].position].keys
    row(seen).anchor = seen.ledger.first - 1


@breaks("no_request_key_twice")
def send_a_request_again_once_its_key_has_expired(seen: Evidence) -> None:
    first, *_, newest = wallets_rows(seen)
    newest.keys = first.keys


@breaks("spent_is_true")
def call_the_winner_spent(seen: Evidence) -> None:
    commit(seen).answer = "spent"


@breaks("only_recent_roots_commit")
def accept_the_65th_root(seen: Evidence) -> None:
    seal = next(seal for seal in seen.ledger.seals if row(seen) in seal.rows)
    row(seen).anchor = seal.header.number - 1 - WINDOW
    if anchor := seen.ledger.seal(row(seen).anchor):
        row(seen).root = anchor.header.root


@breaks("only_recent_roots_commit")
def accept_a_false_root(seen: Evidence) -> None:
    row(seen).root = "another"


@breaks("recent_roots_are_accepted")
def refuse_the_64th_root(seen: Evidence) -> None:
    call = commit(seen)
    made = seen.made[call.transaction]
    call.answer, made.anchor = "stale_root", seen.ledger.heads_at(call.position)[-1] - WINDOW + 1
    if anchor := seen.ledger.seal(made.anchor):
        made.root = anchor.header.root


@breaks("seals_do_not_bunch")
def close_seals_in_a_burst(seen: Evidence) -> None:
    for seal in seen.ledger.seals[-8:]:
        seal.header.time_ms = seen.ledger.seals[-1].header.time_ms


@breaks("transcripts_decide")
def pass_a_counters_cap(seen: Evidence) -> None:
    made = seen.made[commit(seen).transaction]
    made.counter, made.cap = "another", 0


@breaks("transcripts_decide")
def refuse_a_true_transcript(seen: Evidence) -> None:
    commit(seen).answer = "transcript_failed"


@breaks("invalid_means_invalid")
def commit_a_bad_proof(seen: Evidence) -> None:
    seen.made[commit(seen).transaction].flaw = "proof"


@breaks("nothing_is_dropped")
def never_answer_a_transaction(seen: Evidence) -> None:
    resent = next(made for made in seen.made.values() if made.is_resent)
    for call in seen.calls_of[resent.id]:
        call.answer = "unknown"


@breaks("not_taken_means_not_taken")
def commit_what_got_busy(seen: Evidence) -> None:
    for call in seen.calls_of[commit(seen).transaction]:
        call.answer = "busy"


@breaks("confirms_are_current")
def confirm_from_a_stale_replica(seen: Evidence) -> None:
    confirm = last(seen, Call, answer="confirmed")
    confirm.position = max(call.position for call in seen.answered("committed")
                           if call.done < confirm.sent)


@breaks("order_follows_time")
def commit_before_what_was_confirmed(seen: Evidence) -> None:
    commit(seen).position = seen.answered("confirmed")[0].position - 1


@breaks("minorities_refuse")
def commit_in_a_minority(seen: Evidence) -> None:
    cut = last(seen, Minority)
    cut.validators = [one for one in range(3) if one not in cut.validators]


@breaks("one_leader_a_term")
def elect_two_leaders(seen: Evidence) -> None:
    reads = seen.record.of(StatusRead)
    leader = next(read for read in reads if read.leads_term)
    reads.append(replace(leader, validator=leader.validator + 1))


@breaks("validators_recover")
def leave_a_validator_behind(seen: Evidence) -> None:
    last(seen, StatusRead, is_last=True).ready = False


@breaks("coded_history_is_served")
def lose_a_coded_seal(seen: Evidence) -> None:
    last(seen, StatusRead, is_last=True).coded_through = seen.ledger.first
    reads = seen.record.of(FeedRead)
    reads[:] = [read for read in reads if read.seal != seen.ledger.first]


@breaks("audits_agree")
def audit_to_another_digest(seen: Evidence) -> None:
    audit = last(seen, Audit)
    audit.output = audit.output.replace("digest: ", "digest: 0")


@breaks("nothing_private_shows")
def log_a_reference(seen: Evidence) -> None:
    log = Path(SCRATCH.name) / "log"
    log.write_text(f"refused {REF_MARK.upper()}-7\n")
    seen.record.of(Search).append(search(log))


@breaks("transactions_are_alike")
def send_a_longer_transaction(seen: Evidence) -> None:
    next(one for one in wallets_rows(seen) if not one.is_post and not one.lock).size += 1


@breaks("no_value_repeats")
def use_a_box_again(seen: Evidence) -> None:
    first, *_, newest = wallets_rows(seen)
    newest.samples = newest.samples[:-8] + first.samples[-8:]


@breaks("nothing_crashes_or_hangs")
def crash(seen: Evidence) -> None:
    seen.record.of(Mishap).append(Mishap("a validator ended by itself"))


@breaks("exactly_once")
def draw_twice(seen: Evidence) -> None:
    history(seen).append(draw(seen))


@breaks("exactly_once")
def draw_what_nobody_asked_for(seen: Evidence) -> None:
    draw(seen)["ref"] = "another"


@breaks("exactly_once")
def enter_what_was_called_a_conflict(seen: Evidence) -> None:
    for request in seen.requests_of[key_of(last(seen, Request, status="committed"))]:
        request.status = "conflict"


@breaks("answers_are_the_ledgers")
def show_a_success_as_a_failure(seen: Evidence) -> None:
    last(seen, Request, status="committed").status = "refused"


@breaks("receipts_name_transactions")
def give_anothers_receipt(seen: Evidence) -> None:
    draw(seen)["receipt"]["position"] = commit(seen).position


@breaks("conflicts_are_real")
def call_a_new_request_a_conflict(seen: Evidence) -> None:
    first_entry(seen).status = "conflict"


@breaks("repeats_are_flagged")
def call_a_new_request_a_repeat(seen: Evidence) -> None:
    first_entry(seen).repeat = True


@breaks("repeats_are_flagged")
def call_a_repeat_new(seen: Evidence) -> None:
    shown = last(seen, Request, status="committed")
    seen.record.of(Request).append(replace(shown, verb="enter", sent=shown.done + 1, repeat=False))


@breaks("every_request_is_answered")
def leave_a_request_pending(seen: Evidence) -> None:
    for request in seen.requests_of[key_of(last(seen, Request))]:
        request.status = "pending" if request.status in FINAL else request.status


@breaks("requests_end_soon")
def answer_long_after_the_last_fault(seen: Evidence) -> None:
    last(seen, Wait, party="check-exporter-3").end += SOON_S


@breaks("requests_end_soon")
def stall_until_the_next_fault(seen: Evidence) -> None:
    calm, wait = seen.record.of(Calm)[0], last(seen, Wait, party="check-exporter-3")
    wait.start, wait.end = calm.start - 1, calm.start + SOON_S + 1
    calm.end = wait.end


@breaks("saved_requests_are_kept")
def forget_a_saved_request(seen: Evidence) -> None:
    last(seen, Request, verb="ask").status = "not_found"


@breaks("saved_requests_finish_alone")
def wait_for_the_clerk_to_come_back(seen: Evidence) -> None:
    for request in seen.record.of(Request):
        if request.verb == "come_back":
            request.status = "pending"


@breaks("limits_hold")
def overdraw(seen: Evidence) -> None:
    draw(seen)["amount"] = "99999999.00"


@breaks("refusals_are_deserved")
def take_a_busy_note_for_no_room(seen: Evidence) -> None:
    draw(seen).update(status="refused", reason={"code": "no_room"})


@breaks("refusals_are_deserved")
def blame_a_pair_for_no_cash(seen: Evidence) -> None:
    for operation in ["draw", "pay"]:
        append(seen, "check-exporter-3", operation, "pair", amount="99999999.00")
    append(seen, "check-exporter-3", "repay", "beside", amount="0.00", status="refused",
           reason={"code": "no_cash"})


@breaks("what_is_sent_arrives")
def receive_a_cent_more(seen: Evidence) -> None:
    entry = next(entry for read in seen.record.of(HistoryRead) for entry in read.entries
                 if read.is_last and read.wallet.endswith(RESTORED) and entry["received"])
    entry["amount"] = to_text(to_cents(entry["amount"]) + 1)


@breaks("balances_are_a_prefix")
def show_balances_without_an_answered_draw(seen: Evidence) -> None:
    read = last(seen, BalanceRead, wallet="wallet check-bank-2-0")
    read.balances = list(seen.books[read.party].states[0])


@breaks("history_is_a_prefix")
def leave_a_gap_in_the_history(seen: Evidence) -> None:
    del last(seen, HistoryRead, wallet="wallet check-bank-2-0", is_last=False).entries[-2]


@breaks("history_is_a_prefix")
def show_an_old_history_after_a_start(seen: Evidence) -> None:
    """It has shown nothing before, so only its start says that this is old."""
    restored = last(seen, Start, wallet=f"wallet check-exporter-3-{RESTORED}")
    seen.record.of(HistoryRead).append(HistoryRead(
        "check-exporter-3", restored.wallet, restored.time + 0.001, restored.time + 0.002, []))


@breaks("copies_agree")
def miss_an_entry_in_a_restore(seen: Evidence) -> None:
    history(seen).remove(draw(seen))


@breaks("copies_agree")
def keep_a_note_locked(seen: Evidence) -> None:
    last(seen, BalanceRead, is_last=True).available -= 1


@breaks("commits_stay_shown")
def show_a_commit_as_pending_again(seen: Evidence) -> None:
    shown = last(seen, Request, status="committed")
    seen.record.of(Request).append(replace(shown, sent=shown.done + 1, status="pending"))


@breaks("commits_stay_shown")
def start_without_another_copys_commit(seen: Evidence) -> None:
    shown = last(seen, Request, status="committed")
    seen.record.of(Start).append(Start("another", shown.done + 1))
    seen.record.of(Request).append(
        replace(shown, wallet="another", sent=shown.done + 2, status="not_found"))


@breaks("approvals_come_first")
def send_without_approval(seen: Evidence) -> None:
    for request in seen.record.of(Request):
        request.verb = request.verb.replace("approve", "reject")


@breaks("approvals_come_first")
def send_after_an_approval_that_failed(seen: Evidence) -> None:
    for request in seen.record.of(Request):
        if request.verb == "approve":
            request.status = "not_awaiting_approval"


@breaks("refusals_stay_shown")
def put_a_rejected_request_before_the_approvers_again(seen: Evidence) -> None:
    shown = next(one for one in seen.record.of(Request) if one.status == "declined" and all(
        other.verb != "try_again" for other in seen.requests_of[key_of(one)]))
    seen.record.of(Request).append(replace(shown, sent=shown.done + 1, status="awaiting_approval"))


@breaks("expired_keys_change_nothing")
def answer_a_late_repeat_afresh(seen: Evidence) -> None:
    repeat = last(seen, Request, verb="enter", status="committed", clerk="admin")
    seal = seen.ledger.seal_of(repeat.position)
    assert seal is not None
    seal.header.number -= WINDOW + 1
    repeat.position = seen.ledger.ends[-1]


@breaks("rejections_are_asked_for")
def call_a_rejection_a_withdrawal(seen: Evidence) -> None:
    for request in seen.record.of(Request):
        request.verb = request.verb.replace("withdraw", "reject")


def overtake(seen: Evidence, refs: list[str], stores: list[int]) -> None:
    """The first row of a file that came after the ledger's last act, and went to these stores."""
    party, now = "check-exporter-5", max(call.done for call in seen.record.of(Request))
    append(seen, party, "draw", refs[0], status="rejected", reason={"code": "overtaken"},
           receipt={"position": seen.taken.most[-1] + seen.ledger.ends[-1]})
    seen.record.of(HistoryRead).append(HistoryRead(party, "", now, now, history(seen, party)[-1:]))
    calls: list[Request | Upload] = [*seen.record.of(Request), *seen.record.of(Upload)]
    for call in calls:
        if call.party == party:
            call.wallet, call.store = "", 0
    seen.record.of(Upload).extend(Upload(party, "", store, [], "", {}, now) for store in stores)
    seen.record.of(Request).extend(
        Request(party, "", -1, "", "upload", "draw", ref, 1, None, now + 1, now + 1, "in_a_file")
        for ref in refs)


@breaks("rejections_are_asked_for")
def overtake_a_row_for_no_cause(seen: Evidence) -> None:
    overtake(seen, ["overtaken", "later"], [0])


@breaks("rejections_are_asked_for")
def overtake_a_row_that_has_none_below_it(seen: Evidence) -> None:
    overtake(seen, ["overtaken"], [0, 1])


@breaks("rejections_are_on_the_ledger")
def call_a_rejection_final_that_lost_to_an_approval(seen: Evidence) -> None:
    last(seen, Request, party="check-exporter-3", status="committed").status = "declined"


@breaks("files_run_in_order")
def let_a_later_row_overtake(seen: Evidence) -> None:
    for upload in seen.record.of(Upload):
        upload.store = 0
        upload.rows.sort()


@breaks("files_run_in_order")
def refuse_a_covered_row_after_a_barred_one(seen: Evidence) -> None:
    party = "check-exporter-5"
    for ref, reason in [("barred", "frozen"), ("covered", "no_room")]:
        append(seen, party, "draw", ref, amount="0.00", status="refused", reason={"code": reason})
    seen.record.of(Upload).append(
        Upload(party, "", 0, [["draw", "barred", 0], ["draw", "covered", 0]], "finished", {}))


@breaks("clerks_are_named_truly")
def name_another_clerk(seen: Evidence) -> None:
    draw(seen)["entered_by"] = "another"


@breaks("ended_tokens_stay_ended")
def admit_a_token_from_before_a_restore(seen: Evidence) -> None:
    last(seen, Knock, what="ended_token").status = 200


@breaks("sessions_last")
def sign_a_clerk_out(seen: Evidence) -> None:
    last(seen, Knock, what="ended_token").what = "session"


@breaks("restores_await_confirmation")
def take_a_request_before_the_confirmation(seen: Evidence) -> None:
    last(seen, Knock, what="unconfirmed").status = 202


@breaks("time_never_runs_ahead")
def follow_a_fast_clock(seen: Evidence) -> None:
    for seal in seen.ledger.seals[len(seen.ledger.seals) // 2:]:
        seal.header.time_ms += 3_600_000


@breaks("nothing_is_backdated")
def follow_a_slow_clock(seen: Evidence) -> None:
    for seal in seen.ledger.seals:
        seal.header.time_ms -= 30_000


@breaks("rejected_means_not_sent")
def reject_what_committed(seen: Evidence) -> None:
    shown = last(seen, Request, status="committed")
    seen.record.of(Request).append(replace(shown, sent=shown.done + 1, status="rejected"))


@breaks("files_add_up")
def count_a_row_that_never_committed(seen: Evidence) -> None:
    upload = last(seen, Upload, status="finished")
    upload.rows, upload.party = [["draw", draw(seen)["ref"], 0]], "check-exporter-3"
    upload.tally = {"committed": 1}


@breaks("saved_files_are_finished")
def forget_a_file(seen: Evidence) -> None:
    upload = last(seen, Upload, status="finished")
    seen.record.of(Upload).extend([replace(upload, status="pending"),
                                   replace(upload, status="not_found"), upload])


@breaks("events_resume")
def repeat_an_event(seen: Evidence) -> None:
    entries = last(seen, EventsRead).entries
    entries.append(entries[-1])


@breaks("entries_never_change")
def stream_other_balances(seen: Evidence) -> None:
    last(seen, EventsRead).entries[-1]["balances"]["cash"] += "0"


@breaks("entries_are_dated_by_seals")
def date_a_restored_entry_today(seen: Evidence) -> None:
    draw(seen)["time"] = history(seen)[-1]["time"]


@breaks("statements_add_up")
def drop_a_statements_entry(seen: Evidence) -> None:
    del filed(seen).statement["entries"][-1]


@breaks("statements_add_up")
def close_a_period_that_the_wallet_has_not_read(seen: Evidence) -> None:
    read = next(read for read in statements_given(seen) if read.party == "check-exporter-3")
    read.statement["until"] = "2999-01-01T00:00:00.000Z"


@breaks("statements_cover_what_was_asked")
def call_an_open_period_complete(seen: Evidence) -> None:
    next(read for read in statements_given(seen) if not read.until).statement["complete"] = True


@breaks("statements_partition")
def put_an_entry_in_two_statements(seen: Evidence) -> None:
    entries = filed(seen).statement["entries"]
    entries.append(entries[-1])


@breaks("statements_never_change")
def give_a_period_another_entry_later(seen: Evidence) -> None:
    again = copy.deepcopy(filed(seen))
    del again.statement["entries"][-1]
    seen.record.of(StatementRead).append(again)


@breaks("payments_are_decided_once")
def accept_a_payment_that_was_returned(seen: Evidence) -> None:
    for verb in ["return", "accept"]:
        append(seen, "check-bank-1", verb, "P7-0")


@breaks("payments_are_decided_once")
def cancel_an_acceptance_that_nothing_overtook(seen: Evidence) -> None:
    for verb in ["accept", "cancel"]:
        append(seen, "check-bank-1", verb, "P7-0")


@breaks("payments_are_shown_truly")
def show_a_payment_as_decided_otherwise(seen: Evidence) -> None:
    payment = next(entry["payment"] for entry in history(seen) if "payment" in entry)
    payment["status"] = "returned" if payment["status"] == "accepted" else "accepted"


@breaks("only_reversed_repeats_fail")
def call_a_stop_undone_that_nothing_followed(seen: Evidence) -> None:
    seen.record.of(Request).append(replace(last(seen, Request, status="committed"), is_undone=True,
                                           operation="stop", position=seen.ledger.ends[-1]))


@breaks("reversed_repeats_fail")
def show_a_stop_that_was_resumed_as_a_success(seen: Evidence) -> None:
    for request in seen.record.of(Request):
        request.is_undone = False


@breaks("one_clerk_is_told_to_wire")
def tell_two_clerks_that_they_accepted(seen: Evidence) -> None:
    seen.record.of(Decision).extend([Decision("check-bank-1", "p7-0", "accept", True, True)] * 2)


@breaks("lines_agree")
def show_a_borrower_another_line(seen: Evidence) -> None:
    line = last(seen, LinesRead, party="check-exporter-3").book["borrowed"][0]
    line["limit"] = to_text(to_cents(line["limit"]) + 1)


@breaks("lines_are_not_exceeded")
def accept_a_payment_on_a_stopped_line(seen: Evidence) -> None:
    borrower = {"counterparty": "check-exporter-3"}
    append(seen, "check-bank-2", "stop", "another", **borrower)
    append(seen, "check-bank-2", "pay", "A", received=True, payment={"id": "P7-0"}, **borrower)
    append(seen, "check-bank-2", "accept", "P7-0", **borrower)


@breaks("the_excess_goes_back")
def keep_another_banks_room(seen: Evidence) -> None:
    append(seen, "check-bank-1", "release", "another", received=True, amount="99999.00",
           counterparty="check-exporter-3")


@breaks("the_excess_goes_back")
def keep_a_payment_beyond_its_line(seen: Evidence) -> None:
    append(seen, "check-bank-1", "pay", "another", received=True, amount="99999.00",
           counterparty="check-exporter-3", payment={"id": "P7-0"})


@breaks("cuts_are_released_once")
def release_a_cut_again(seen: Evidence) -> None:
    append(seen, "check-exporter-3", "release", "CUT P7-0", amount="99999.00")


@breaks("payments_wait_for_their_draws")
def pay_though_the_draw_failed(seen: Evidence) -> None:
    seen.record.of(Request).append(replace(last(seen, Request, verb="draw_and_pay"), ref="another",
                                           party="check-exporter-3", operation="pay"))
    append(seen, "check-exporter-3", "pay", "another")


@breaks("payments_wait_for_their_draws")
def pay_in_a_later_transaction(seen: Evidence) -> None:
    ref = draw(seen)["ref"]
    seen.record.of(Request).append(replace(last(seen, Request, verb="draw_and_pay"), ref=ref,
                                           party="check-exporter-3", operation="pay"))
    append(seen, "check-exporter-3", "pay", ref)


@breaks("loan_requests_commit_once")
def reverse_twice(seen: Evidence) -> None:
    loan_books(seen).history.append(loan_entry(seen, "reverse"))


@breaks("loan_requests_commit_once")
def commit_another_rate(seen: Evidence) -> None:
    loan_entry(seen, "terms")["details"]["rate"] = "13"


@breaks("loan_requests_commit_once")
def refuse_a_covered_loan_request(seen: Evidence) -> None:
    call = last(seen, LoanCall, status="committed")
    call.status = call.view["status"] = "refused"


@breaks("loan_requests_commit_once")
def ask_for_a_format_that_the_ledger_has(seen: Evidence) -> None:
    call = next(one for one in seen.record.of(LoanCall) if one.order["operation"] == "reprice")
    seen.record.of(LoanCall).append(replace(call, status="old_format", view={}))


@breaks("one_copy_says_to_wire")
def tell_another_copy_to_wire(seen: Evidence) -> None:
    told = next(one for one in seen.record.of(LoanCall) if "'by': 'you'" in str(one.view))
    seen.record.of(LoanCall).append(replace(told, wallet="another"))


@breaks("loans_follow_the_manual")
def charge_a_cent_more(seen: Evidence) -> None:
    books = last(seen, LoanBooks, wallet="wallet loan-exporter-3-0")
    for loan in books.loans[max(books.loans)]:
        loan["interest"] = to_text(to_cents(loan["interest"]) + 1)


@breaks("loans_follow_the_manual")
def overlook_a_reversal(seen: Evidence) -> None:
    loan_books(seen).history.remove(loan_entry(seen, "reverse"))


@breaks("loans_follow_the_manual")
def leave_out_a_line(seen: Evidence) -> None:
    loan_books(seen, "loan-exporter-2").lines.clear()


@breaks("servicing_adds_up")
def hold_a_cent_too_much(seen: Evidence) -> None:
    wire = next(one["details"] for one in loan_books(seen).history
                if one.get("details", {}).get("hold_surplus"))
    wire["interest"] = to_text(to_cents(wire["interest"]) - 1)


@breaks("servicing_adds_up")
def show_a_borrower_another_credit(seen: Evidence) -> None:
    for line in loan_books(seen, "loan-exporter-2").lines:
        line["credit"] = "0.07"


@breaks("loans_follow_the_manual")
def lose_a_repricing(seen: Evidence) -> None:
    loan_books(seen).history.remove(loan_entry(seen, "reprice"))


@breaks("both_sides_have_one_story")
def hide_a_row_from_a_light_wallet(seen: Evidence) -> None:
    last(seen, LoanBooks, wallet="wallet loan-exporter-2-0").history.pop(1)


@breaks("reversals_are_refunded_once")
def refund_twice(seen: Evidence) -> None:
    loan_books(seen).history.append(loan_entry(seen, "refund"))


@breaks("paybacks_are_repaid_once")
def repay_more_than_came_back(seen: Evidence) -> None:
    loan_books(seen, "loan-exporter-1").history.append(
        draw(seen) | {"operation": "repay", "ref": "PAYBACK P1-0", "amount": "9999999.00"})


@breaks("closed_reports_never_change")
def change_a_closed_report(seen: Evidence) -> None:
    read = next(one for one in seen.record.of(LoanReport) if one.view["complete"])
    seen.record.of(LoanReport).append(replace(read, view=read.view | {"loans": None}))


def wire_file(seen: Evidence) -> WireFile:
    return next(file for file in seen.record.of(WireFile) if file.transfers)


def wire_order(seen: Evidence) -> dict[str, Any]:
    file = wire_file(seen)
    return next(one for one in last(seen, WiresRead, party=file.party).orders
                if one["id"] == file.transfers[0]["order"])


@breaks("payments_are_given_out_once")
def put_an_order_in_a_second_file(seen: Evidence) -> None:
    seen.record.of(WireFile).append(replace(wire_file(seen), message="another"))


@breaks("payments_are_given_out_once")
def tell_a_clerk_to_wire_the_hubs_payment(seen: Evidence) -> None:
    seen.record.of(Decision).append(Decision(
        wire_file(seen).party, wire_order(seen)["payment"].lower(), "accept", True, True, "you"))


@breaks("only_acceptances_are_wired")
def wire_a_cent_more(seen: Evidence) -> None:
    wire_file(seen).transfers[0]["amount"] += 1


@breaks("wire_files_never_change")
def empty_a_file_that_is_asked_for_again(seen: Evidence) -> None:
    file = replace(wire_file(seen), store=0)
    seen.record.of(WireFile).extend([file, replace(file, transfers=[])])


@breaks("orders_are_shown_truly")
def leave_a_debited_order_in_doubt(seen: Evidence) -> None:
    wire_order(seen)["status"] = "unknown"


@breaks("orders_are_shown_truly")
def confirm_an_order_that_never_went(seen: Evidence) -> None:
    last(seen, WiresRead).orders.append(wire_order(seen) | {"id": "another"})


@breaks("sign_ons_last_until_removal")
def forget_who_has_signed_on(seen: Evidence) -> None:
    last(seen, Knock, what="ended_token").what = "signed_on"


@breaks("sign_ons_last_until_removal")
def let_a_removed_visitor_back_in(seen: Evidence) -> None:
    seen.record.of(Knock).append(Knock("a group", "signed_on_and_removed", 0, 200))


@breaks("acts_pass_once")
def pass_an_act_again(seen: Evidence) -> None:
    seen.ledger.seals[-1].acts.append(act(seen, "Freeze"))


@breaks("acts_pass_once")
def leave_a_signed_proposal_on_the_agenda(seen: Evidence) -> None:
    last(seen, Enacted).act += 1


@breaks("acts_need_a_majority")
def count_a_signature_twice(seen: Evidence) -> None:
    act(seen, "Freeze").signers -= 1


@breaks("overtaken_proposals_stay_void")
def let_a_kept_freeze_undo_the_reopening(seen: Evidence) -> None:
    kept = next(one for one in seen.record.of(Proposed) if one.action == "freeze")
    seen.ledger.seals[-1].acts.append(Act(seen.ledger.ends[-1], kept.act, "Freeze the pool", 2))


@breaks("posts_are_shown")
def lose_a_posted_proposal(seen: Evidence) -> None:
    last(seen, AgendaRead).agenda.clear()


@breaks("governance_is_current")
def show_a_retired_bank_as_it_was(seen: Evidence) -> None:
    last(seen, GovernanceRead).sent = float("inf")
    last(seen, GovernanceRead).view["retired"] = []


@breaks("bars_hold")
def draw_in_a_frozen_pool(seen: Evidence) -> None:
    draw(seen)["receipt"]["position"] = act(seen, "Freeze").position + 1


@breaks("bars_hold")
def refuse_for_a_freeze_that_has_ended(seen: Evidence) -> None:
    append(seen, "check-exporter-3", "draw", "late", status="refused", reason={"code": "frozen"})


@breaks("locks_hold")
def repay_while_locked(seen: Evidence) -> None:
    append(seen, "check-exporter-6", "repay", "locked",
           receipt={"position": act(seen, "Give").position})


@breaks("locks_hold")
def draw_with_the_old_seed(seen: Evidence) -> None:
    append(seen, "check-exporter-6", "draw", last(seen, Theft).ref)


@breaks("old_keys_read_nothing_new")
def read_on_with_the_old_key(seen: Evidence) -> None:
    last(seen, HistoryRead, wallet="wallet check-exporter-6-0").entries.append(
        draw(seen) | {"receipt": {"position": act(seen, "Give").position + 1}})


@breaks("totals_open_to_the_cent")
def open_a_cent_more(seen: Evidence) -> None:
    last(seen, TotalRead).outstanding += 1


class Doctored(unittest.TestCase):
    def test_each_check_finds_its_fault(self) -> None:
        checks = {check.__name__: check for check in CHECKS}
        self.assertEqual({name for name, _ in DOCTORS}, set(checks))
        sound = pickle.dumps(Evidence.load(Path(SCRATCH.name) / "record"))
        for name, doctor in DOCTORS:
            if (name in NEEDING["loans"]) != IS_MIXED:
                continue
            with self.subTest(doctor.__name__):
                doctored = pickle.loads(sound)  # Several times as fast as deepcopy.
                doctor(doctored)
                seen = Evidence(doctored.record, Ledger(doctored.ledger.seals))
                self.assertTrue(examine(checks[name], seen).broken)

    def test_a_run_whose_ledger_could_not_be_copied_is_still_judged(self) -> None:
        record = Evidence.load(Path(SCRATCH.name) / "record").record
        record.of(Mishap).append(Mishap("no validator served seal 1"))
        with redirect_stdout(io.StringIO()) as output:
            self.assertFalse(report(Evidence(record, Ledger([]))))
        self.assertIn("kept    one_leader_a_term", output.getvalue())
        self.assertIn("BROKEN  nothing_crashes_or_hangs", output.getvalue())

    def test_a_promise_that_the_run_was_meant_to_try_must_meet_a_case(self) -> None:
        seen = Evidence.load(Path(SCRATCH.name) / "record")
        seen.record.of(Minority).clear()
        with redirect_stdout(io.StringIO()) as output:
            self.assertFalse(report(seen))
        self.assertRegex(output.getvalue(), "(?s)UNTRIED minorities_refuse.*No promise was broken")


if __name__ == "__main__":
    faults = (["kill_the_host", "rebuild_the_host", "--mixed"] if IS_MIXED
              else ["cut_off_a_minority", "kill_validators", "kill_wallets", "roll_back_wallets",
                    "roll_back_orders_that_have_gone", "--hub"])
    with SCRATCH:
        status = subprocess.run(
            [sys.executable, "-B", "-m", "faults", "tour", "--validators=3", "--keep", SCRATCH.name,
             "--only", *faults]).returncode
        if status != 0:
            sys.exit(status)
        unittest.main(argv=sys.argv[:1] + ["-k", "each_check"] * IS_MIXED)
