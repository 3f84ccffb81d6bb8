"""Entries that meet a broken connection, a lost answer, or a ledger with no quorum."""

import shutil
import unittest

from clerk_case import PASSWORD, ClerkCase
from local_cluster import pledger, validator_name

# While `offline` is set, no call gets through. If it is a word, the connection returns just after a
# call with that word has failed. With `loseAnswer`, the next entry reaches the wallet and gets its
# final answer, which is then lost. With `isUnsealed`, the wallet answers as it does when the ledger
# went out of reach between a commit of its own and that commit's seal. `lacksBalances` does so for
# the balances.
NETWORK = """
    const direct = window.fetch;
    window.fetch = async (target, request = {}) => {
      if (window.offline) {
        if (`${target} ${request.body}`.includes(window.offline)) window.offline = false;
        throw new TypeError("offline");
      }
      if (window.isUnsealed && /^.v1.(history|payments)/.test(target) ||
          window.lacksBalances && target.startsWith("/v1/balances")) {
        return Response.json({ error: { code: "catching_up", message: "lags" } }, { status: 503 });
      }
      if (request.method !== "POST" || !window.loseAnswer) return direct(target, request);
      window.loseAnswer = false;
      await direct(`${target}?wait=30`, request);
      throw new TypeError("lost");
    };"""


class OfflineTest(ClerkCase):
    exporters = 5
    banks = 2

    def start_as(self, party: str) -> None:
        super().start_as(party)
        self.page.driver.execute_script(NETWORK)

    def set_network(self, name: str, value: object) -> None:
        self.page.driver.execute_script("window[arguments[0]] = arguments[1]", name, value)

    def test_a_lost_answer_to_trying_a_corrected_row_again_makes_one_round(self) -> None:
        page, file = self.page, self.folder / "rows.csv"
        self.start_as("exporter-0005")
        for amount in (2_000_000, 3_000_000):
            file.write_text(f"Reference,Operation,Amount\nCHANGED,draw,{amount}\n")
            self.command("import", file, exits=2)
        page.go("Upload")
        page.click("See why")
        self.set_network("loseAnswer", True)
        page.click("Try again CHANGED")
        page.agree()
        self.expect_answer("CHANGED.*Refused")
        self.assertEqual(len(self.api()("showHistory", search="CHANGED")["entries"]), 2)

    def test_entries_reach_the_wallet_in_the_order_that_they_were_typed(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        self.set_network("offline", "for good")
        self.enter("first", "500")
        page.click("Repay", ".segments")
        self.enter("second", "200")
        page.expect("(?s)second.*Not saved yet.*first.*Not saved yet", ".entered")
        page.look("offline")
        self.set_network("offline", "first")
        page.expect("(?s)SECOND.*Committed.*FIRST.*Committed", ".entered")
        self.assertEqual(self.balances()["drawn"], "300.00")

    def test_each_entry_says_truly_whether_it_was_new(self) -> None:
        self.start_as("exporter-0002")
        self.command("wallet", "draw", "old", "5")
        self.set_network("offline", "old")
        self.enter("old", "5")
        self.expect_answer("OLD.*counts once")
        self.set_network("loseAnswer", True)
        self.enter("old", "5.00")
        self.expect_answer("OLD.*counts once")
        self.set_network("loseAnswer", True)
        self.enter("new", "7")
        self.expect_answer(r"NEW.*Committed\s*Receipt \d+\s*$")
        self.page.look("repeats")

    def test_a_lost_answer_to_try_again_makes_one_round(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        self.enter("large", "2,000,000")
        self.expect_answer("Refused")
        self.set_network("loseAnswer", True)
        page.click("Try again", ".entered")
        page.fill("dialog", amount="3,000,000")
        page.agree()
        self.expect_answer("3,000,000.00.*Refused")
        self.assertNotIn("earlier answer", page.text(".entered"))
        rounds = self.api()("showHistory", search="large")["entries"]
        self.assertEqual([each["amount"] for each in rounds], ["3000000.00", "2000000.00"])

    def test_an_entry_that_a_restore_has_lost_is_not_pending_for_good(self) -> None:
        page, wallet = self.page, "wallets/exporter-0004"
        folder, backup = self.cluster.folder / wallet, self.folder / "backup"
        self.addCleanup(self.cluster.run, "start")
        self.start_as("exporter-0004")
        self.api()("setPolicy", {"approval_above": "1"})
        shutil.move(self.command("wallet", "backup").strip(), backup)
        page.click("Draw and pay", ".segments")
        page.fill("#entry", counterparty=self.api()("listLines")["borrowed"][0]["member"])
        self.enter("paid", "1")
        self.expect_answer("PAID.*Awaits the bank")
        page.click("Draw", ".segments")
        self.enter("forgotten", "5")
        self.expect_answer("Awaiting approval")
        self.cluster.run("stop", "--only", wallet)
        shutil.rmtree(folder / "data")
        shutil.move(backup, folder / "data")
        pledger("wallet", "reset-admin", "--restored", "--config", folder / "wallet.toml")
        self.cluster.run("start")
        self.sign_in()
        self.expect_answer("FORGOTTEN.*Lost.*Enter it again")

        page.go("Clerks")
        page.click("These are right")
        page.persist(lambda: "was restored" not in page.text(), "the confirmation")
        page.go("Overview")
        self.expect_answer("FORGOTTEN.*Lost.*Enter it again")
        payment = self.api()("showRequest", operation="pay", ref="paid")
        self.api(payment["counterparty"])("acceptPayments", {"ids": [payment["payment"]["id"]]})
        page.expect(r"PAID\s*\$1.00\s*Accepted", ".entered")

    def test_an_approval_needs_no_word_from_the_ledger(self) -> None:
        page, bank = self.page, self.api("bank-02")
        self.party = "exporter-0002"
        self.command("wallet", "draw-and-pay", "outage", "70", "--to", "bank-02")
        payment = self.api()("showRequest", operation="pay", ref="outage")["payment"]["id"]
        bank("addClerk", {"name": "second", "roles": ["approve"], "password": PASSWORD})
        bank("setPolicy", {"approval_above": "1"})
        bank("acceptPayments", {"ids": [payment]})
        self.start_as("bank-02")
        page.click("Sign out")
        self.sign_in("second", PASSWORD)
        self.set_network("isUnsealed", True)
        page.go("Approvals")
        page.click(f"Approve {payment}")
        page.agree()
        page.expect("Pending", "#outcomes")
        self.assertEqual(bank("showRequest", operation="accept", ref=payment, wait=60)["status"],
                         "committed")
        self.set_network("isUnsealed", False)
        page.expect("Committed", "#outcomes")

    def test_a_lost_quorum_is_not_blamed_on_the_wallet_and_hides_no_pending_request(self) -> None:
        page = self.page
        self.addCleanup(self.cluster.run, "start")
        self.start_as("bank-01")
        self.cluster.run("stop", "--only", validator_name(0), validator_name(1))
        self.enter("waits", "5")
        page.expect("1 request pending", "#in-flight")
        page.go("Governance")
        page.expect("out of date. The ledger is out of reach", ".banner.sticky")
        page.look("no-quorum")
        self.set_network("lacksBalances", True)
        page.go("Overview")
        page.expect("Last known, as of", "#last-known")
        page.expect("Limit", "#last-known")
        self.set_network("lacksBalances", False)

        self.cluster.run("stop", "--only=wallets/bank-01")
        with self.cluster.wallet_run_by_hand(self.cluster.login_file(self.party).parent):
            page.expect("the wallet restarted", ".sign-in")
            self.sign_in()
            page.go("Overview")
            page.expect("quorum", ".banner.sticky")
            self.assertNotIn("0 requests pending", page.text())
            self.assertNotIn("Last known", page.text())
            page.look("restarted-without-quorum")


if __name__ == "__main__":
    unittest.main()
