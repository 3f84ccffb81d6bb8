"""Approvers and clerks see all of what they decide on, and no screen hides a slip."""

import unittest
from typing import Any

from selenium import webdriver

from bank_clerks import BANK
from clerk_case import PASSWORD, ClerkCase
from loans_test import Line, day
from local_cluster import validator_name


class ApproversTest(ClerkCase):
    exporters = 1

    def test_an_approver_sees_what_a_correction_is_about(self) -> None:
        line, page = Line(self.cluster, 1, "--fee", "1"), self.page
        loan, unwired = line.lend("INV-7", "5000", 30), line.lend("UNWIRED", "70", 40)
        line.by_bank("pay", "WIRE-88", "--wired", "3000")
        late = line.mill("drawAndPay", {"ref": "LATE", "amount": "900", "counterparty": BANK,
                                        "details": {"due": day(-300)}}, wait=60)["pay"]["payment"]
        self.start_as(BANK)
        self.add_approver("100")
        line.by_bank("extend", "E-1", "--loan", loan, "--due", day(60), exits=3)
        for operation, ref in (("cancel", unwired), ("reverse", "WIRE-88"), ("accept", late["id"])):
            self.command("wallet", operation, ref, exits=3)
        page.click("Sign out")
        self.sign_in("second", PASSWORD)
        page.go("Approvals")
        for ref, facts in (("E-1", rf"{day(60)}.*INV-7 is of \$5,000.00.*now due on {day(30)}"),
                           ("UNWIRED", r"UNWIRED for \$70.00"),
                           ("WIRE-88", r"WIRE-88 for \$3,000.00.*whole wire of \$3,000.00 "
                                       f"for the loan.*value date {day(0)}"),
                           ("LATE", f"{day(-300)}, which has already passed")):
            page.click(f"Approve {ref}")
            page.expect(f"(?s){facts}", "dialog")
            page.click("Cancel", "dialog .buttons")
        page.look("approving-corrections")


class ClerksTest(ClerkCase):
    exporters = 6

    def test_a_wire_is_shown_as_all_that_was_wired_and_a_loan_is_found_by_its_id(self) -> None:
        line, page = Line(self.cluster, 2, "--fee", "1"), self.page
        loan = line.lend("BY-ID", "9000", 30)
        line.by_bank("pay", "ONLY-FEE", "--wired", "50")
        self.start_as(BANK)
        for screen, within in (("History", "#history"), ("Payments", "#paybacks")):
            page.go(screen)
            page.expect(r"ONLY-FEE\s+\$50.00", within)
        page.go("Loans")
        page.fill("main", ref="NO-SUCH")
        page.expect("No loan matches", "#loans")
        page.fill("main", ref=loan)
        page.click("Pay back BY-ID")
        page.fill("dialog", ref="ONLY-FEE", wired="51")
        page.agree()
        self.expect_answer(r"is taken: .*\$50.00")

    def test_a_due_date_that_has_passed_is_pointed_out_to_both_sides(self) -> None:
        self.start_as("exporter-0003")
        self.page.click("Draw and pay", "#entry")
        self.page.fill("#entry", counterparty=BANK)
        self.page.pick(due=day(-300))
        self.enter("LAST-YEAR", "10")
        self.expect_answer("due date had already passed.*Awaits the bank")
        self.start_as(BANK)
        self.page.go("Payments")
        self.page.click("Accept LAST-YEAR")
        self.page.expect("overdue at once", "dialog")

    def test_a_stopped_line_and_a_mistyped_year_are_named(self) -> None:
        Line(self.cluster, 4).by_bank("stop", "S-4")
        self.start_as("exporter-0004")
        self.page.go("Lines")
        self.page.expect("Stopped", "#borrowed")
        self.page.pick(day="0026-01-01")
        self.page.expect("a year from 1971", "#borrowed")
        self.api()("beginImport", "reference,operation,amount,counterparty\n"
                   f"STOPPED,draw-and-pay,10.00,{BANK}\n".encode())
        self.page.go("History")
        self.page.expect("Refused.*while it is stopped", "#history")

    def test_references_that_differ_in_their_spaces_look_different(self) -> None:
        self.start_as("exporter-0005")
        self.command("wallet", "draw", "INV  9", "10")
        self.page.go("History")
        self.page.expect("INV  9", "#history")

    def test_a_double_click_issues_one_token(self) -> None:
        self.start_as("exporter-0005")
        self.api()("addClerk", {"name": "robot", "roles": ["view"]})
        self.page.go("Clerks")
        self.page.expect("robot", "#staff")
        self.page.driver.execute_script("""
            const direct = window.fetch;
            window.asked = 0;
            window.fetch = (path, ...rest) =>
                path.endsWith("/token") ? new Promise(() => ++window.asked) : direct(path, ...rest);
            """)
        actions: Any = webdriver.ActionChains
        actions(self.page.driver).double_click(self.page.driver.find_element(
            "xpath", "//tr[td='robot']//button[.='New API token']")).perform()
        self.assertEqual(self.page.driver.execute_script("return window.asked"), 1)

    def test_a_file_keeps_its_preview_when_the_one_before_it_is_answered(self) -> None:
        self.start_as("exporter-0006")
        self.page.go("Upload")
        self.page.driver.execute_script("""
            const direct = window.fetch;
            const held = new Promise((resolve) => { window.release = resolve; });
            window.fetch = async (path, options) => {
                if (options.method === "POST" && path.includes("/v1/imports?")) await held;
                return direct(path, options);
            };""")
        for name in ("FIRST", "SECOND"):
            file = self.folder / f"{name}.csv"
            file.write_text(f"reference,operation,amount\n{name},draw,{len(name)}.00\n")
            self.page.choose_file(file)
            self.page.expect(f"(?s){name}.*Enter 1 request", "#preview")
            if name == "FIRST":
                self.page.click("Enter 1 request")
        self.page.driver.execute_script("window.release()")
        self.page.expect("1 committed", "#imports")
        self.page.expect("(?s)SECOND.*Enter 1 request", "#preview")

    def choose(self, name: str, rows: str) -> None:
        (file := self.folder / name).write_text(rows)
        self.page.go("Upload")
        self.page.choose_file(file)

    def test_a_preview_counts_no_draw_that_already_stands(self) -> None:
        self.start_as("exporter-0003")
        self.command("wallet", "draw", "DRAWN", "77")
        self.choose("pair.csv",
                    f"reference,operation,amount,counterparty\nDRAWN,draw-and-pay,77.00,{BANK}\n")
        self.page.expect("1 payment", "#preview .tiles")
        self.assertNotIn("draw", self.page.text("#preview .tiles"))

    def test_a_remembered_operation_can_be_set_back(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        page.go("Upload")
        page.click("How to read the file")
        page.pick(operation="draw")
        self.choose("may.csv", "Num,Total\nMAY-1,5.00\n")
        page.click("Confirm and preview")
        page.click("Enter 1 request")
        page.expect("is entered", "#preview")
        self.choose("june.csv", "Num,Total\nJUNE-1,6.00\n")
        page.expect("1 draw", "#preview")
        page.press("[name=operation] [value='']")
        page.expect("Please confirm how to read|operation", "#preview")

    def test_a_row_in_conflict_with_a_commit_offers_no_retry(self) -> None:
        self.start_as("exporter-0005")
        self.command("wallet", "draw", "TAKEN", "5")
        self.api()("beginImport", b"reference,operation,amount\nTAKEN,draw,6.00\n")
        self.page.go("Upload")
        self.page.expect("1 in conflict", "#imports")
        self.assertNotIn("Retry corrected", self.page.text("#imports"))

    def test_lines_say_that_the_ledger_is_out_of_reach(self) -> None:
        self.start_as("exporter-0006")
        self.page.go("Lines")
        self.page.click(f"Draw and pay {BANK}")
        self.addCleanup(self.cluster.run, "start")
        self.cluster.run("stop", "--only", validator_name(0), validator_name(1))
        self.page.fill("dialog", ref="INV-1", amount="10")
        self.page.agree()
        self.page.expect("The ledger is out of reach", "main")


if __name__ == "__main__":
    unittest.main()
