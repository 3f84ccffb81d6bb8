"""Members of a group whose stores fail to read, although no byte of them is harmed."""

import re
import unittest

from failing_group import STORE, FailingGroup
from local_cluster import eventually


class UnreadableStoresTest(FailingGroup):
    def test_a_store_is_kept_for_others_who_only_seem_to_have_theirs(self) -> None:
        last, *others = self.folders
        for folder in self.folders:
            self.start(folder)
        self.await_whole()
        self.admin.hire("later", "view")
        self.kill(last)
        for folder in others:  # They go on voting, and can give no copy.
            (folder / "failing").write_text(STORE)
        self.start(last, STORE)
        eventually(lambda: self.set_aside(last) or "stays closed" in (last / "log").read_text(),
                   "the member to stop waiting")
        for folder in others:
            self.kill(folder)
            for file in (folder / "data").glob("wallet.db*"):
                file.unlink()
            self.start(folder)
        (last / "failing").write_text("")
        self.assertEqual(self.set_aside(last), [])
        self.await_whole()
        self.assertLessEqual({"kept", "later"}, self.clerks())

    def test_a_member_that_can_read_only_the_first_block_takes_a_copy(self) -> None:
        unlucky = self.folders[0]
        for folder in self.folders:
            self.start(folder)
        self.await_whole()
        self.admin.hire("later", "view")  # So the pages that a start reads are in the store's log.
        self.kill(unlucky)
        self.start(unlucky, f"tail:{STORE}")
        eventually(lambda: re.search("took a copy|cannot write the store",
                                     (unlucky / "log").read_text()), "a copy in the store's place")
        kept = (unlucky / "data/wallet.db.damaged").read_bytes()
        self.kill(unlucky)
        self.start(unlucky, STORE)
        eventually(lambda: "wallet.db.damaged-2" in self.set_aside(unlucky), "another copy")
        self.assertEqual((unlucky / "data/wallet.db.damaged").read_bytes(), kept)
        (unlucky / "failing").write_text("")
        self.await_whole()
        self.assertLessEqual({"kept", "later"}, self.clerks())


if __name__ == "__main__":
    unittest.main()
