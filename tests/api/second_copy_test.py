"""What a wallet takes for a restore when it runs beside a second copy of itself."""

import shutil
import tomllib
import unittest
from contextlib import closing

from bank_clerks import BANK, Clerk, second_copy
from described import Client
from local_cluster import LocalCluster, eventually, is_ready
from promises.program import configure

ONLY_THE_BANK = ("--only", f"wallets/{BANK}")


def draw(ref: str) -> dict[str, str]:
    return {"operation": "draw", "ref": ref, "amount": "5"}


class SecondCopyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(1, 20, validators=1)))
        self.cluster.run("start")
        self.folder = self.cluster.login_file(BANK).parent
        self.ann = Clerk(Client(self.cluster.login_file(BANK)), "ann")

    def code_of(self, ref: str) -> str | None:
        try:
            code: str | None = self.ann.refusal("showRequest", operation="draw", ref=ref)["code"]
        except ConnectionRefusedError:
            return "unreachable"
        return code

    def meet_a_copy_and_stop(self, waits_for_the_disk: bool) -> None:
        with second_copy(self.cluster) as (other, _):
            other("enterRequest", draw("OTHER"), wait=60)
            eventually(lambda: not self.code_of("OTHER"), "the other copy's draw")
            if waits_for_the_disk:
                self.ann("showHistory")
            self.cluster.run("stop", *ONLY_THE_BANK)

    def code_of_a_draw_that_an_image_lacks(self) -> str | None:
        """The wallet must be stopped."""
        image = self.cluster.folder / "image"
        shutil.copytree(self.folder, image)
        self.cluster.run("start", *ONLY_THE_BANK)
        self.ann("enterRequest", draw("LOST"), wait=60)
        self.cluster.run("stop", *ONLY_THE_BANK)
        shutil.rmtree(self.folder)
        image.rename(self.folder)
        self.enterContext(self.cluster.wallet_run_by_hand(self.folder))
        eventually(lambda: self.code_of("LOST") in (None, "not_signed_in"), "it to catch up")
        return self.code_of("LOST")

    def test_a_restart_just_after_the_meeting_is_no_restore(self) -> None:
        self.meet_a_copy_and_stop(waits_for_the_disk=False)
        self.cluster.run("start", *ONLY_THE_BANK)
        self.assertIsNone(self.code_of("OTHER"))

    def test_with_no_copy_an_image_that_lacks_a_request_ends_the_tokens(self) -> None:
        self.cluster.run("stop", *ONLY_THE_BANK)
        self.assertEqual(self.code_of_a_draw_that_an_image_lacks(), "not_signed_in")

    def test_such_an_image_is_noticed_after_a_copy_has_gone_too(self) -> None:
        self.meet_a_copy_and_stop(waits_for_the_disk=True)
        self.assertEqual(self.code_of_a_draw_that_an_image_lacks(), "not_signed_in")

    def test_a_copy_beside_which_the_first_sent_nothing_is_not_restored_by_a_stop(self) -> None:
        with second_copy(self.cluster) as (other, _):
            other("enterRequest", draw("OTHER"), wait=60)
            eventually(lambda: not self.code_of("OTHER"), "the other copy's draw")
        self.ann("enterRequest", draw("FIRST"), wait=60)
        folder = other.login_file.parent
        address = tomllib.loads((folder / "wallet.toml").read_text())["listen"]
        relay = tomllib.loads((self.cluster.folder / "cluster.toml").read_text())["relays"][0]
        configure(folder / "wallet.toml", relays=[relay])
        with self.cluster.wallet_run_by_hand(folder):
            eventually(lambda: is_ready(address, folder), "the second copy")
            code = other.refusal("showSession")["code"]
        self.assertIsNone(code)


if __name__ == "__main__":
    unittest.main()
