"""Steps of the runbook that are taken a second time, or with a setting that the manual offers."""

import re
import unittest
from contextlib import ExitStack
from unittest.mock import patch

from deployment import Deployment
from local_cluster import SOURCE, eventually, is_ready
from machine import Machine
from wallet_group import WalletGroup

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

    def test_a_last_share_that_is_given_late_is_still_that_of_the_closed_sum(self) -> None:
        with self.assertRaisesRegex(AssertionError, "seal: no sum has closed"):
            self.wallet.follow(BANKS, 3)
        birch = self.site.admit_a_bank("birch")
        on_time = self.begin_a_new_sum(birch)
        login = str(self.wallet.state / "wallet/admin.toml")
        self.wallet.run("rm ./*.share; pledger govern propose end-period --out proposal.json",
                        PLEDGER_LOGIN=login)
        self.site.enact_the_proposal(birch)
        closing, _ = re.findall(r"seal (\d+)",
                                self.wallet.run("pledger total list", PLEDGER_LOGIN=login))
        self.wallet.follow(BANKS, 3)
        self.assertEqual(len(on_time), 1)
        self.assertEqual([file.name for file in self.wallet.home.glob("*.share")],
                         [f"alder-last-{closing}.share"])

    def test_a_new_keys_name_and_role_are_put_right_and_its_seed_is_kept(self) -> None:
        heading, new = "A leaked seed", self.wallet.safe / "new"
        self.wallet.follow(heading)
        seeds = set()
        for name, role in (("aldr", "bank"), ("alder", "exporter")):
            with self.assertRaises(AssertionError):
                self.wallet.follow(heading, 1, NAME=name, ROLE=role)
            seeds.add((new / "seed").read_text())
        told = [re.findall(r"Its fingerprint is \S+", self.wallet.follow(heading, 1, ROLE="bank"))
                for _ in range(2)]
        self.assertEqual(told, [[told[0][0]]] * 2)
        self.assertEqual(seeds, {(new / "seed").read_text()})
        self.site.enact_the_proposal()
        with self.assertRaisesRegex(AssertionError, "exists, and is never"):  # That seed leaks too.
            self.wallet.run('pledger member keys --dir "$SAFE/new" --name alder --role bank '
                            '--replaces "$SAFE/new/viewing-key"')

    def test_a_groups_blocks_can_be_run_again(self) -> None:
        group = WalletGroup(self.site)
        group.form()
        group.members[2].switch_off()
        block = "exec 2>&1\n" + Machine.blocks["Replacing a member", 0]
        mistyped = group.addresses[2].replace("127.0.0.1", "127.0.0.7")
        self.assertIn("does not name 127.0.0.7",
                      self.wallet.run(block, MEMBER="2", ADDRESS=mistyped))
        self.assertNotIn("does not name",
                         self.wallet.run(block, MEMBER="2", ADDRESS=group.addresses[2]))
        group.members[2] = group.start_member(2)
        group.await_all()

        group.lose_two()
        self.assertIn("on one machine already", self.site.wallet.follow("Going on alone"))
        self.site.await_wallet()

    def test_a_new_group_is_formed_though_the_safe_has_a_folder_of_the_last(self) -> None:
        unused = self.wallet.safe / "members/member-2"
        unused.mkdir(parents=True)
        (unused / "wallet.toml").touch()
        WalletGroup(self.site).form()

    def test_a_wallet_with_the_companys_own_certificate_is_restarted(self) -> None:
        heading = "A wallet's certificates"
        self.wallet.run(
            "pledger certificate authority company.pem --name company --public authority.pem\n"
            'pledger certificate issue own.pem --authority company.pem --name ours --host "$HOST"\n'
            "install -m 600 own.pem /var/lib/pledger/wallet/server.pem")
        self.site.issue("member", self.wallet)

        section = (SOURCE / "docs/operators/runbook.md").read_text().partition(f"# {heading}\n")[2]
        left_out = re.findall(r"leave out the line with `(.*?)`", section.partition("```")[0])
        self.wallet.run("\n".join(line for line in Machine.blocks[heading, 0].splitlines()
                                  if not any(words in line for words in left_out)))
        eventually(lambda: is_ready(self.wallet.variables["LISTEN"], self.wallet.home),
                   "the wallet to serve under the company's authority")
        self.assertEqual((self.wallet.state / "member.pem").read_text(),
                         (self.wallet.home / "member.pem").read_text())


if __name__ == "__main__":
    unittest.main()
