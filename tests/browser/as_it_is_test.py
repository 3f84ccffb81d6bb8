"""The page shows what is so, and does what its clerk meant, when the ledger is slow or away."""

import re
import unittest
from contextlib import ExitStack

from bank_clerks import BANK, ask_for
from clerk_case import PASSWORD, ClerkCase
from described import Client
from local_cluster import eventually, validator_name

PLACES_OF_BOXES = """
    return [...document.querySelectorAll("#staff input")].map((box) => {
        const { x, y } = box.getBoundingClientRect();
        return [x + scrollX, y + scrollY];
    })"""

# As a wallet answers whose ledger has lost a member's admission, and a grant to that member.
AS_IF_RECOVERED = """
    const direct = window.fetch;
    const grant = { operation: "grant", ref: "G-1", amount: "5.00", counterparty: "loom" };
    const lost = [
      { kind: "act", operation: "act", ref: "", amount: "0.00", about: "Admit loom" },
      { ...grant, kind: "answer", was: "committed" },
      { ...grant, kind: "dropped" }];
    const list = { lost, moved: [], last: 3, next_after: null };
    window.fetch = async (target, request) => {
      if (target === "/v1/recovery") return Response.json(list);
      const response = await direct(target, request);
      if (target !== "/v1/session") return response;
      return Response.json({ ...(await response.json()), recovered: true });
    };"""


def order(operation: str, ref: str, amount: int, **more: object) -> dict[str, object]:
    return {"operation": operation, "ref": ref, "amount": str(amount)} | more


class AsItIsTest(ClerkCase):
    exporters = 5

    def without_quorum(self) -> ExitStack:
        outage = ExitStack()
        outage.callback(self.cluster.run, "start")
        self.cluster.run("stop", "--only", validator_name(0), validator_name(1))
        return outage

    def test_an_order_to_wire_stays_listed_while_it_is_in_doubt(self) -> None:
        page, bank = self.page, self.api(BANK)
        payment = ask_for(self.cluster, "IN-DOUBT", bank)
        bank("acceptPayments", {"ids": [payment]}, wait=60)
        self.start_as(BANK)
        page.go("Payments")
        page.expect("(?s)IN-DOUBT.*you wire 100", "#accepted")
        with self.without_quorum():
            page.expect("(?s)IN-DOUBT.*not level with the ledger", "#accepted")
            page.expect("out of reach, so no order can be confirmed")
            page.look("orders-in-an-outage")
        page.expect("(?s)IN-DOUBT.*you wire 100", "#accepted")
        bank("setPolicy", {"approval_above": "1"})
        bank("enterRequest", {"operation": "cancel", "ref": payment})
        page.expect("(?s)IN-DOUBT.*asked to cancel", "#accepted")

    def test_no_notice_moves_the_boxes_of_the_clerks_roles(self) -> None:
        page, admin = self.page, self.api("exporter-0002")
        for name in ("ann", "bob"):
            admin("addClerk", {"name": name, "roles": ["view"], "password": PASSWORD})
        self.start_as("exporter-0002")
        page.go("Clerks")
        page.persist(lambda: "bob" in (text := page.text("#staff")) and "no record" not in text,
                     "the clerks to be recorded")
        places = page.driver.execute_script(PLACES_OF_BOXES)
        with self.without_quorum():
            page.click("Enter", "#staff tbody tr:last-child")
            page.expect("no record of", "#staff")
            self.assertEqual(page.driver.execute_script(PLACES_OF_BOXES), places)
            page.driver.execute_script("""
                window.fetch = async () => { throw new TypeError("offline"); };""")
            page.expect("may be out of date")
            self.assertEqual(page.driver.execute_script(PLACES_OF_BOXES), places)
            page.look("clerks-with-notices")

    def test_a_tick_changes_only_its_own_role(self) -> None:
        page, admin = self.page, self.api("exporter-0003")
        admin("addClerk", {"name": "ann", "roles": ["view", "administer"], "password": PASSWORD})
        self.start_as("exporter-0003")
        page.go("Clerks")
        page.expect("ann", "#staff")
        # A colleague takes a role away just before the tick.
        page.driver.execute_script("""
            const { csrf_token } = await (await fetch("/v1/session")).json();
            const box = document.querySelector("#staff tbody tr:last-child [value=enter]");
            const change = new XMLHttpRequest();
            change.open("PATCH", "/v1/clerks/ann", false);
            change.setRequestHeader("X-CSRF-Token", csrf_token);
            change.setRequestHeader("Content-Type", "application/json");
            change.send(JSON.stringify({ roles: ["view"] }));
            box.click();""")

        def roles() -> list[str]:
            return list(admin("listClerks")["clerks"][-1]["roles"])
        eventually(lambda: "enter" in roles(), "the tick")
        self.assertEqual(roles(), ["view", "enter"])

    def test_a_recoverys_list_has_each_loss_once(self) -> None:
        self.start_as("exporter-0001")
        self.page.go("Clerks")
        self.page.driver.execute_script(AS_IF_RECOVERED)
        self.page.expect("G-1.*Was committed. Dropped", "#losses")
        self.assertEqual(re.findall(r"\$[\d.]+", self.page.text("#losses")), ["$5.00"])

    def history_rows(self) -> list[tuple[str, str]]:
        """Each one's reference and what it shows as drawn afterwards, the oldest first."""
        return list(reversed(self.page.driver.execute_script("""
            return [...document.querySelectorAll("#history tbody tr")].map((row) =>
                [row.querySelector(".ref").textContent, row.lastChild.textContent])""")))

    def enter_in_turn(self, mill: Client) -> dict[str, int]:
        """Gives what was drawn after each request. They wait in an outage, and share receipts."""
        mill("enterRequest", order("draw", "R-0", 1000), wait=60)
        with self.without_quorum():
            for number in range(1, 25):
                mill("enterRequest", order("draw" if number % 2 else "repay", f"R-{number}",
                                           9000 if number % 8 == 0 else 10 + number))
        eventually(lambda: len(mill("showHistory", search="R-")["entries"]) == 25, "all answers")
        drawn, after = 0, {}
        # A request may have a later receipt than one that does not depend on it.
        for entry in sorted(mill("showHistory", search="R-")["entries"],
                            key=lambda one: (one["receipt"]["position"], int(one["ref"][2:]))):
            drawn += int(float(entry["change"]["drawn"]))
            after[entry["ref"]] = drawn
        return after

    def test_history_shows_only_balances_that_were(self) -> None:
        page = self.page
        after = self.enter_in_turn(self.api("exporter-0004"))
        self.start_as("exporter-0004")
        page.go("History")
        page.expect("R-24", "#history")
        page.look("history-by-receipt")
        rows = [row for row in self.history_rows() if row[0]]
        self.assertEqual([ref for ref, _ in rows], list(after))
        shown = {ref: text for ref, text in rows if text.startswith("$")}
        self.assertLess(len(shown), len(rows) - 3, "no two requests shared a receipt")
        self.assertEqual(shown, {ref: f"${after[ref]:,}.00" for ref in shown})
        self.assertFalse({"R-8", "R-16", "R-24"} & set(shown), "a refusal has a balance")

        # A search finds one request of a receipt, and has the balance after all of them.
        page.fill("main", search="R-13\n")
        page.persist(lambda: len(self.history_rows()) == 1, "the search")
        self.assertIn(self.history_rows()[0][1], shown.values())

    def test_a_failed_try_shows_the_others(self) -> None:
        page, mill = self.page, self.api("exporter-0005")
        mill("enterRequest", order("repay", "TWICE", 40), wait=60)
        mill("enterRequest", order("repay", "TWICE", 50, try_again=True), wait=60)
        self.start_as("exporter-0005")
        page.click("Repay", ".segments")
        self.enter("twice", "50")
        self.expect_answer("Refused.*" + re.escape("Try 1, for $40.00: Refused"))
        page.look("entered-with-tries")


if __name__ == "__main__":
    unittest.main()
