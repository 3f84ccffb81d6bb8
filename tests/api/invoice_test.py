"""Runs the commands of the two pages that follow one invoice, and checks what they print."""

import re
import unittest

from manual_pages import play


def without_ids(text: str) -> str:
    return re.sub(r"P\d+-\d+|receipt \d+", "#", text)


class InvoiceTest(unittest.TestCase):
    def test_the_first_steps_print_what_their_page_says(self) -> None:
        printed, said, _ = self.enterContext(play("docs/first-steps.md"))
        self.assertIn("WIRE-1", said)
        self.assertEqual(without_ids(printed), without_ids(said))

    def test_the_commands_print_what_the_page_says(self) -> None:
        printed, said, _ = self.enterContext(play("docs/integrators/invoice.md"))
        self.assertIn("WIRE-93", said)
        self.assertEqual(without_ids(printed[printed.index("["):]), without_ids(said))


if __name__ == "__main__":
    unittest.main()
