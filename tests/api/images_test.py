"""Images of a wallet's machine that were taken at awkward moments."""

import shutil
import unittest
from contextlib import closing

from bank_clerks import BANK
from described import Client
from local_cluster import LocalCluster, eventually, pledger

ONLY_THE_BANK = ("--only", f"wallets/{BANK}")


class ImagesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, 20, validators=1)))
        self.login = self.cluster.login_file(BANK)
        self.folder, self.image = self.login.parent, self.cluster.folder / "image"

    def start(self) -> None:
        self.cluster.run("start")

    def stop(self) -> None:
        self.cluster.run("stop", *ONLY_THE_BANK)

    def reset_admin(self, *options: str) -> str:
        return pledger("wallet", "reset-admin", "--config", self.folder / "wallet.toml",
                       *options).stderr

    def take_image(self) -> None:
        shutil.copytree(self.folder, self.image)

    def put_back(self) -> None:
        self.stop()
        shutil.rmtree(self.folder)
        self.image.rename(self.folder)

    def remove_admin(self) -> None:
        boss = Client(self.login).hire("boss", "administer")
        boss("removeClerk", name="admin")
        eventually(lambda: boss("listClerks").get("recorded", True), "the ledger's mark")

    def code_for_admin(self) -> str | None:
        code: str | None = Client(self.login).refusal("listClerks")["code"]
        return code

    def confirm(self) -> None:
        self.assertTrue(Client(self.login)("showSession")["restored"])
        pledger("wallet", "confirm-restore", "--yes", "--login", self.login)

    def put_back_an_image_that_lacks_a_mark(self) -> None:
        self.take_image()
        self.start()
        self.remove_admin()
        self.put_back()

    def test_an_image_from_before_the_first_start_brings_no_removed_admin_back(self) -> None:
        self.put_back_an_image_that_lacks_a_mark()
        self.start()
        self.assertEqual(self.code_for_admin(), "not_signed_in")

    def test_nor_does_one_from_just_after_reset_admin(self) -> None:
        self.start()
        self.stop()
        self.reset_admin()
        self.put_back_an_image_that_lacks_a_mark()
        self.start()
        self.assertEqual(self.code_for_admin(), "not_signed_in")

    def test_nor_does_one_from_just_after_a_declared_restore(self) -> None:
        self.reset_admin("--restored")
        self.take_image()
        self.start()
        self.confirm()
        self.remove_admin()
        self.put_back()
        self.start()
        self.assertEqual(self.code_for_admin(), "not_signed_in")

    def test_an_operator_who_declares_the_restore_gets_in_at_the_first_start(self) -> None:
        self.put_back_an_image_that_lacks_a_mark()
        self.reset_admin("--restored")
        self.start()
        self.confirm()

    def test_so_does_one_who_only_resets_admin(self) -> None:
        self.put_back_an_image_that_lacks_a_mark()
        self.reset_admin()
        self.start()
        self.confirm()

    def test_an_image_from_between_two_restores_brings_no_removed_admin_back(self) -> None:
        self.start()
        self.stop()
        self.reset_admin("--restored")
        self.take_image()
        self.reset_admin("--restored")
        self.start()
        self.confirm()
        self.remove_admin()
        self.put_back()
        self.start()
        self.assertEqual(self.code_for_admin(), "not_signed_in")

    def test_a_restore_with_no_ledger_warns_that_it_may_need_another_reset(self) -> None:
        self.take_image()
        self.reset_admin("--restored")
        self.start()
        self.confirm()
        self.put_back()
        self.cluster.run("stop")
        self.assertIn("run `pledger wallet reset-admin` then", self.reset_admin("--restored"))
        self.start()
        self.assertEqual(self.code_for_admin(), "not_signed_in")
        self.stop()
        self.assertEqual(self.reset_admin(), "")
        self.start()
        self.confirm()

    def test_an_image_that_lacks_an_approval_is_noticed(self) -> None:
        self.start()
        admin = Client(self.login)
        ann, approver = admin.hire("ann", "enter", "view"), admin.hire("bob", "approve")
        pledger("wallet", "policy", "--approval-above", "50", "--login", self.login)
        draw = {"operation": "draw", "ref": "BIG", "amount": "500"}
        self.assertEqual(ann("enterRequest", draw)["status"], "awaiting_approval")
        self.stop()
        self.take_image()
        self.start()
        approver("approve", {"requests": [draw]})
        ann("enterRequest", draw, wait=60)
        self.stop()
        self.start()
        self.assertFalse(ann("showSession")["restored"])
        self.put_back()
        self.start()
        self.assertEqual(ann.refusal("showSession")["code"], "not_signed_in")


if __name__ == "__main__":
    unittest.main()
