"""The page answers at once, in a clerk's words, and loses nothing that was typed."""

import unittest

from clerk_case import ClerkCase


class CourtesyTest(ClerkCase):
    exporters = 3

    def draw_restless_buttons(self, on_event: str, script: str) -> None:
        """Two buttons in a list, `script` at the first such event, and clicks in the title."""
        self.visit("exporter-0001")
        self.page.expect("pledger|Overview", "h1")
        self.page.driver.execute_script(f"""
            const {{ button, h, live, show }} = await import("/web/dom.js");
            const row = (name) => h("p", {{}}, button(name, () => (document.title += name)));
            const list = live((names) => names.map(row));
            list.update(["One", "Two"]);
            show(document.body, list.element);
            document.title = "";
            addEventListener("{on_event}", () => {{ {script} }}, {{ once: true }})""")

    def test_a_click_outlasts_a_refresh_of_its_list(self) -> None:
        self.draw_restless_buttons("mousedown", 'list.update(["New", "One", "Two"])')
        self.page.find("button").click()
        self.assertEqual(self.page.driver.title, "One")
        self.page.expect("New")

    def test_these_tests_click_nothing_that_has_moved_under_the_pointer(self) -> None:
        self.draw_restless_buttons("mousemove", 'list.update(["New", "One", "Two"])')
        self.page.click("Two")
        self.assertEqual(self.page.driver.title, "Two")

    def test_a_withdrawal_shows_before_the_ledger_has_answered(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        self.add_approver("10")
        self.api()("enterRequest", {"operation": "draw", "ref": "HELD", "amount": "20"})
        page.go("Approvals")
        page.click("Withdraw HELD")
        self.addCleanup(self.cluster.run, "start")
        for validator in ("00", "01"):
            self.cluster.run("stop", "--only", f"validators/{validator}")
        page.agree()
        page.expect(r"Withdrawing: Draw HELD for \$20.00")
        page.look("withdrawing")
        self.cluster.run("start")
        page.expect("Withdrew: Draw HELD")
        self.assertNotIn("Withdrawing", page.text())

    def test_a_failure_that_has_since_succeeded_offers_no_second_try(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        for ref in ("STILL", "CURED"):
            self.enter(ref, "2,000,000")
            self.expect_answer(f"{ref}.*Refused.*Try again")
        order = {"operation": "draw", "ref": "CURED", "amount": "5", "try_again": True}
        self.api().hire("colleague", "enter")("enterRequest", order, wait=60)
        self.expect_answer(r"CURED.*by colleague.*\(committed\)")
        page.expect("tried again since", "#latest")
        self.assertEqual(self.retries_on_offer(), {"Try again STILL"})
        page.go("History")
        page.pick(status="refused")
        page.persist(lambda: "Committed" not in page.text("#history"), "the filter")
        page.expect("tried again since", "#history")
        self.assertEqual(self.retries_on_offer(), {"Try again STILL"})
        page.look("tried-again")

    def retries_on_offer(self) -> set[str]:
        return set(self.page.driver.execute_script("""
            return [...document.querySelectorAll("[aria-label^='Try again']")]
                .map((each) => each.ariaLabel)"""))

    def typed(self) -> list[str]:
        return [self.page.find(f"#entry [name={name}]").get_attribute("value")
                for name in ("ref", "amount")]

    def test_a_correction_keeps_the_entry_that_was_half_typed(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        self.enter("SLIP", "1.234")
        page.fill("#entry", ref="NEXT", amount="7")
        page.click("Correct", ".entered")
        self.assertEqual(self.typed(), ["SLIP", "1.234"])
        self.expect_answer("NEXT.*Not entered.*You had begun to type this")
        page.look("set-aside")
        page.fill("#entry", amount="1.23\n")
        page.click("Finish", ".entered")
        self.assertEqual(self.typed(), ["NEXT", "7"])
        self.assertNotIn("NEXT", page.text(".entered"))

    def test_a_slip_in_a_filter_is_named_in_plain_words(self) -> None:
        page = self.page
        self.start_as("exporter-0003")
        page.go("Statements")
        page.pick(first="20277-01-01", last="20277-01-31")
        page.click("Show")
        page.expect("Give each day a year from 1971 to 2999")
        page.go("History")
        page.pick(first="0027-01-01")
        page.expect("Give each day a year from 1971 to 2999")
        page.pick(first="", search="x" * 300)
        page.expect("^The search is too long.$", "#history")


if __name__ == "__main__":
    unittest.main()
