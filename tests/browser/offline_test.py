"""Entries that meet a broken connection, a lost answer, or a ledger with no quorum."""

import unittest

from clerk_case import ClerkCase
from local_cluster import validator_name

# While `offline` is set, no call gets through. If it is a word, the connection returns just after a
# call with that word has failed. With `loseAnswer`, the next entry reaches the wallet and gets its
# final answer, which is then lost.
NETWORK = """
    const direct = window.fetch;
    window.fetch = async (target, request = {}) => {
      if (window.offline) {
        if (`${target} ${request.body}`.includes(window.offline)) window.offline = false;
        throw new TypeError("offline");
      }
      if (request.method !== "POST" || !window.loseAnswer) return direct(target, request);
      window.loseAnswer = false;
      await direct(`${target}?wait=30`, request);
      throw new TypeError("lost");
    };"""


class OfflineTest(ClerkCase):
    exporters = 3

    def start_as(self, party: str) -> None:
        super().start_as(party)
        self.page.driver.execute_script(NETWORK)

    def set_network(self, name: str, value: object) -> None:
        self.page.driver.execute_script("window[arguments[0]] = arguments[1]", name, value)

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

        self.cluster.run("stop", "--only=wallets/bank-01")
        with self.cluster.wallet_run_by_hand(self.cluster.login_file(self.party).parent):
            page.expect("the wallet restarted", ".sign-in")
            self.sign_in()
            page.go("Overview")
            page.expect("quorum", ".banner.sticky")
            self.assertNotIn("0 requests pending", page.text())
            page.look("restarted-without-quorum")


if __name__ == "__main__":
    unittest.main()
