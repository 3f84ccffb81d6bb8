"""Runs the commands of docs/integrators/payment-hub.md, and checks what they print."""

import re
import unittest

from manual_pages import play
from hub.payment_hub import read_initiation


def without_ids(text: str) -> str:
    return re.sub(r"P\d+-\d+|receipt \d+|\b(PW|BK)\w{20}|\d{4}-\d\d-\d\d", "ID", text)


class HubManualTest(unittest.TestCase):
    def test_the_commands_print_what_the_page_says(self) -> None:
        printed, said, folder = self.enterContext(play("docs/integrators/payment-hub.md"))
        self.assertEqual(without_ids(printed), without_ids(said))
        transfers = read_initiation((folder / "first.xml").read_text(), debtor="First Bank")
        self.assertEqual([one.remittance for one in transfers], ["INV-7", "INV-8"])


if __name__ == "__main__":
    unittest.main()
