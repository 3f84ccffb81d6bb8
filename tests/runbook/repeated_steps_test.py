"""Steps of the runbook that are taken a second time, or with a setting that the manual offers."""

import json
import re
import unittest
from contextlib import ExitStack
from unittest.mock import patch

from deployment import Deployment
from local_cluster import SOURCE, eventually, is_ready
from machine import Machine

DRAFT = "Draft the genesis", 0


class RepeatedStepsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.site = Deployment(self.enterContext(ExitStack()), validators=3)
        self.wallet = self.site.wallet
        draft = Machine.blocks[DRAFT].replace("--out", "--opening-interval-days=0 --out")
        with patch.dict(Machine.blocks, {DRAFT: draft}):
            self.site.set_up()

    def administer(self, command: str) -> str:
        return self.wallet.run(f"pledger {command} --login /var/lib/pledger/wallet/admin.toml")

    def enact(self) -> None:
        for place in (0, 1):
            self.wallet.follow("Signing and enacting a proposal", place)

    def test_a_second_new_sum_keeps_the_last_share_of_the_first(self) -> None:
        kept = []
        for ref in ("INV-1", "INV-2"):
            self.site.ask_wallet(f"draw {ref} 5.00")
            self.wallet.follow("A bank leaves or joins", 2)
            self.enact()
            self.wallet.follow("A bank leaves or joins", 3)
            kept.append({file.read_text() for file in self.wallet.home.glob("*.share")})
        self.assertEqual([len(shares) for shares in kept], [1, 2])
        self.assertLess(kept[0], kept[1])
        seal = json.loads(self.administer("total list --json"))["periods"][-1]["seal"]
        self.assertIn(": 10.00", self.administer(f"total open {seal} ./*.share"))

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
