"""Typing requests on the page: slips, failures, lost connections and a phone's width."""

import os
import signal
import unittest

from clerk_case import PASSWORD, ClerkCase


class EntryTest(ClerkCase):
    exporters = 9

    def test_keys_typed_after_a_bad_amount_enter_the_next_draws_and_nothing_else(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        self.command("wallet", "draw", "first", "500000")
        self.enter("large", "600,000")
        self.expect_answer("Refused")
        self.command("wallet", "repay", "first", "500000")

        page.type("U-1\t1250,5\nU-2\t300\nU-3\t400\n")
        page.expect(r"\$700.00", "#drawn")
        page.expect("(?s)U-1.*Not entered.*decimal point", ".entered")
        # Even keys that do reach a line's buttons move no money.
        page.find("[aria-label='Try again LARGE']").send_keys("\nU-4\t500\nU-5\t600\n")
        self.assertEqual(self.balances()["drawn"], "700.00")
        self.assertEqual(self.balances()["pending"], 0)

    def test_a_reference_that_is_typed_again_with_other_spacing_asks(self) -> None:
        self.start_as("exporter-0009")
        self.command("wallet", "draw", "INV 1041", "5")
        self.command("wallet", "draw", "INV/1041", "5", exits=1)
        self.enter("INV  1041", "5")
        self.expect_answer('Not entered.*may repeat the draw "INV 1041"')
        self.assertEqual(self.balances()["drawn"], "5.00")
        self.page.click("It is different")
        self.page.agree()
        self.expect_answer("Committed")
        self.command("wallet", "draw", "INV/1041", "5", "--different")
        self.assertEqual(self.balances()["drawn"], "15.00")

    def test_a_long_reference_is_never_cut(self) -> None:
        self.start_as("exporter-0002")
        for ending in "12":
            self.enter("X" * 64 + ending, "5")
            self.expect_answer(f"X{ending}.*Not entered.*Too long")
        self.assertEqual(self.balances()["drawn"], "0.00")

    def test_a_draw_is_not_called_pending_until_the_wallet_has_saved_it(self) -> None:
        self.start_as("exporter-0003")
        self.page.expect(r"\$0.00", "#drawn")
        pid = next(wallet["pid"] for wallet in self.cluster.status()["wallets"]
                   if wallet["name"].endswith(self.party))
        os.kill(pid, signal.SIGSTOP)
        try:
            self.enter("hung", "5")
            self.expect_answer("Not saved yet.*Keep this page open")
            self.assertNotIn("Pending", self.page.text(".entered"))
        finally:
            os.kill(pid, signal.SIGCONT)
        self.expect_answer("HUNG.*Committed")

    def test_a_proxys_error_in_place_of_the_answer_does_not_pass_for_not_entered(self) -> None:
        self.start_as("exporter-0008")
        self.page.driver.execute_script("""
            const direct = window.fetch;
            window.fetch = async (target, request) => {
              const response = await direct(target, request);
              if (request.method !== "POST") return response;
              window.fetch = direct;
              return new Response('{"message": "Gateway Timeout"}', { status: 504 });
            };""")
        self.enter("lost", "5")
        self.expect_answer("LOST.*Committed")
        self.assertEqual(self.balances()["drawn"], "5.00")

    def test_amounts_are_read_as_typed_and_failures_stay_in_view(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        for amount, cause in (("-5", "no sign"), ("1.234", "two decimals"), ("€5", "only dollars")):
            self.enter("bad", amount)
            self.expect_answer(f"Not entered.*{cause}")
        page.type("".join(f"N-{n}\t1 000\nM-{n}\t.50\n" for n in range(10)))
        page.expect(r"\$10,005.00", "#drawn")
        self.assertTrue(page.is_in_view(".entered .failed"))
        page.click("Correct", ".entered")
        self.assertEqual(page.find("#entry [name=amount]").get_attribute("value"), "€5")

    def test_a_refused_request_is_retried_or_corrected_wherever_it_shows(self) -> None:
        page = self.page
        self.start_as("exporter-0005")
        for ref in ("A-1", "A-2"):
            self.command("wallet", "draw", ref, "1200000", exits=2)
        page.expect("(?s)A-2.*Try again.*A-1.*Try again", "#latest")
        self.enter("a-1", "1,200,000")
        self.expect_answer("Refused.*the earlier answer")
        self.enter("a-1", "120,000")
        self.expect_answer("was refused earlier")
        page.click("Try again", ".entered")
        page.click("Enter it again")
        self.expect_answer(r"\$120,000.00.*Committed")

        page.go("History")
        page.fill("[role=search]", search="a-2")
        page.expect(r"(?s)\A(?!.*A-1).*A-2", "#history")
        page.driver.refresh()
        page.click("Try again A-2")
        self.assertNotIn("A-1", page.text("#history"))
        page.fill("dialog", amount="7")
        page.look("try-again")
        page.click("Enter it again")
        page.expect(r"\$120,007.00", "#drawn")

    def test_the_end_of_a_session_is_explained_and_loses_no_entry(self) -> None:
        page = self.page
        self.start_as("exporter-0006")
        page.go("Clerks")
        page.click("Enter", "#add-clerk")
        page.fill("#add-clerk", name="ann", password=PASSWORD, again=PASSWORD + "?\n")
        self.assertIn("differ", page.find("[name=again]").get_attribute("validationMessage"))
        page.fill("#add-clerk", again=PASSWORD + "\n")
        page.expect("ann", "#staff")
        page.click("New API token", "#staff tbody tr:last-child")
        page.click("Revoke the token of ann")
        page.confirm()
        page.persist(lambda: page.text("#staff").count("Revoke") == 1, "the token to end")
        page.click("Sign out")

        self.sign_in("ann", PASSWORD)
        page.fill("#entry", ref="half typed", amount="12")
        self.command("wallet", "clerks", "remove", "ann")
        page.expect("(?s)an administrator removed.*has 1 request that the wallet has not saved")
        self.assertNotIn("half typed", page.driver.page_source)
        page.look("session-ended")

    def test_a_phone_shows_all_that_a_decision_needs(self) -> None:
        page = self.page
        self.start_as("exporter-0007")
        page.go("Clerks")
        page.fill("#policy", above="10,000\n")
        page.expect(r"above \$10,000.00 needs")
        with page.as_phone():
            page.go("Overview")
            self.enter("LC-2027-0000417/PART-SHIPMENT-2", "250,000")
            self.expect_answer("Awaiting approval")
            self.assertTrue(page.is_in_view(".entered li"))
            page.expect("Awaiting approval", "#latest")
            for screen, words in (("Overview", "Opening limit"), ("Approvals", "Withdraw"),
                                  ("History", "Opening limit"), ("Clerks", "Remove")):
                page.go(screen)
                page.expect(words, "main")
                page.look(f"phone-{screen.lower()}")
                self.assertEqual(page.off_to_the_side(), [], screen)

    def test_a_bank_names_a_member_as_people_type_names(self) -> None:
        self.start_as("bank-01")
        self.page.click("Grant", ".segments")
        self.page.fill("#entry", counterparty="Exporter-0007 ")
        self.enter("facility 9", "500")
        self.expect_answer("Grant to exporter-0007.*Committed")


if __name__ == "__main__":
    unittest.main()
