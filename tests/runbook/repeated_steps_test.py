"""Steps of the runbook that are taken a second time, or with a setting that the manual offers."""

import re
import unittest
from contextlib import ExitStack
from unittest.mock import patch

from deployment import Deployment
from local_cluster import SOURCE, eventually, is_ready
from machine import Machine

BANKS = "A bank leaves or joins"
DRAFT = "Draft the genesis", 0


class RepeatedStepsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.site = Deployment(self.enterContext(ExitStack()), validators=3)
        self.wallet = self.site.wallet
        draft = Machine.blocks[DRAFT].replace("--out", "--opening-interval-days=0 --out")
        with patch.dict(Machine.blocks, {DRAFT: draft}):
            self.site.set_up()

    def begin_a_new_sum(self, *other_signers: Machine) -> set[str]:
        """Gives the shares that the bank has kept so far."""
        self.wallet.follow(BANKS, 2)
        self.site.enact_the_proposal(*other_signers)
        self.wallet.follow(BANKS, 3)
        return {file.read_text() for file in self.wallet.home.glob("*.share")}

    def test_a_second_new_sum_keeps_the_last_share_of_the_first(self) -> None:
        birch = self.site.admit_a_bank("birch")
        first, = self.begin_a_new_sum(birch)
        self.wallet.follow(BANKS, 1, BANK="birch")
        self.site.enact_the_proposal(birch)
        kept = self.begin_a_new_sum()
        self.assertIn(first, kept)
        self.assertEqual(len(kept), 2)

    def test_a_wallet_with_the_companys_own_certificate_is_restarted(self) -> None:
        heading = "A wallet's certificates"
        self.wallet.run(
            "pledger certificate authority company.pem --name company --public authority.pem\n"
            'pledger certificate issue own.pem --authority company.pem --name ours --host "$HOST"\n'
            "install -m 600 own.pem /var/lib/pledger/wallet/server.pem")
        self.site.issue("member", self.wallet)

        section = (SOURCE / "docs/runbook.md").read_text().partition(f"# {heading}\n")[2]
        left_out = re.findall(r"leave out the line with `(.*?)`", section.partition("```")[0])
        self.wallet.run("\n".join(line for line in Machine.blocks[heading, 0].splitlines()
                                  if not any(words in line for words in left_out)))
        eventually(lambda: is_ready(self.wallet.variables["LISTEN"], self.wallet.home),
                   "the wallet to serve under the company's authority")
        self.assertEqual((self.wallet.state / "member.pem").read_text(),
                         (self.wallet.home / "member.pem").read_text())


if __name__ == "__main__":
    unittest.main()
