"""Moments at which a screen could mislead: a reserve, a double click, a sign-out, a short day."""

import unittest

from clerk_case import PASSWORD, ClerkCase
from local_cluster import eventually, validator_name

BANK = "bank-01"
CUT_OFF = """
    const direct = window.fetch;
    window.offline = true;
    window.fetch = (...call) => window.offline ? Promise.reject(new TypeError()) : direct(...call);
    """


class TrueScreensTest(ClerkCase):
    exporters = 5

    def pay(self, party: str, ref: str, amount: str) -> None:
        self.api(party)("drawAndPay", {"ref": ref, "amount": amount, "counterparty": BANK}, wait=60)
        eventually(lambda: self.api(BANK)("listPayments", search=ref)["payments"], "the payment")

    def test_days_do_not_overlap_where_the_clocks_go_forward_at_midnight(self) -> None:
        driver = self.page.driver
        if not hasattr(driver, "execute_cdp_cmd"):
            self.skipTest("only Chromium lets a test set its time zone")
        self.start_as("exporter-0001")
        driver.execute_cdp_cmd("Emulation.setTimezoneOverride", {"timezoneId": "Africa/Cairo"})
        self.addCleanup(driver.execute_cdp_cmd, "Emulation.setTimezoneOverride", {"timezoneId": ""})
        period = driver.execute_async_script("""
            import("/web/format.js").then(({ periodOf }) =>
              arguments[0](periodOf("2024-04-26", "2024-04-26")))""")
        self.assertEqual(period, {"from": "2024-04-25T22:00:00.000Z",
                                  "until": "2024-04-26T21:00:00.000Z"})

    def test_a_bank_sees_its_reserve_and_that_none_of_several_was_accepted(self) -> None:
        page = self.page
        self.pay("exporter-0001", "A", "10")
        self.pay("exporter-0001", "B", "20")
        self.start_as(BANK)
        page.expect(r"\$30.00 held as cash, with \$30.00 kept for undecided payments", "#drawn")
        page.go("Payments")
        page.click("Choose A")
        page.click("Choose B")
        page.click("Accept the 2 chosen")
        [first] = self.api()("listPayments", search="A", status="awaiting")["payments"][-1:]
        self.api()("returnPayments", {"ids": [first["id"]]}, wait=60)
        page.agree()
        page.expect("None of the 2 was accepted: .* was already returned")

    def test_the_second_clerk_to_return_a_payment_is_told_of_no_wire(self) -> None:
        page = self.page
        self.pay("exporter-0001", "C", "5")
        clerk = {"name": "ruth", "roles": ["view", "enter"], "password": PASSWORD}
        self.api(BANK)("addClerk", clerk)
        self.visit(BANK)
        page.driver.delete_all_cookies()
        page.driver.refresh()
        self.sign_in("ruth", PASSWORD)
        page.go("Payments")
        page.click("Return C")
        [payment] = self.api()("listPayments", search="C", limit=1)["payments"]
        self.api()("returnPayments", {"ids": [payment["id"]]}, wait=60)
        page.agree()
        page.expect("(?s)Decided before.*by admin", "#outcomes")
        self.assertNotRegex(page.text("#outcomes"), "wires|that is for the clerk")

    def test_a_file_that_is_tried_again_is_listed_once_for_approval(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        self.add_approver("100")
        file = self.folder / "again.csv"
        file.write_text("Ref,Type,Amount\nA,draw,200\nB,draw,300\n")
        self.command("import", file, exits=3)
        self.api()("withdraw", {"requests": [{"operation": "draw", "ref": "A", "amount": "200"}]})
        [upload] = self.api()("listImports")["imports"]
        eventually(lambda: self.api()("showImport", id=upload["id"])["rejected"], "the withdrawal")
        self.api()("retryImport", id=upload["id"], rows="rejected")
        eventually(lambda: self.api()("listApprovals")["count"] == 2, "the new try")
        page.go("Approvals")
        page.expect(r"again.csv\s+admin\s+2\s", "#files")
        self.assertEqual(page.text("#files").count("again.csv"), 1)

    def test_in_an_outage_a_withdrawn_draw_does_not_read_as_pending(self) -> None:
        self.start_as("exporter-0005")
        self.add_approver("100")
        draw = {"operation": "draw", "ref": "A", "amount": "200"}
        self.api()("enterRequest", draw)
        self.addCleanup(self.cluster.run, "start")
        self.cluster.run("stop", "--only", validator_name(0), validator_name(1))
        self.api()("withdraw", {"requests": [draw]})
        self.page.go("Overview")
        self.page.expect(r"Being withdrawn\s*By admin", "#latest")

    def test_a_double_click_enters_a_file_once(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        page.go("Upload")
        file = self.folder / "once.csv"
        file.write_text("Ref,Type,Amount\nA,draw,1\n")
        page.choose_file(file)
        page.expect("Enter", "#preview")
        sent = page.driver.execute_script("""
            const direct = window.fetch;
            let sent = 0;
            window.fetch = (target, request) => {
              sent += request.method === "POST";
              return direct(target, request);
            };
            arguments[0].click();
            arguments[0].click();
            return sent;""", page.find("#preview .primary"))
        self.assertEqual(sent, 1)
        page.expect("once.csv is entered", "#preview")

    def test_signing_out_clears_the_screen_though_the_wallet_is_out_of_reach(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        page.expect(r"\$", "#limit")
        page.driver.execute_script(CUT_OFF)
        page.click("Sign out")
        page.expect("cannot be reached")
        self.assertNotIn("$", page.text())
        page.driver.refresh()
        page.expect("Sign in to pledger")
        page.driver.refresh()
        page.expect("Sign in to pledger")

    def test_back_does_not_show_the_last_clerks_search(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        self.add_approver("100")
        page.go("History")
        page.fill("[role=search]", search="private")
        page.persist(lambda: "private" in page.driver.current_url, "the search in the address")
        page.go("Overview")
        page.click("Sign out")
        self.sign_in("second", PASSWORD)
        page.driver.back()
        page.expect("History", "h1")
        self.assertNotIn("private", page.driver.current_url)
        self.assertEqual(page.find("[name=search]").get_attribute("value"), "")


if __name__ == "__main__":
    unittest.main()
