"""Files on the page and by `pledger import`: settings, workbooks, results and retries."""

import csv
import json
import unittest
from pathlib import Path

import openpyxl

from clerk_case import ClerkCase
from described import Client
from local_cluster import eventually


class UploadTest(ClerkCase):
    exporters = 9

    def write(self, name: str, text: str) -> Path:
        (self.folder / name).write_text(text)
        return self.folder / name

    def test_settings_never_pass_unseen_to_another_file(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        page.go("Upload")
        for english in ("english.csv", "export.csv"):
            page.choose_file(self.write("export.csv", "Ref;Type;Amount\nA;draw;1.250\n"))
            page.expect("state the number format", "#preview")
            page.press("[name=decimal] [value=comma]")
            page.expect(r"\$1,250.00", "#preview")
            page.click("How to read the file")
            page.choose_file(self.write(english, 'Ref,Type,Amount\nB,draw,"1,250"\n'))
            page.expect('"1,250" reads differently', "#preview")

    def test_saving_the_untouched_approval_form_changes_nothing(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        page.go("Clerks")
        page.fill("#policy", above="10,000\n")
        page.expect(r"above \$10,000.00 needs")
        page.driver.refresh()
        page.expect(r"above \$10,000.00 needs")
        self.assertEqual(page.find("[name=above]").get_attribute("value"), "$10,000.00")
        page.click("Save", "#policy")
        self.command("wallet", "draw", "large", "20000", exits=3)

    def test_a_layout_is_remembered_for_the_page_and_the_command(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        headings = "Beleg;Soll;Haben;Kunde\n"
        self.command("import", self.write("may.csv", headings + "A-1;700,00;;\n"),
                     "--reference-column=Beleg", "--draw-column=Soll", "--repay-column=Haben")
        self.assertIn('--draw-column "Soll"',
                      self.command("import", self.write("june.csv", headings + "A-2;;50,00;\n")))
        page.go("Upload")
        page.choose_file(self.write("july.csv", headings + "A-1;700,00;;\nA-3;1,50;;\n"))
        page.expect("(?s)1 entered before, 1 new.*last used.*Ignored columns: Kunde", "#preview")
        self.assertTrue(page.find("[name=draw_column]").is_displayed())
        page.look("upload-remembered")
        page.click("Enter 1 request")
        eventually(lambda: self.balances()["drawn"] == "651.50", "the new row")

    def test_a_row_that_looks_like_another_request_waits_for_the_clerks_word(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        self.command("wallet", "draw", "000417", "5")
        page.go("Upload")
        page.choose_file(self.write("may.csv", "May\nRef,Type,Amount\n417,draw,5\n"))
        page.expect('(?s)Row 3: it may repeat the draw "000417".*requests: 3', "#preview")
        page.find("[name=different_rows]").send_keys("3\t")
        page.expect("titles or remarks: 1 row", "#preview")
        page.click("Enter 1 request")
        eventually(lambda: self.balances()["drawn"] == "10.00", "the new row")

    def test_refused_rows_are_retried_together_and_the_result_follows(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        file = self.write("März.csv", "Ref,Type,Amount\n=1+1,repay,5\nB,repay,6\nC,draw,1\n")
        self.command("import", file, exits=2)
        page.go("Upload")
        page.click("See why")
        page.expect("more than what is drawn", "#setbacks")
        page.look("upload-setbacks")
        self.command("wallet", "draw", "debt", "100")
        page.click("Retry refused rows")
        page.agree()
        page.expect("(?s)tried again.*2 committed.*3 committed", "#imports")
        page.expect("none now", "#setbacks")

        page.click("Download result", "#imports tbody tr:last-child")
        saved = page.downloads / "März-result.csv"
        eventually(lambda: saved.exists() and ",\"C\"," in saved.read_text(), "the download")
        rows = list(csv.DictReader(saved.read_text("utf-8-sig").splitlines()))
        self.assertEqual([(row["row"], row["reference"], row["status"]) for row in rows],
                         [("2", "'=1+1", "committed"), ("3", "B", "committed"),
                          ("4", "C", "committed")])
        self.assertTrue(all(row["receipt"] for row in rows))

    def test_the_command_retries_refused_rows_and_saves_the_result(self) -> None:
        self.party = "exporter-0005"
        file = self.write("early.csv", "Ref,Type,Amount\nA,repay,5\n")
        self.command("import", file, exits=2)
        self.command("wallet", "draw", "debt", "100")
        self.command("import", file, exits=2)
        self.command("import", file, "--try-again", "--result", self.folder / "result.csv")
        self.assertIn('"5.00","committed"', (self.folder / "result.csv").read_text())

    def test_withdrawing_a_file_leaves_a_colleagues_requests_waiting(self) -> None:
        page = self.page
        self.start_as("exporter-0006")
        admin = Client(self.cluster.login_file(self.party))
        colleague = admin.hire("colleague", "enter")
        admin("setPolicy", {"approval_above": "10"})
        colleague("beginImport", b"Ref,Type,Amount\nSHARED,draw,20\n", name="his.csv")
        eventually(lambda: admin("listApprovals")["count"] == 1, "his row")
        admin("beginImport", b"Ref,Type,Amount\nSHARED,draw,20\nOWN,draw,30\n", name="hers.csv")
        eventually(lambda: admin("listApprovals")["count"] == 2, "her row")
        page.go("Approvals")
        page.click("Withdraw hers.csv")
        page.agree()
        page.expect("Withdrew")
        self.assertEqual([admin("showRequest", operation="draw", ref=ref)["status"]
                          for ref in ("SHARED", "OWN")], ["awaiting_approval", "rejected"])

    def test_a_bad_row_is_left_out_and_a_corrected_one_is_tried_again(self) -> None:
        page = self.page
        self.start_as("exporter-0007")
        page.go("Upload")
        page.choose_file(self.write("may.csv", "Ref,Type,Amount\nA,draw,9\nB,draw,x\nC,repay,50\n"))
        page.click("Leave out 1 row")
        page.expect("(?s)1 row will not be entered.*Row 3", "#preview")
        page.look("upload-left-out")
        page.click("Enter 2 requests")
        page.expect("(?s)1 committed.*1 refused.*1 left out", "#imports")
        page.choose_file(self.write("fixed.csv", "Ref,Type,Amount\nC,repay,5\n"))
        page.click("Add to uploads")
        page.expect("1 in conflict", "#imports")
        page.click("See why")
        page.expect("(?s)came to nothing.*Try again$", "#setbacks")
        page.click("Retry corrected rows")
        page.agree()
        eventually(lambda: self.balances()["drawn"] == "4.00", "the corrected row")

    def test_a_rejected_file_is_tried_again_whole_and_needs_its_approval_again(self) -> None:
        page = self.page
        self.start_as("exporter-0009")
        admin = self.api()
        approver = admin.hire("second", "approve")
        admin("setPolicy", {"approval_above": "10"})

        def decide(operation: str) -> None:
            eventually(lambda: admin("listApprovals")["count"] == 2, "both rows to wait")
            approver(operation, {"requests": [{"operation": "draw", "ref": ref, "amount": amount}
                                              for ref, amount in (("A", "20"), ("B", "30"))]})

        page.go("Upload")
        page.choose_file(self.write("june.csv", "Ref,Type,Amount\nA,draw,20\nB,draw,30\n"))
        page.click("Enter 2 requests")
        decide("reject")
        page.expect("2 rejected", "#imports")
        page.click("Retry rejected rows")
        self.assertEqual(page.agree(), "Try the 2 rejected rows of june.csv again?")
        page.expect("(?s)tried again.*2 awaiting approval", "#imports")
        decide("approve")
        page.expect("(?s)tried again.*2 committed", "#imports")
        self.assertEqual(self.balances()["drawn"], "50.00")

    def test_a_files_payments_are_followed_and_a_failed_pair_is_tried_again_whole(self) -> None:
        page = self.page
        self.start_as("exporter-0008")
        page.go("Upload")
        page.choose_file(self.write("pay.csv", "Ref,Type,Amount,To\nA,draw and pay,9,bank-01\n"
                                               "B,draw and pay,2000000,bank-01\n"))
        page.click("Enter 2 requests")
        page.expect(r"1 committed\s*1 refused\s*1 awaiting the bank", "#imports")
        page.click("See why")
        page.click("Try again B", "#setbacks")
        page.fill("dialog", amount="20")
        page.agree()
        bank = Client(self.cluster.login_file("bank-01"))
        eventually(lambda: len(bank("listPayments")["payments"]) == 2, "the second payment")
        bank("returnPayments", {"ids": [bank("listPayments", search="A")["payments"][-1]["id"]]})
        page.go("Upload")
        page.expect("(?s)1 returned by the bank.*Retry returned rows", "#imports")
        page.look("upload-payments")

    def test_a_bank_grants_limits_from_a_workbook(self) -> None:
        page = self.page
        book = openpyxl.Workbook()
        sheet = book.worksheets[0]
        for row in (["New facilities"], ["Reference", "Operation", "Counterparty", "Amount"],
                    [17, "Grant", "EXPORTER-0001 ", 1250.5], [18, "Grant", "nobody", 7]):
            sheet.append(row)
        sheet["A3"].number_format = "0000"
        file = self.folder / "facilities.xlsx"
        book.save(file)
        self.start_as("bank-01")
        page.go("Upload")
        page.choose_file(file)
        page.expect("Row 4: .*no member has this name", "#preview")

        sheet.delete_rows(4)
        book.save(file)
        totals = json.loads(self.command("import", "--preview", "--json", file))
        self.assertEqual(totals["grants"], {"count": 1, "total": "1250.50"})
        page.choose_file(file)
        page.expect(r"Grant to exporter-0001 0017 \$1,250.50", "#preview")
        page.click("Enter 1 request")
        page.expect("1 committed", "#imports")
        page.click("Download result")
        eventually((page.downloads / "facilities-result.xlsx").exists, "a workbook")

        page.choose_file(self.write("limits.csv", "Ref,Borrower,Limit\nL-1,exporter-0002,70\n"))
        page.expect("list of limits", "#preview")
        page.press("[name=operation] [value=grant]")
        page.expect(r"Grant to exporter-0002 L-1 \$70.00", "#preview")


if __name__ == "__main__":
    unittest.main()
