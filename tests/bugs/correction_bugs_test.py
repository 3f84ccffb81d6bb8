"""Bugs that a clerk meets when correcting a row, sending a file again or changing a line."""

import unittest
from typing import Any

from bug_case import main, staged
from clerk import need
from clerk_bugs_test import HEADINGS
from month_end_test import SET_CLOCK
from page_bugs_test import sign_in_at_the_bank
from stage import BANK, FIRM, Party, Stage, call, day


def send_file(party: Party, target: str, *lines: str) -> tuple[int, Any]:
    return call(party, "POST", target, "\n".join(lines).encode())


class Bugs(unittest.TestCase):
    @staged()
    def test_CELL_14_a_corrected_row_is_compared_as_a_new_one_is(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        self.assertEqual(firm.enter("draw", "417", "125000000000")["status"], "refused")
        firm.commit("draw", "000417", "1250")
        corrected = (HEADINGS, "417,draw,,1250.00")
        status, answer = send_file(firm, "/v1/imports", *corrected)
        self.assertEqual((status, answer.get("error", {}).get("lookalikes")), (422, "2"))
        self.assertEqual(send_file(firm, "/v1/imports?different_rows=2", *corrected)[0], 202)
        self.assertEqual(send_file(firm, "/v1/imports", HEADINGS, "417,draw,,125000000000")[0], 202)

    @staged()
    def test_CELL_15_an_upload_that_is_sent_again_leaves_out_the_same(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        payment = stage.firm.ask_for("INV-8", "500", details={"due": day(20)})
        rows = (f"{HEADINGS},New Due Date,Invoice", f"E-1,extend-loan,{FIRM},,{day(40)},INV-8",
                f"{payment},accept,{FIRM},500.00,,")
        _, preview = send_file(bank, "/v1/import-previews?bad_rows=leave_out", *rows)
        target = f"/v1/imports?bad_rows=leave_out&reading={preview['reading']}"
        _, first = send_file(bank, target, *rows)
        self.assertEqual((first["rows"], first["left_out"]), (1, 1))
        self.assertEqual(bank.outcome("accept", payment)["status"], "committed")
        bank.catch_up()
        status, second = send_file(bank, target, *rows)
        self.assertEqual((status, second.get("id")), (200, first["id"]))
        _, other = send_file(bank, target, *rows, f"G-2,grant,{FIRM},5.00,,")
        self.assertEqual(other["error"]["code"], "reading_changed")

    @staged()
    def test_CELL_16_a_corrected_row_may_be_stated_to_be_different(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        self.assertEqual(firm.enter("draw", "INV-7", "125000000000")["status"], "refused")
        firm.commit("draw", "INV 7", "1250")
        file = stage.write(f"{HEADINGS}\nINV-7,draw,,1250.00")
        done = firm.attempt("import", file, "--try-again", "--different-rows", "2")
        self.assertEqual(done.returncode, 0, done.stdout)

    @staged()
    def test_ANSWER_52_a_retry_repeats_no_request_with_more_zeros(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        self.assertEqual(firm.enter("draw", "417", "125000000000")["status"], "refused")
        _, upload = send_file(firm, "/v1/imports", HEADINGS, "417,draw,,1250.00")
        firm.commit("draw", "000417", "1250")
        _, retry = call(firm, "POST", f"/v1/imports/{upload['id']}/retry?rows=corrected", {})
        need(lambda: firm("showImport", id=retry["id"])["pending"] == 0, "the retry to end")
        self.assertEqual(firm("showBalances")["drawn"], "1250.00")
        for words in (("417", "1250", "--try-again"), ("INV-0417", "1250")):
            self.assertIn("may repeat", firm.attempt("wallet", "draw", *words).stdout)

    @staged()
    def test_ANSWER_41_a_look_up_shows_every_try(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        self.assertEqual(firm.enter("repay", "INV-7", "40")["status"], "refused")
        firm.commit("draw", "INV-7", "100")
        firm.command("wallet", "repay", "INV-7", "60", "--try-again")
        self.assertRegex(firm.command("wallet", "show", "repay", "INV-7"),
                         r"try 1: repay INV-7 40.00: refused.*\ntry 2: .* 60.00: committed")

    @staged()
    def test_PAGE_11_a_past_day_offers_no_change_to_a_line(self, stage: Stage) -> None:
        stage.start_all()
        page = sign_in_at_the_bank(stage)
        page.go("Lines")
        page.expect("Terms", "#lines")
        page.driver.execute_script(SET_CLOCK, f"{day(4)}T12:00Z")
        page.pick(day=day(1))
        page.persist(lambda: FIRM in (shown := page.text("#lines")) and "Terms" not in shown,
                     "the line without its buttons")
        page.pick(day="")
        page.expect("Terms", "#lines")

    @staged(banks=2)
    def test_PAGE_12_a_loan_that_was_partly_set_off_can_be_undone(self, stage: Stage) -> None:
        stage.start_all()
        bank, other = stage.bank, stage.party("bank-02")
        bank.commit("grant", "G-1", "1000", "bank-02")
        other.commit("grant", "G-2", "1000", BANK)
        bank.catch_up()
        other.accept(bank.ask_for("L-1", "200", counterparty="bank-02"))
        other.catch_up()
        bank.accept(other.ask_for("L-2", "500"))
        page = sign_in_at_the_bank(stage)
        page.go("Loans")
        page.click("Details L-2")
        page.click("Undo acceptance L-2")
        page.expect("Nobody wires", "dialog")
        self.assertIn("$500.00", page.agree())
        page.expect("Committed", ".entered")


if __name__ == "__main__":
    main()
