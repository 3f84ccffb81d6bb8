"""The clerks' page in a browser, on a real cluster. Each test has a party of its own."""

import csv
import os
import signal
import unittest

from clerk_case import PASSWORD, ClerkCase
from local_cluster import await_leader, eventually, pledger


class PageTest(ClerkCase):
    exporters = 9

    def test_a_clerk_signs_in_draws_and_repays(self) -> None:
        page = self.page
        self.visit("exporter-0001")
        page.fill(".sign-in", name="admin", password="not the password\n")
        page.expect("The name or the password is wrong")
        page.look("sign-in")
        self.sign_in()
        page.expect(r"\$1,000,000.00", "#available")

        self.enter("inv-1", "12,50")
        page.expect("Write the cents after a decimal point")
        self.enter("inv-1", "250,000.5")
        self.expect_answer(r"INV-1.*\$250,000.50.*Committed\s*Receipt \d+")
        self.enter("INV-1", "250000.50")
        self.expect_answer("counts once")
        self.enter("inv-1", "7")
        self.expect_answer("Not entered.*reference is taken")
        self.enter("inv-2", "800,000")
        self.expect_answer("Refused.*more than the unused limit")
        page.click("Repay", ".segments")
        self.enter("inv-1", "100,000")
        page.expect(r"\$150,000.50", "#drawn")
        page.click("Try again")
        page.click("Enter it again")
        page.expect(r"\$950,000.50", "#drawn")
        page.persist(lambda: "950,000.50 drawn" in page.driver.find_element(
            "css selector", ".chart svg").get_attribute("aria-label"), "the chart")
        page.look("overview")

        page.go("History")
        page.expect("Opening limit", "#history")
        page.look("history")
        page.fill("[role=search]", search="inv-2")
        page.persist(lambda: page.text("#history").count("INV-") == 2, "the search")
        page.click("Sign out")
        page.expect("Sign in to pledger")
        page.driver.refresh()
        page.expect("Sign in to pledger")

    def test_a_second_clerk_approves_a_large_draw(self) -> None:
        page = self.page
        self.visit("exporter-0002")
        self.sign_in()
        self.add_approver(above="10,000")
        page.expect("No backups are scheduled", "#backups")
        page.look("clerks")
        page.fill("#policy", above="20,000\n")
        page.expect("An approver must consent")

        page.go("Overview")
        for ref, amount in (("large", "40,000"), ("larger", "90,000")):
            self.enter(ref, amount)
            self.expect_answer(f"{ref.upper()}.*Awaiting approval")
        page.go("Approvals")
        page.expect("Withdraw", "#approvals")
        self.assertNotIn("Approve", page.text("#approvals"))

        page.click("Sign out")
        self.sign_in("second", PASSWORD)
        page.expect("Choose all")
        self.assertNotRegex(page.text("nav"), "Upload|Clerks")
        page.look("approvals")
        page.expect("raise the approval amount to 20000.00", "#consents")
        page.click("Consent")
        page.agree()
        page.persist(lambda: not page.text("#consents"), "the consent to be taken")
        page.click("Approve LARGE")
        self.assertEqual(page.agree(), "Approve: Draw LARGE for $40,000.00?")
        page.persist(lambda: "LARGE " not in page.text("#approvals"), "the list to shorten")
        page.click("Reject LARGER")
        page.agree()
        page.expect("Nothing awaits approval")
        page.go("Overview")
        page.expect(r"\$40,000.00", "#drawn")
        page.expect("admin, approved by second", "#latest")
        self.assertNotIn("New request", page.text())

        page.go("Account")
        page.look("account")
        page.fill("main", password=PASSWORD, new_password=PASSWORD + "!", again=PASSWORD + "!\n")
        page.expect("your password was changed", ".sign-in")
        self.sign_in("second", PASSWORD + "!")

    def test_a_file_is_corrected_previewed_and_entered_once(self) -> None:
        page = self.page
        self.visit("exporter-0003")
        self.sign_in()
        page.go("Upload")
        file = self.folder / "march.csv"
        rows = "Beleg;Type;Amount\nA-1;draw;1.200,50\nA-2;draw;5.000.000\nA-3;repay;200\n"
        file.write_text(rows + "7,1E+12;draw;5\nA-4;draw;#N/A\n")
        page.choose_file(file)
        page.expect('take the reference from "Beleg"')
        page.click("Choose other columns")
        page.fill("details", reference_column="Beleg\t")
        page.expect("(?s)Row 5: .*rounded.*Row 6: .*not a number", "#preview")
        page.look("upload-refused")

        file.write_text(rows)
        page.choose_file(file)
        page.expect(r"2 draws\s+\$5,001,200.50\s+1 repayment\s+\$200.00", "#preview")
        page.look("upload-preview")
        page.click("Enter 3 requests")
        page.expect(r"2 committed\s*1 refused", "#imports")
        page.click("See why")
        page.expect("A-2.*more than the unused limit")
        page.look("upload-done")

        page.choose_file(file)
        page.expect("not entered twice", "#preview")

        file.write_text("Beleg;Type;Amount\nRÉF-1;draw;1\n", encoding="windows-1252")
        page.choose_file(file)
        page.expect("not UTF-8 text", "#preview")
        file.write_text("Beleg;Type;Amount\n支票-1;draw;1\n", encoding="gbk")
        page.choose_file(file)
        page.expect("Is the reference .*-1 spelled right", "#preview")
        self.assertNotIn("Enter 1 request", page.text("#preview"))
        page.click("It is spelled right")
        page.expect("Enter 1 request", "#preview")
        page.go("Overview")
        page.expect(r"\$1,000.50", "#drawn")

    def test_references_stay_text_on_the_page_and_in_exports(self) -> None:
        page = self.page
        markup = "<SCRIPT>ALERT(1)</SCRIPT><IMG SRC=X>"
        self.visit("exporter-0004")
        self.sign_in()
        for ref in (markup, "=1+1"):
            self.enter(ref, "1")
            page.persist(lambda: ref in page.text("#latest"), ref)
            self.expect_answer("Committed")
        page.go("Statements")
        page.pick(first="2020-01-01", last="2099-12-31")
        page.click("Show")
        page.expect(r"Closing balance \$1,000,000.00 \$2.00", "#statement")
        page.expect("The period has not ended. These are its entries so far", "#statement")
        self.assertIn(markup, page.text("#statement"))
        self.assertEqual(page.driver.find_elements("css selector", "main script, main img"), [])
        page.look("statement")

        page.click("Download CSV")

        def saved() -> str:
            files = page.downloads.glob("statement-exporter-0004-2020-01-01-to-20??-??-??.csv")
            return "".join(file.read_text("utf-8-sig") for file in files)

        eventually(lambda: "closing" in saved(), "the download")
        lines = csv.DictReader(saved().splitlines())
        self.assertEqual([line["reference"] for line in lines if line["reference"]],
                         [markup, "'=1+1"])

    def test_a_bank_grants_a_limit(self) -> None:
        self.visit("bank-01")
        self.sign_in()
        self.page.click("Grant", ".segments")
        self.page.fill("#entry", counterparty="exporter-0005")
        self.enter("facility 9", "500")
        self.expect_answer("Grant to exporter-0005.*Committed")
        self.page.look("bank")
        login = self.cluster.login_file("exporter-0005")
        eventually(lambda: "1000500.00" in pledger("wallet", "balances", "--login", login).stdout,
                   "the grant")

    def test_an_approver_chooses_rows_and_sees_what_the_ledger_answered(self) -> None:
        page = self.page
        self.start_as("exporter-0008")
        self.add_approver(above="10")
        for request in ("draw A 20", "repay B 500", "draw C 40", "draw D 50"):
            self.command("wallet", *request.split(), exits=3)
        page.click("Sign out")
        self.sign_in("second", PASSWORD)
        page.go("Approvals")
        page.expect("Choose all")
        for ref in "AB":
            page.press(f"[aria-label='Choose {ref}']")
        page.click("Approve the 2 chosen")
        self.assertEqual(page.agree(), "Approve: 1 × draw for $20.00, 1 × repay for $500.00?")
        page.expect("(?s)Refused.*more than what is drawn.*Committed", "#outcomes")
        page.click("Choose all")
        page.look("approvals-chosen")
        page.click("Reject the 2 chosen")
        page.agree()
        page.expect("Nothing awaits approval")
        self.assertEqual(self.balances()["drawn"], "20.00")

    def test_an_administrator_confirms_a_restored_wallet(self) -> None:
        page = self.page
        folder = self.cluster.login_file("exporter-0009").parent
        self.cluster.run("stop", "--only=wallets/exporter-0009")
        pledger("wallet", "reset-admin", "--restored", "--config", folder / "wallet.toml")
        self.cluster.run("start")
        self.start_as("exporter-0009")
        page.expect("This wallet was restored")
        self.enter("early", "5")
        self.expect_answer("Not entered.*restored")
        page.go("Clerks")
        page.expect("(?s)admin: .*No request needs approval.*These are right")
        page.look("restored")
        page.click("These are right")
        page.persist(lambda: "restored" not in page.text(), "the banner to go")
        self.command("wallet", "draw", "later", "5")

    def kill(self, part: dict[str, int]) -> None:
        os.kill(part["pid"], signal.SIGKILL)

    def test_failing_validators_delay_a_draw_and_never_fail_it(self) -> None:
        page = self.page
        self.addCleanup(self.cluster.run, "start")
        self.visit("exporter-0006")
        self.sign_in()
        validators = self.cluster.status()["validators"]
        self.kill(validators.pop(await_leader(self.cluster.status)))
        self.enter("no-leader", "10")
        self.expect_answer("NO-LEADER.*Committed")

        self.kill(validators.pop())
        self.enter("no-quorum", "20")
        self.expect_answer("NO-QUORUM.*Pending")
        page.expect(r"\$20.00", "#in-flight")
        page.expect("NO-QUORUM.*Pending", "#latest")
        page.expect("The ledger is out of reach", ".pair")
        page.look("pending")
        self.cluster.run("start")
        self.expect_answer("NO-QUORUM.*Committed")
        page.expect(r"\$30.00", "#drawn")

    def test_a_draw_typed_while_the_wallet_is_down_goes_through_when_it_is_back(self) -> None:
        self.visit("exporter-0007")
        self.sign_in()
        self.page.expect(r"\$0.00", "#drawn")
        self.cluster.run("stop", "--only=wallets/exporter-0007")
        self.enter("patient", "5")
        self.expect_answer("Not saved yet.*Keep this page open")
        self.page.expect("may be out of date")
        self.page.look("wallet-down")
        self.cluster.run("start")
        self.page.expect("(?s)the wallet restarted.*1 request that the wallet has not saved")
        self.assertNotIn("patient", self.page.driver.page_source)
        self.sign_in()
        self.expect_answer("PATIENT.*Committed")
        self.page.expect(r"\$5.00", "#drawn")


if __name__ == "__main__":
    unittest.main()
