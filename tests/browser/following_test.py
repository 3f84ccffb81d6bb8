"""A page that is left open, a search as people type it, and what a clerk leaves behind."""

import unittest

from clerk_case import PASSWORD, ClerkCase


class FollowingTest(ClerkCase):
    exporters = 6

    def test_a_change_of_roles_shows_and_the_next_keys_reach_the_same_field(self) -> None:
        page = self.page
        self.start_as("exporter-0001")
        admin = self.api()
        admin("addClerk", {"name": "ann", "roles": ["enter"], "password": PASSWORD})
        page.click("Sign out")
        self.sign_in("ann", PASSWORD)
        page.fill("#entry", ref="inv-1", amount="12")
        admin("changeClerk", {"roles": ["enter", "administer"]}, name="ann")
        page.expect("Clerks", "nav")
        page.type("50\n")
        self.expect_answer(r"INV-1\s.*\$1,250.00.*Committed")
        admin("changeClerk", {"roles": ["view"]}, name="ann")
        page.persist(lambda: "New request" not in page.text(), "the form to go")
        self.assertNotRegex(page.text("nav"), "Upload|Clerks")

    def test_history_follows_a_request_to_its_answer(self) -> None:
        page = self.page
        self.start_as("exporter-0002")
        admin = self.api()
        admin("setPolicy", {"approval_above": "10"})
        order = {"operation": "draw", "ref": "waits", "amount": "20"}
        admin.hire("ann", "enter")("enterRequest", order)
        page.go("History")
        page.expect("WAITS.*Awaiting approval", "#history")
        admin("approve", {"requests": [order]})
        page.persist(lambda: "Committed" in page.text("#history tbody tr")
                     and page.text("#history").count("WAITS") == 1, "the request to commit")

    def test_history_keeps_its_order_as_it_grows_and_shows_older_entries(self) -> None:
        page = self.page
        self.start_as("exporter-0003")

        def upload_and_expect(rows: range, shown: int) -> None:
            lines = "".join(f"R{row},draw,1\n" for row in rows)
            self.api()("beginImport", f"Ref,Type,Amount\n{lines}".encode())
            expect_newest(rows.stop, shown)

        def expect_newest(total: int, shown: int) -> None:
            def is_shown() -> bool:
                entries = self.api()("showHistory", search="R", limit=1000)["entries"]
                refs = [entry["ref"] for entry in entries]
                words = [word for word in page.text("#history").split() if word in refs]
                return len(refs) == total and words == refs[:shown]
            page.persist(is_shown, f"the newest {shown} of {total}")

        page.go("History")
        page.pick(operation="draw")
        upload_and_expect(range(30), 30)
        upload_and_expect(range(30, 60), 50)
        upload_and_expect(range(60, 160), 50)
        page.click("Show older")
        expect_newest(160, 100)

    def test_history_matches_a_reference_or_a_clerk_as_it_was_typed(self) -> None:
        page = self.page
        self.start_as("exporter-0004")
        self.api()("setPolicy", {"approval_above": "10"})
        for ref, amount in (("inv–1", "1"), ("inv–2", "20")):
            self.enter(ref, amount)
            self.expect_answer(f"INV-{ref[-1]}.*(Committed|Awaiting approval)")
        page.go("History")
        for search in ({"search": "inv–"}, {"search": "'inv-"}, {"search": "", "clerk": "admin "}):
            page.pick(search="nothing", clerk="")
            page.expect("Nothing matches", "#history")
            page.pick(**search)
            page.expect("(?s)INV-2.*INV-1", "#history")

    def test_only_plain_digits_of_either_width_make_an_amount(self) -> None:
        self.start_as("exporter-0005")
        for number, amount in enumerate(("10²", "1₂", "①", "5⒈")):
            self.enter(f"odd-{number}", amount)
            self.expect_answer(f"odd-{number}.*Not entered.*not a number")
        self.enter("wide", "＄１\u00a0２５０．５")
        self.page.expect(r"\$1,250.50", "#drawn")

    def test_signing_out_leaves_nothing_for_the_next_person(self) -> None:
        page = self.page
        self.start_as("exporter-0006")
        page.fill("#entry", ref="private-7", amount="4321")
        page.go("History")
        page.fill("[role=search]", search="private-7")
        page.persist(lambda: "private-7" in page.driver.current_url, "the filter to be kept")
        page.click("Sign out")
        page.expect("Sign in to pledger")
        self.assertNotRegex(page.driver.page_source + page.driver.current_url, "private-7")
        self.sign_in()
        page.go("Overview")
        self.assertEqual(page.find("#entry [name=ref]").get_attribute("value"), "")


if __name__ == "__main__":
    unittest.main()
