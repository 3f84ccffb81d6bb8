"""Open bugs of the clerks' page."""

import json
import unittest

from bug_case import main, staged
from known_bug import known_bug
from page_bugs_test import open_browser, sign_in_at_the_bank
from stage import BANK, FIRM, Stage, attempt, need


class Bugs(unittest.TestCase):
    @staged()
    def test_SCREEN_2_the_details_of_a_cancelled_loan_say_so(self, stage: Stage) -> None:
        stage.start_all()
        stage.bank.accept(loan := stage.firm.ask_for("INV-7", "900"))
        stage.bank.commit("cancel", loan)
        stage.bank.catch_up()
        page = sign_in_at_the_bank(stage)
        page.go("Loans")
        page.choose("status", "cancelled")
        page.click("Details INV-7", "#loans")
        page.expect("INV-7", "dialog")
        shown = page.text("dialog")
        with known_bug("SCREEN-2"):
            self.assertRegex(shown, "(?i)cancelled")

    @staged()
    def test_SCREEN_3_a_wire_that_holds_its_surplus_is_shown_in_words(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        bank.accept(loan := stage.firm.ask_for("INV-7", "500"))
        bank.hire("ana", "approve")
        bank("setPolicy", {"approval_above": "100"})
        bank.enter("pay", "WIRE-1", "", FIRM, wait=0, wired="600", loan=loan, hold_surplus=True)
        page = sign_in_at_the_bank(stage)
        page.go("Approvals")
        page.expect("WIRE-1", "#approvals")
        shown = page.text("#approvals")
        with known_bug("SCREEN-3"):
            self.assertNotRegex(shown, r"\btrue\b")

    @staged()
    def test_SCREEN_7_a_statements_file_has_the_rows_of_its_screen(self, stage: Stage) -> None:
        stage.start_all()
        stage.enact("deploy", "pledge/2")
        stage.firm.commit("draw", "INV-1", "100")
        stage.firm.command("wallet", "pledge", "INV-9", "800", "--to", BANK)
        stage.firm.catch_up()
        page, login = open_browser(stage), stage.cluster.login(FIRM)
        page.driver.get(f"https://{login['wallet']}/")
        page.fill(".sign-in", name="admin", password=login["password"] + "\n")
        page.go("Statements")
        page.click("Show", "main")
        page.expect("INV-1", "#statement")
        shown = page.text("#statement")
        page.click("Download", "main")
        need(lambda: any("INV-1" in file.read_text() for file in page.downloads.glob("*.csv")),
             "the file")
        saved = next(page.downloads.glob("*.csv")).read_text()
        with known_bug("SCREEN-7"):
            self.assertEqual("INV-9" in saved, "INV-9" in shown, "the screen alone has the pledge")

    @staged(banks=3)
    def test_VOTE_1_a_raise_that_is_proposed_again_with_other_shares_is_shown(
            self, stage: Stage) -> None:
        stage.start_all()

        def post(*shares: str) -> str:
            proposal = stage.propose("raise", "900")
            openings = [stage.new_path() for _ in shares]
            for bank, share, opening in zip(stage.banks, shares, openings, strict=True):
                stage.party(bank).catch_up()
                stage.party(bank).command("govern", "take-up", proposal, "--share", share,
                                          "--out", opening)
            attempt("govern", "attach", proposal, *openings).check_returncode()
            return str(json.loads(stage.bank.command("govern", "post", proposal, "--json"))["hash"])
        stage.bank.command("govern", "approve", post("30", "300", "300"))
        post("300", "300", "300")
        need(lambda: len(stage.bank("showAgenda")["proposals"]) == 2, "both raises")
        page = sign_in_at_the_bank(stage)
        page.go("Governance")
        page.expect("900", "#agenda")
        shown = page.text("#agenda")
        with known_bug("VOTE-1"):
            self.assertIn("nobody yet", shown, "only the raise that cannot pass is shown")


if __name__ == "__main__":
    main()
