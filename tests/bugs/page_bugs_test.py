"""Cases of bugs of the clerks' page."""

import unittest
from pathlib import Path

from browser import Browser
from bug_case import main, staged
from stage import BANK, FIRM, Stage, need


def open_browser(stage: Stage, authority: Path | None = None) -> Browser:
    page = Browser(stage.new_path().parent, authority)
    stage.cleanup.callback(page.driver.quit)
    return page


def sign_in_at_the_bank(stage: Stage) -> Browser:
    page, login = open_browser(stage), stage.cluster.login(BANK)
    page.driver.get(f"https://{login['wallet']}/")
    page.fill(".sign-in", name="admin", password=login["password"] + "\n")
    page.expect("admin", ".who")
    return page


class Bugs(unittest.TestCase):
    @staged()
    def test_SCREEN_1_an_approver_is_told_which_loans_a_reversal_is_for(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        for invoice in ("INV-OLD", "INV-A", "INV-B"):
            bank.accept(stage.firm.ask_for(invoice, "500"))
        bank.commit("pay", "WIRE-1", "", FIRM, wired="1000", invoices=["INV-A", "INV-B"])
        bank.commit("pay", "WAIVER-1", "", FIRM, waived="300", invoice="INV-OLD")
        bank.hire("ana", "approve")
        bank("setPolicy", {"approval_above": "100"})
        bank.enter("reverse", "WIRE-1", wait=0)
        bank.enter("reverse", "WAIVER-1", wait=0)
        bank.accept(stage.firm.ask_for("INV-C", "90"))
        bank.enter("pay", "WIRE-2", "", FIRM, wired="290", invoices=["INV-C", "INV-OLD"], wait=0)
        page = sign_in_at_the_bank(stage)
        page.go("Approvals")
        page.expect(r"the whole wire of \$1,000.00 for the loans INV-A, INV-B", "#approvals")
        page.expect(r"the whole waiver of \$300.00 for the loan INV-OLD", "#approvals")
        page.expect("It is for the loans INV-C, INV-OLD.", "#approvals")

    @staged()
    def test_SCREEN_6_a_box_of_a_clerks_roles_keeps_the_focus_once_it_is_ticked(
            self, stage: Stage) -> None:
        stage.start_all()
        stage.bank.hire("zoe", "view")
        page = sign_in_at_the_bank(stage)
        page.go("Clerks")
        page.expect("zoe", "#staff")
        box = "#staff tr:last-child [value=enter]"
        page.persist(lambda: page.find(box).send_keys(" ") or True, "zoe's box")
        need(lambda: "enter" in stage.bank("listClerks")["clerks"][-1]["roles"], "the role")
        stage.bank.hire("abel", "view")  # It shows once the list has been read again.
        page.expect("abel", "#staff")
        has_focus = page.driver.execute_script(
            "return document.activeElement.matches(arguments[0])", box)
        self.assertTrue(has_focus, "the next Tab starts at the first clerk of the list")

    @staged()
    def test_PAGE_3_a_cancellation_names_the_clerk_who_made_it(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        bank.accept(payment := stage.firm.ask_for("INV-7", "900"))
        bank.hire("ruth", "enter")("enterRequest", {"operation": "cancel", "ref": payment}, wait=60)
        page = sign_in_at_the_bank(stage)
        page.go("Payments")
        page.expect("acceptance was cancelled", "#payments")
        page.expect("ruth", "#payments")

    @staged()
    def test_PAGE_5_a_loan_that_still_owes_its_fee_stays_in_the_list(self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.commit("terms", "T-1", "", FIRM, rate="0", fee="1")
        need(lambda: "terms" in firm("listLines")["borrowed"][0], "the terms")
        bank.accept(firm.ask_for("OTHER", "500"))
        bank.accept(loan := firm.ask_for("OWES-FEE", "1000"))
        bank.commit("pay", "WIRE-88", "1000", FIRM, loan=loan)
        bank.catch_up()
        page = sign_in_at_the_bank(stage)
        page.go("Loans")
        page.expect("OTHER", "#loans")
        page.expect("OWES-FEE", "#loans")

    @staged()
    def test_PAGE_5_a_removed_clerks_waiting_draw_is_flagged(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        ruth = bank.hire("ruth", "enter")
        bank.hire("ana", "approve")
        bank("setPolicy", {"approval_above": "100"})
        ruth("enterRequest", {"operation": "draw", "ref": "ORPHAN", "amount": "200"})
        bank("removeClerk", name="ruth")
        bank("enterRequest", {"operation": "draw", "ref": "SOUND", "amount": "200"})
        page = sign_in_at_the_bank(stage)
        page.go("Approvals")
        page.expect("ORPHAN", "#approvals")
        page.expect("SOUND", "#approvals")
        page.persist(lambda: page.text("#approvals").count("was removed") == 1, "one flag")
        self.assertEqual({each["ref"]: each.get("clerk_removed")
                          for each in bank("listApprovals")["requests"]},
                         {"ORPHAN": True, "SOUND": None})


if __name__ == "__main__":
    main()
