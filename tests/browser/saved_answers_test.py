"""No saved answer or setting makes a later file say other than its clerk means."""

import unittest
from typing import Any

from selenium import webdriver

from clerk_case import ClerkCase
from local_cluster import eventually

IN_THOUSANDS = "Scaling factor: 3\nRef,Type,Amount\nK-100,draw,12.5\nK-101,draw,4.1\n"
IN_DOLLARS = "Scaling factor: 0\nRef,Type,Amount\nK-102,draw,$125.00\nK-103,draw,$320.00\n"


class SavedAnswersTest(ClerkCase):
    exporters = 8

    def begin_as(self, party: str) -> None:
        self.start_as(party)
        self.page.go("Upload")

    def upload(self, text: str, name: str = "export.csv") -> None:
        (self.folder / name).write_text(text)
        self.page.choose_file(self.folder / name)

    def answer(self, *choices: str) -> None:
        """Gives each question the first of these answers that it allows."""
        self.page.expect("Please confirm", "#preview")
        for question in self.page.driver.find_elements("css selector", "#questions select"):
            for choice in choices:
                if offered := question.find_elements("css selector", f"[value='{choice}']"):
                    offered[0].click()
                    break
        self.page.click("Confirm and preview")

    def enter_rows(self, drawn: str) -> None:
        self.page.click("Enter ", "#preview")
        self.page.expect("is entered", "#preview")
        eventually(lambda: self.balances()["drawn"] == drawn, f"{drawn} to be drawn")

    def test_a_layout_that_was_in_thousands_asks_unless_a_total_or_the_clerk_says(self) -> None:
        page = self.page
        self.begin_as("exporter-0001")
        self.upload(IN_THOUSANDS)
        self.answer("thousands")
        self.enter_rows("16600.00")
        self.upload(IN_DOLLARS)
        page.expect("was once in thousands", "#preview")
        page.look("upload-unit-asked")
        page.fill("#expected", expect_total="445.00\t")
        self.enter_rows("17045.00")
        file = self.folder / "next.csv"
        file.write_text(IN_DOLLARS.replace("K-1", "K-2"))
        self.command("import", file, exits=1)
        # Its title was last read in dollars, so another unit needs the clerk's word on that.
        asked = self.api().refusal("previewImport", file.read_bytes(), unit="cents")
        self.assertIn("another unit than cents", asked["questions"][0]["text"])
        self.assertIn('A sum in row 3 says "$"', asked["questions"][1]["text"])
        self.assertIn("in cents", self.command("import", file, "--unit=cents", "--confirm",
                                               asked["confirm"], "--answers=1=yes,2=yes"))
        self.assertEqual(self.balances()["drawn"], "17049.45")

    def test_a_unit_in_a_column_can_be_chosen(self) -> None:
        self.begin_as("exporter-0002")
        self.upload("Ref,Type,Currency,Amount\nA-1,draw,USD thousands,12.5\n"
                    "A-2,draw,USD thousands,4\n")
        self.answer("thousands", "enter")
        self.enter_rows("16500.00")

    def test_a_refusal_names_the_unit_and_leads_back_to_the_question(self) -> None:
        page = self.page
        self.begin_as("exporter-0003")
        self.upload("In our unit\nRef,Type,Amount\nA-1,draw,12.50\n")
        self.answer("cents")
        page.expect("(?s)amounts are read as cents.*not a whole number of cents", "#preview")
        page.look("upload-unit-refused")
        page.click("Change your answers")
        self.answer("dollars")
        self.enter_rows("12.50")
        self.upload("In our unit\nRef,Type,Amount\nA-2,draw,12.5055\n")
        page.click("Change the saved answers")
        self.answer("thousands")
        self.enter_rows("12518.00")

    def test_one_odd_date_does_not_overturn_the_saved_order(self) -> None:
        page = self.page
        self.begin_as("exporter-0004")
        top = "Ref,Type,Amount,To,Due Date\n"
        self.upload(top + "A-1,draw-and-pay,5,bank-01,04/08/2098\n")
        self.answer("month-first")
        self.enter_rows("5.00")
        self.upload(top + "A-2,draw-and-pay,6,bank-01,01/02/2098\n"
                          "A-3,draw-and-pay,7,bank-01,25/02/2098\n")
        page.expect('month-first dates, which "25/02/2098" in row 3 contradicts', "#preview")
        self.answer("month-first")
        page.click("Leave out 1 row")
        page.expect("Due: 2098-01-02", "#preview")

    def test_an_operation_that_is_set_before_a_file_is_chosen_holds_for_it(self) -> None:
        page = self.page
        self.begin_as("exporter-0005")
        self.upload("Num,Total\nA-1,50.00\n")
        self.answer()
        self.enter_rows("50.00")
        if not page.find("details").get_attribute("open"):
            page.click("How to read the file")
        page.choose("operation", "repay")
        self.upload("Num,Total\nA-2,20.00\n", "second.csv")
        page.expect(r"Repay A-2 \$20.00", "#preview")
        # It holds too when the clerk sees that this was the wrong file.
        self.upload("Num,Total\nA-3,30.00\n", "third.csv")
        page.expect(r"(?s)operation is Repay, as it is set above.*Repay A-3", "#preview")
        page.look("upload-operation")
        self.enter_rows("20.00")

    def test_remembered_columns_do_not_stick_to_another_file_of_the_same_name(self) -> None:
        self.begin_as("exporter-0006")
        self.upload("Num,Total\nA-1,50.00\n")
        self.answer()
        self.enter_rows("50.00")
        self.upload("Num,Total\nA-2,5.00\n")
        self.page.expect("Draw A-2", "#preview")
        self.upload("Ref,Type,Amount\nB,repay,7\n")
        self.page.expect(r"Repay B \$7.00", "#preview")

    def test_enter_works_straight_after_typing_the_total(self) -> None:
        page = self.page
        self.begin_as("exporter-0007")
        self.upload("Ref,Type,Amount\nA,draw,9\n")
        page.expect("Enter 1 request", "#preview")
        page.fill("#expected", expect_rows="one\t")
        page.expect(r"The expected number of rows must be a whole number\.", "#preview")
        page.fill("#expected", expect_rows="1\t")
        page.expect("Enter 1 request", "#preview")
        page.fill("#expected", expect_total="9")
        actions: Any = webdriver.ActionChains
        actions(page.driver).click_and_hold(page.find("#preview .primary")).pause(0.3).release(
            ).perform()
        page.expect("is entered", "#preview")

    def test_a_lost_answer_to_enter_says_what_to_do(self) -> None:
        page = self.page
        self.begin_as("exporter-0008")
        self.upload("Ref,Type,Amount\nA,draw,9\n")
        page.expect("Enter 1 request", "#preview")
        page.driver.execute_script("""
            const send = fetch;
            window.fetch = async (target, request) => {
                const response = await send(target, request);
                if (request.method !== "POST") return response;
                window.fetch = send;
                throw new TypeError("lost");
            }""")
        page.click("Enter 1 request")
        page.expect("may have been entered. Press Enter again")
        page.click("Enter 1 request")
        page.expect("counts once", "#preview")


if __name__ == "__main__":
    unittest.main()
