"""What a host says of its backups, against what a rebuild from them gives."""

import os
import random
import shutil
import time
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

from described import Client
from host_case import HostCase
from local_cluster import eventually, pledger
from local_host import LocalHost, order

RELAYS = ("--only", "relays/00", "relays/01")


class BackupsCase(HostCase):
    settings = {"backup_interval_ms": 1000}

    def rebuild(self, exits: int = 0) -> str:
        shutil.rmtree(self.other_host.folder, ignore_errors=True)
        return pledger("host", "rebuild", self.other_host.folder, *self.other_host.options,
                       exits=exits).stderr

    def copy_backups(self) -> None:
        shutil.rmtree(self.other_host.backups)
        shutil.copytree(self.host.backups, self.other_host.backups,
                        ignore=shutil.ignore_patterns("*.draft"))
        shutil.copy(self.host.home / "passphrase", self.other_host.home)

    @contextmanager
    def rebuilt(self) -> Iterator[LocalHost]:
        self.copy_backups()
        self.rebuild()
        with closing(self.other_host) as host:
            host.start()
            yield host

    def administrator_at(self, host: LocalHost, label: str) -> Client:
        host.operate("reset-admin", label, "--out", host.folder / f"{label}.toml")
        return Client(host.folder / f"{label}.toml")


def flip_a_byte(file: Path) -> None:
    content = bytearray(file.read_bytes())
    content[len(content) // 2] ^= 1
    file.write_bytes(content)


class SeededTest(BackupsCase):
    def setUp(self) -> None:
        self.dice = random.Random(int(os.environ.get("PLEDGER_SEED", "1")))
        self.members: dict[str, Client] = {}
        self.clerks: dict[str, set[str]] = {}
        self.disks = [self.host.home / name for name in ("first-disk", "second-disk")]
        self.host.close()
        self.host.backups.rename(self.disks[0])
        self.disks[1].mkdir()
        self.mount(self.disks[0])
        self.host.start()
        for label in ("loom", "mill", "press"):
            self.add(label)

    def name(self) -> str:
        return f"n{self.dice.getrandbits(60):x}"

    def mount(self, disk: Path) -> None:
        (self.host.home / "link").symlink_to(disk)
        (self.host.home / "link").rename(self.host.backups)

    def add(self, label: str) -> None:
        self.members[label], self.clerks[label] = self.new_member(label), {"admin"}
        self.commit(self.members[label], "FIRST")

    def hire(self) -> None:
        label, name = self.dice.choice(sorted(self.members)), self.name()
        self.members[label].hire(name, "enter")
        self.clerks[label].add(name)

    def remove(self) -> str:
        label = self.dice.choice(sorted(self.members))
        self.host.operate("remove", label)
        self.members.pop(label).login_file.unlink()
        del self.clerks[label]
        return label

    def change(self, step: int) -> None:
        self.hire()
        if step % 3 == 0:
            self.add(self.remove())
        elif step % 3 == 1:
            self.remove()
            self.add(self.name())
        else:
            (self.host.home / "firms.csv").write_text(f"Name\n{self.name()}\n")
            self.host.operate("invite", self.host.home / "firms.csv",
                              "--out", self.host.home / f"{step}.csv")

    @contextmanager
    def swapped(self) -> Iterator[None]:
        self.mount(self.disks[1])
        yield
        self.await_no_lag()
        self.mount(self.disks[0])

    @contextmanager
    def emptied(self) -> Iterator[None]:
        yield
        self.await_no_lag()
        self.host.kill()
        shutil.rmtree(self.disks[0])
        self.disks[0].mkdir()
        self.host.start()

    @contextmanager
    def unmounted(self) -> Iterator[None]:
        self.mount(self.host.home / "nothing")
        yield
        eventually(lambda: self.host.metric("backup_failing"), "the alert")
        self.mount(self.disks[0])

    @contextmanager
    def hung(self) -> Iterator[None]:
        os.mkfifo(self.disks[0] / "pipe")
        with open(self.disks[0] / "pipe", "r+b", buffering=0):  # A reader waits until it closes.
            os.link(self.disks[0] / "seed.sealed", self.disks[0] / "kept")
            (self.disks[0] / "pipe").rename(self.disks[0] / "seed.sealed")
            yield
            eventually(lambda: self.host.metric("backup_lag_seconds") > 4, "some lag")
            self.host.close()
            self.host.start()
            (self.disks[0] / "kept").rename(self.disks[0] / "seed.sealed")

    @contextmanager
    def damaged(self) -> Iterator[None]:
        yield
        self.await_no_lag()
        newest = [max((self.host.backups / "members" / label).glob("2*"))
                  for label in self.dice.sample(sorted(self.members), 3)]
        flip_a_byte(newest[0] / "wallet.db")
        flip_a_byte(newest[1] / "seed.sealed")
        shutil.rmtree(newest[2])
        flip_a_byte(self.dice.choice(sorted(self.host.backups.glob("*.sealed"))))

    def test_a_rebuild_equals_the_host_whenever_it_reports_no_lag(self) -> None:
        faults = [self.swapped, self.emptied, self.unmounted, self.hung, self.damaged]
        self.await_no_lag()
        for step, fault in enumerate(self.dice.sample(faults, len(faults))):
            with fault():
                self.change(step)
            self.await_no_lag()
            with self.rebuilt() as host:
                names = [{label: each["name"] for label, each in one.members().items()}
                         for one in (host, self.host)]
                self.assertEqual(names[0], names[1], fault.__name__)
                for label, clerks in self.clerks.items():
                    listed = self.administrator_at(host, label)("listClerks")["clerks"]
                    self.assertEqual({clerk["name"] for clerk in listed}, clerks, fault.__name__)


class StoriesTest(BackupsCase):
    def test_a_host_that_restarts_in_an_outage_backs_up_what_it_took(self) -> None:
        member = self.new_member("cut-off")
        self.commit(member, "BEFORE")
        self.new_member("later")  # So mail.db is saved as far as the first has read.
        self.host.await_all_asleep()
        self.cluster.run("stop", *RELAYS)
        try:
            eventually(lambda: member.refusal("enterRequest", order("DURING"))["code"] is None,
                       "a 202")
            self.host.kill()
            self.host.start(awaits="/livez")
            self.await_no_lag()
            self.host.kill()
            self.addCleanup(self.host.start)
        finally:
            self.cluster.run("start", *RELAYS)
        with self.rebuilt() as host:
            restored = self.administrator_at(host, "cut-off")
            self.confirm_restore(restored)
            self.assertTrue(restored("enterRequest", order("DURING"), wait=60)["repeat"])

    def test_a_member_that_awaits_confirmation_is_backed_up_from_what_is_in_memory(self) -> None:
        store = self.host.home / "wallet.db"
        store.write_bytes(self.new_member("earlier")("downloadBackup"))
        self.host.operate("remove", "earlier")
        self.host.add("moved", self.seed, "--backup", store)
        (self.host.home / "firms.csv").write_text("Name\nLoom\n")
        self.host.operate("invite", self.host.home / "firms.csv",
                          "--out", self.host.home / "links.csv")
        self.await_no_lag()
        for file in (self.host.folder / "data").rglob("*.sealed"):
            flip_a_byte(file)
            self.addCleanup(flip_a_byte, file)
        (self.host.backups / "members/moved").rename(self.host.home / "lost")
        self.await_no_lag()
        with self.rebuilt() as host:
            self.assertLessEqual({"moved", "loom"}, set(host.members()))

    def test_a_rebuild_passes_over_no_backup_in_silence(self) -> None:
        member = self.new_member("twice")
        for name in ("ana", "ben"):
            member.hire(name, "enter")
            self.await_no_lag()
        self.copy_backups()
        newest = max(self.other_host.backups.glob("members/twice/*/wallet.db"))
        flip_a_byte(newest)
        self.assertIn(f"these are damaged: {newest.parent.name}", self.rebuild())
        newest.unlink()
        newest.mkdir()  # Each read of it fails.
        self.assertIn("twice is not restored: cannot read", self.rebuild(exits=1))

    def test_a_restore_has_no_moment_at_which_a_crash_would_drop_the_member(self) -> None:
        self.new_member("shaken")
        self.await_no_lag()
        store = self.host.folder / "data/members/shaken/data/wallet.db"
        with ThreadPoolExecutor() as threads:
            for _ in range(10):
                restoring = threads.submit(self.host.operate, "restore", "shaken")
                while not restoring.done():
                    self.assertTrue(store.exists())
                self.assertIn("newest whole backup", restoring.result())

    def test_an_old_host_leaves_its_successors_backups_alone(self) -> None:
        member = self.new_member("succeeded")
        self.new_member("other")
        self.await_no_lag()
        self.host.close()
        with self.rebuilt() as host:
            self.confirm_restore(self.administrator_at(host, "other"))
            endings = (host.folder / "data/endings.sealed").read_bytes()
            eventually(lambda: (host.backups / "endings.sealed").read_bytes() == endings,
                       "it to take the folder over")
        shutil.rmtree(self.host.backups)
        shutil.copytree(self.other_host.backups, self.host.backups)
        before = sorted(self.host.backups.rglob("*"))
        self.host.start()
        member.hire("late", "enter")
        eventually(lambda: self.host.metric("backup_lag_seconds") > 4, "some lag")
        self.assertEqual(self.host.metric("backup_failing"), 1)
        self.assertEqual(sorted(self.host.backups.rglob("*")), before)
        (self.host.backups / "endings.sealed").unlink()  # The other was only a trial.
        self.await_no_lag()


class OtherMachinesTest(BackupsCase):
    def test_a_rehearsal_on_the_live_folder_leaves_it_to_the_live_host(self) -> None:
        member = self.new_member("live")  # With no transaction, any other store's would stop it.
        self.new_member("leaver")
        self.await_no_lag()
        shutil.copy(self.host.home / "passphrase", self.other_host.home)
        self.other_host.backups.rmdir()
        self.other_host.backups.symlink_to(self.host.backups)
        self.rebuild()
        with closing(self.other_host) as trial:
            trial.start()
            look = self.administrator_at(trial, "live")
            eventually(lambda: look.refusal("showBalances")["code"] is None, "its balances")
            eventually(lambda: trial.members()["live"]["backup"], "its first look")
            self.assertEqual((self.host.backups / "endings.sealed").read_bytes(),
                             (self.host.folder / "data/endings.sealed").read_bytes())
            trial.await_all_asleep()
            self.assertEqual(trial.metric("proofs_total"), 0)
            self.commit(member, "FIRST")
            member.hire("meanwhile", "enter")
            self.host.operate("remove", "leaver")
            self.await_no_lag()
            eventually(lambda: trial.metric("backup_failing"), "it to miss the leaver's backups")
            self.assertFalse((self.host.backups / "members/leaver").exists())
        member.hire("afterwards", "enter")
        self.await_no_lag()

    def test_an_old_image_that_starts_in_an_outage_never_makes_the_newest(self) -> None:
        member = self.new_member("imaged")
        self.commit(member, "FIRST")
        self.new_member("later")  # So mail.db is saved as far as the first has read.
        self.await_no_lag()
        self.host.await_all_asleep()
        self.host.close()
        image = shutil.copytree(self.host.folder, self.host.home / "image")
        self.host.start()
        member.hire("after-the-image", "enter")
        self.await_no_lag()
        self.host.close()
        place = self.host.backups / "members/imaged"
        good = sorted(place.glob("2*"))
        shutil.rmtree(self.host.folder)
        image.rename(self.host.folder)
        self.cluster.run("stop", *RELAYS)
        self.addCleanup(eventually, lambda: self.host.watch("/readyz") == "ready\n", "the host")
        self.addCleanup(self.cluster.run, "start", *RELAYS)
        self.host.start(awaits="/livez")
        eventually(lambda: f"does not know the backup {good[-1].name}" in self.host.log()
                   or sorted(place.glob("2*")) != good, "a try")
        self.assertEqual(sorted(place.glob("2*")), good)


class DamagedMailTest(BackupsCase):
    settings = {"backup_interval_ms": 1000, "mail_backup_interval_ms": 1000}

    def test_the_host_mends_it_and_no_member_loses_anything(self) -> None:
        member = self.new_member("sound")
        self.commit(member, "FIRST")
        ana = member.hire("ana", "enter")
        member.hire("ben", "approve")
        member("setPolicy", {"approval_above": "100"})
        held = ana("enterRequest", order("BIG", "5000"))["status"]
        proposal = self.bank("propose", {"action": "deploy", "contract": "auction/1"})["proposal"]
        signature = self.bank("sign", {"proposal": proposal})["signature"]
        self.bank("enact", {"proposal": proposal, "signatures": [signature]})
        self.commit(member, "SECOND")
        closed = member("listClosedProposals")
        mail, backup = self.host.folder / "data/mail.db", self.host.backups / "mail.db"

        def is_mended_from(source: str) -> None:
            eventually(lambda: f"goes on from {source}" in self.host.log()
                       and self.host.watch("/readyz") == "ready\n"
                       and member.refusal("showBalances")["code"] is None, "the mending")
            self.assertTrue(member("enterRequest", order("FIRST"), wait=60)["repeat"])
            again = ana("enterRequest", order("BIG", "5000"))
            self.assertEqual((again["status"], again["repeat"]), (held, True))
            self.assertEqual(member("listClosedProposals"), closed)
            self.commit(member, source)
            self.assertNotIn("store is damaged", self.host.log())

        def damage_every_page() -> None:
            with open(mail, "r+b") as file:
                for offset in range(4096 + 500, mail.stat().st_size, 4096):
                    os.pwrite(file.fileno(), b"junk", offset)

        eventually(backup.exists, "the backup of mail.db")
        self.host.close()  # So the file has all that its log had.
        self.host.start()
        damage_every_page()
        is_mended_from("that file's backup")

        self.host.close()
        damage_every_page()
        os.truncate(backup, 4096)
        self.host.start()
        is_mended_from("the ledger's beginning")


class LostMailTest(HostCase):
    def test_members_list_the_same_enacted_proposals_as_before(self) -> None:
        member = self.new_member("founder")
        for seals, firm in ((80, "exporter-0029"), (30, "exporter-0030")):
            for number in range(seals):
                self.commit(self.bank, f"OTHER-{seals}-{number}")
                time.sleep(0.25)  # So that a newcomer would have seals to skip.
            proposal, signature = (self.host.home / f"{firm}.{kind}" for kind in ("json", "sig"))
            self.govern("propose", "suspend", firm, "--out", proposal)
            self.govern("sign", proposal, "--out", signature)
            self.govern("enact", proposal, signature)
        self.commit(member, "BEFORE")
        before = member("listClosedProposals")["proposals"]
        self.assertEqual(len(before), 2)
        self.host.close()
        for file in self.host.folder.glob("data/mail.db*"):
            file.unlink()
        self.host.start()
        eventually(lambda: member.refusal("showBalances")["code"] is None, "it to catch up")
        self.assertEqual(member("listClosedProposals")["proposals"], before)


if __name__ == "__main__":
    unittest.main()
