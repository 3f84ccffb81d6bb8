"""A recovery of the ledger loses answers, while the machines of a busy host fail in turn."""

import itertools
import random
import shutil
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from http.client import HTTPException

from bug_case import staged
from described import Client, Refusal
from local_cluster import eventually
from local_host import order
from local_host_group import PASSING, Clerk, HostGroup, through
from stage import Stage

FIRMS = 3


class Firm:
    """Its program draws 1.00 again and again, at any machine, and notes what it is told."""

    def __init__(self, group: HostGroup, admin: Client) -> None:
        self.group, self.login = group, admin.login_file
        self.saved: list[str] = []
        self.committed: list[str] = []

    def work(self, stopping: threading.Event) -> None:
        for ref in map("INV-{}".format, itertools.count()):
            while ref not in self.committed:
                if stopping.wait(0.1):
                    return
                self.send(ref)

    def send(self, ref: str) -> None:
        client = through(random.choice(self.group.members), Client(self.login))
        with suppress(OSError, HTTPException):
            try:
                status = client("enterRequest", order(ref), wait=1)["status"]
            except Refusal as refusal:
                assert refusal.error["code"] in PASSING | {"recovered"}, refusal
                return
            assert status in ("pending", "committed"), status
            self.saved += [ref] * (ref not in self.saved)
            self.committed += [ref] * (status == "committed")

    def at_leader(self) -> Client:
        return through(self.group.leader(), Clerk(self.login))

    def losses(self) -> list[str]:
        client = self.at_leader()
        eventually(lambda: (shown := client("showRecovery"))["epoch"] == 1
                   and not shown["checking"], "the wallet to know its losses")
        return [loss["ref"] for loss in client("showRecovery")["lost"]]


class Recovery(unittest.TestCase):
    @staged("--wallets=1", validators=5, exporters=FIRMS)
    def test_every_lost_answer_is_listed_and_commits_once_again(self, stage: Stage) -> None:
        host = stage.start_with_host(backup_interval_ms=1000)
        admins = [host.add(f"firm-{each}", host.seed_of_founder(each + 1)) for each in range(FIRMS)]
        host.close()
        group = stage.cleanup.enter_context(closing(HostGroup(host)))
        group.start()
        firms = [Firm(group, admin) for admin in admins]
        threads = stage.cleanup.enter_context(ThreadPoolExecutor(FIRMS))
        stage.cleanup.callback((stopping := threading.Event()).set)
        programs = [threads.submit(firm.work, stopping) for firm in firms]

        def await_answers() -> list[str]:
            """Gives a reference of each firm that was both entered and committed meanwhile."""
            counts = [len(firm.committed) + 3 for firm in firms]
            eventually(lambda: any(program.done() for program in programs) or all(
                len(firm.committed) >= count for firm, count in zip(firms, counts)), "answers")
            for program in filter(lambda program: program.done(), programs):
                program.result()
            return [firm.committed[count - 1] for firm, count in zip(firms, counts)]

        def lose_the_leader_and_its_disk() -> None:
            (machine := group.leader()).kill()
            shutil.rmtree(machine.folder / "data/members")
            for file in [*machine.folder.glob("data/*.db*"), *machine.folder.glob("data/group/*")]:
                file.unlink()
            group.start()

        await_answers()
        with stage.lost_in_a_recovery():
            before_takeover = await_answers()
            lose_the_leader_and_its_disk()
            after_takeover = await_answers()
        group.leader(must_be_ready=False).kill()
        group.start()
        losses = [firm.losses() for firm in firms]
        for lost, *answered in zip(losses, before_takeover, after_takeover):
            self.assertLessEqual(set(answered), set(lost))

        lose_the_leader_and_its_disk()
        self.assertEqual([firm.losses() for firm in firms], losses)
        for firm in firms:
            client = firm.at_leader()
            client("confirmRecovery", {"last": client("showRecovery")["last"]})
        group.leader().kill()
        await_answers()
        stopping.set()
        for firm, program in zip(firms, programs):
            program.result()
            client = firm.at_leader()
            # The last may have been saved with no answer.
            for ref in (refs := {*firm.saved, f"INV-{len(firm.committed)}"}):
                self.assertEqual(client("enterRequest", order(ref), wait=60)["status"], "committed")
            self.assertEqual(client("showBalances")["drawn"], f"{len(refs)}.00")


if __name__ == "__main__":
    unittest.main()
