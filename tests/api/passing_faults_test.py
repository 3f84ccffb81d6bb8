"""A group and a validator whose disks fail reads, for a while or for good, and harm no byte."""

import unittest
from contextlib import closing

from described import Client, Refusal
from failing_group import LOG, PARTY, STORE, FailingGroup, serve_failing
from local_cluster import LocalCluster, eventually, validator_name


class UnreadableInodeTest(unittest.TestCase):
    def test_a_validator_names_the_runbooks_step_and_keeps_its_files(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(1, validators=1)))
        cluster.run("start")
        admin = Client(cluster.login_file(PARTY))
        draw = {"operation": "draw", "ref": "before", "amount": "2"}
        self.assertEqual(admin("enterRequest", draw, wait=60)["status"], "committed")
        cluster.run("stop", "--only", validator_name(0))
        folder = cluster.folder / validator_name(0)
        for name in ("identity", "log-000000000001"):
            before = (folder / "data" / name).read_bytes()
            with serve_failing("validator", folder, f"inode:{name}") as validator:
                try:
                    eventually(lambda: "runbook" in (folder / "log").read_text(), "the advice")
                finally:
                    validator.kill()
            self.assertRegex((folder / "log").read_text(),
                             f'{name}: Input/output error.*"A damaged file system"')
            self.assertEqual((folder / "data" / name).read_bytes(), before)
        cluster.run("start")
        self.assertEqual(admin("enterRequest", draw | {"ref": "after"}, wait=60)["status"],
                         "committed")


class PassingFaultsTest(FailingGroup):
    def test_errors_that_a_majority_shares_lose_nothing(self) -> None:
        for folder, failing in zip(self.folders, (LOG, STORE, "")):
            self.start(folder, failing)
        for folder in self.folders[:2]:
            eventually(lambda: self.running[folder].poll() is not None or self.set_aside(folder),
                       "the member to stop waiting")
            self.assertEqual(self.set_aside(folder), [])
            self.assertIn("cannot be read", (folder / "log").read_text())
        for folder in self.folders:
            (folder / "failing").write_text("")
        self.await_whole()
        self.assertIn("kept", [clerk["name"] for clerk in self.admin("listClerks")["clerks"]])

    def test_a_group_at_work_goes_on_once_read_errors_have_passed(self) -> None:
        for folder in self.folders:
            self.start(folder)
        self.await_whole()
        entered: list[str] = []

        def enter() -> None:
            ref = f"INV-{len(entered)}"
            self.admin("enterRequest", {"operation": "draw", "ref": ref, "amount": "2"})
            entered.append(ref)
        for folder in self.folders:  # Its pages are in memory, so only a sync reads this file.
            (folder / "failing").write_text(f"{STORE}-wal")
        with self.assertRaises(Refusal):
            while len(entered) < 2000:  # A checkpoint comes long before.
                enter()
        for folder in self.folders:
            (folder / "failing").write_text("")
        processes = dict(self.running)
        self.await_whole()
        self.assertEqual(self.running, processes)
        enter()
        for ref in entered:
            self.assertEqual(self.admin("showRequest", operation="draw", ref=ref)["ref"], ref)

    def test_one_member_gives_up_what_stays_unreadable(self) -> None:
        for unlucky, unreadable in zip(self.folders, (LOG, STORE)):
            for folder in self.folders:
                self.start(folder, unreadable if folder == unlucky else "")
            eventually(lambda: self.set_aside(unlucky), "the member to give it up")
            (unlucky / "failing").write_text("")  # The fault would hit its new files too.
            self.await_whole()
            self.kill_all()


if __name__ == "__main__":
    unittest.main()
