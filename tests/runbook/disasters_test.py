"""Validators meet each disaster while clerks keep drawing, and only the manual's blocks are
used to recover. The clerks' own record of their answers is then held against the ledger."""

import itertools
import json
import re
import shutil
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from threading import Event

from deployment import Deployment, names_of
from gate import Gate
from local_cluster import eventually
from machine import CommandFailed, Machine

CLERKS = 8
FIRST_NEW_POSITION = 10_000_000_000
CURE = "pledger recovery draft"
CHECK = "pledger archive check --config /etc/pledger/archive.toml"
CODE_SOON = r"sed -Ei 's/^(whole_history_mib|cached_rows) .*/\1 = 0/' /etc/pledger/validator.toml"


class DisastersTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cleanup = self.enterContext(ExitStack())
        self.site = Deployment(self.cleanup, 9)
        self.validators = self.site.validators
        self.refs = itertools.count()
        self.record: dict[str, int] = {}  # The position that each draw was answered with.
        self.turned_away: set[str] = set()  # By a wallet that had stopped after a recovery.

    def test_two_never_return_from_a_power_cut(self) -> None:
        self.site.set_up()
        birch = self.site.admit_a_bank("birch")
        with self.clerks_at_work():
            survivors = self.cut_the_power()
            self.await_the_cure(survivors[0], "2 more validators must start")
            self.make_slips(survivors[0], survivors[1])
            said = self.site.recover(survivors, "--epoch 2", other_signers=(birch,))
            self.assertIn("Nothing confirmed is lost", said)
            self.await_commits(FIRST_NEW_POSITION)
        self.expect_the_record(survivors[-1])

    def test_two_return_from_a_power_cut_while_the_bank_signs(self) -> None:
        site = self.set_up_six()
        drafter = self.validators[0]
        with self.clerks_at_work():
            self.cut_the_power()
            self.await_the_cure(drafter, "1 more validators must start")
            self.assertIn("Nothing confirmed is lost", site.enact_a_recovery(drafter))
            self.start(self.validators[-2:])
            self.await_commits()
            with self.assertRaisesRegex(AssertionError, "the act is out of date"):
                site.install_the_act([drafter])
            self.start([drafter])
            self.await_commits()
        self.assertLess(max(self.record.values()), FIRST_NEW_POSITION)
        self.expect_the_record(self.validators[1])

    def test_two_return_between_an_installation_and_its_start(self) -> None:
        site = self.set_up_six()
        drafter = self.validators[0]
        with self.clerks_at_work():
            self.cut_the_power()
            self.await_the_cure(drafter, "1 more validators must start")
            site.enact_a_recovery(drafter, "--returning", *names_of(self.validators[-2:]))
            self.install_without_starting(drafter)
            self.start(self.validators[-2:])
            self.await_commits()
            self.expect_no_start(drafter)
            drafter.follow("An act that is out of date")
            self.await_commits()
        self.assertLess(max(self.record.values()), FIRST_NEW_POSITION)
        self.expect_the_record(drafter)

    def test_a_quorum_installs_the_act_and_stays_stopped_while_the_rest_go_on(self) -> None:
        site = self.set_up_six()
        site.wallet.run("pledger govern propose old-disks 1 --out proposal.json "
                        "--login /var/lib/pledger/wallet/admin.toml")
        site.enact_the_proposal()
        few, most = self.validators[:2], self.validators[2:]
        eventually(lambda: "old disks is 1," in self.status_at(few[0]), "the bound")
        self.draw("BEFORE")
        for machine in most:
            machine.switch_off()
        eventually(lambda: "2 of 6 validators answer" in self.status_at(few[0]), "the two")
        site.enact_a_recovery(few[0])
        few[1].receive(few[0].home / "recovery.act")
        for machine in few:
            self.install_without_starting(machine)
        self.start(most)
        self.draw("SINCE")
        self.draw("LATER")
        for machine in most[2:]:
            machine.switch_off()
        for machine in few:
            self.expect_no_start(machine)
        site.recover([*most[:2], *few], "--epoch 2 --returning", *names_of(few))
        with self.clerks_at_work():
            self.await_commits(FIRST_NEW_POSITION)
        self.expect_the_record(few[0])

    def test_one_that_the_act_removes_returns_with_what_only_it_holds(self) -> None:
        site = self.set_up_six()
        first, second, holder, *lost = self.validators
        for machine in (first, second):
            machine.switch_off()
        self.draw("ONLY-THERE")
        for machine in (holder, *lost):
            machine.switch_off()
        self.start([first, second])
        eventually(lambda: "2 of 6 validators answer" in self.status_at(first), "the two")
        site.enact_a_recovery(first)
        site.install_the_act([first])
        eventually(lambda: "the banks have begun epoch 1"
                   in second.run("journalctl -u pledger-validator"), "the first to start")
        self.start([holder])
        eventually(lambda: "the banks have begun epoch 1"
                   in holder.run("journalctl -u pledger-validator"), "the halt")
        with self.assertRaisesRegex(AssertionError, f"draft a new act at {names_of([holder])[0]}"):
            site.install_the_act([second])
        self.start([second])
        eventually(lambda: "2 of 2 validators answer" in self.status_at(first), "the two")
        site.recover([holder, first, second], "--epoch 2")
        with self.clerks_at_work():
            self.await_commits(FIRST_NEW_POSITION)
        self.expect_the_record(first)

    def test_with_a_bound_of_one_that_needs_no_operator(self) -> None:
        self.site.set_up()
        self.assertIn("will need 6 of the 9", self.site.wallet.run(
            "pledger govern propose old-disks 1 --out proposal.json "
            "--login /var/lib/pledger/wallet/admin.toml"))
        self.site.enact_the_proposal()
        with self.clerks_at_work():
            eventually(lambda: "old disks is 1," in self.status_at(self.validators[0]), "the bound")
            self.await_commits()
            survivors = self.cut_the_power()
            self.await_commits()
        self.assertLess(max(self.record.values()), FIRST_NEW_POSITION)
        self.expect_the_record(survivors[0])

    def test_five_disks_are_lost(self) -> None:
        self.site.set_up()
        with self.clerks_at_work():
            for machine in self.validators[4:]:
                machine.switch_off()
            self.validators[4:] = [self.replace(old) for old in self.validators[4:]]
            self.await_the_cure(self.validators[0], "too many disks are blank for any quorum")
            self.assertIn("Whatever only the others held is lost",
                          self.site.recover(self.validators))
            self.await_commits(FIRST_NEW_POSITION)
        self.expect_the_record(self.validators[-1])

    def test_every_disk_is_lost_and_an_archive_brings_the_ledger_back(self) -> None:
        site = self.site = Deployment(self.cleanup, 7)
        self.validators = site.validators
        site.set_up()
        archive = site.add_archive()
        for machine in self.validators:
            machine.receive(site.public / "archives.txt")
            machine.follow("Name the archives")
            machine.run(CODE_SOON)
            machine.follow("A rolling restart")
        with self.clerks_at_work():
            while not any(site.folder.glob("objects/segments/*/[0-9]*")):
                self.assertLess(len(self.record), 5000, "no history is coded")
                self.await_commits()
            self.freeze(self.validators)
            for machine in (*self.validators, archive):
                machine.switch_off()
                shutil.rmtree(machine.state)
            archive = site.add_archive()
            (archived,) = re.findall(r"whole and certified up to seal (\d+)", archive.run(CHECK))
            self.validators[:] = [self.replace(old) for old in self.validators]
            drafter = self.validators[0]
            eventually(lambda: "7 of 7 validators answer" in self.status_at(drafter), "the seven")
            said = drafter.follow("With every disk lost")
            self.assertIn(f"keeps the ledger up to seal {archived},", said)
            self.assertNotIn("ARE LOST", said)
            self.assertNotIn("HISTORY", said)
            site.sign_the_act(drafter)
            site.install_the_act(self.validators)
            eventually(lambda: json.loads(site.ask_wallet("recovery"))["stopped"]
                       or max(self.record.values()) >= FIRST_NEW_POSITION, "the wallet")
            recovery = json.loads(site.ask_wallet("recovery"))
            if recovery["stopped"]:
                site.wallet.follow("After a recovery", 1)
        for ref in {one["ref"] for one in recovery["lost"]} | self.turned_away:
            self.draw(ref)
        drafter.run("pledger status --may-fail 3 --wait 300")
        self.assertIn("is sound", archive.run(
            f"pledger audit --archive {archive.variables['LISTEN']} --genesis genesis"))
        self.assertNotIn("left out", archive.run("journalctl -u pledger-archive"))
        for machine in (archive, drafter):
            machine.switch_off()
        self.expect_the_record(self.validators[-1])

    def test_a_site_is_lost_while_another_restarts(self) -> None:
        self.site.set_up()
        lost, running = self.validators[:3], self.validators[3:]
        with self.clerks_at_work():
            for machine in lost:
                machine.switch_off()
            self.await_commits()
            for machine in running[:3]:
                machine.run("systemctl stop pledger-validator")
            self.start(running[:3])
            self.await_the_cure(running[0], "3 more validators must start")
            self.site.recover(running, "--returning", *names_of(lost))
            self.await_commits(FIRST_NEW_POSITION)
            self.start(lost)
            eventually(lambda: "pledger recovery install" in self.status_at(running[0]),
                       "the site to ask for the act")
            self.site.install_the_act(lost)
            running[0].run("pledger status --settled --may-fail 4 --wait 120")
        self.expect_the_record(lost[0])

    def test_the_majority_lives_on_behind_a_partition(self) -> None:
        site = self.site
        site.set_up()
        few, most = self.validators[:4], self.validators[4:]
        gates = self.put_gates_between(few, most)
        with self.clerks_at_work():
            for gate in gates:
                gate.is_open.clear()
            self.await_commits()
            self.await_commits()
            (few[0].home / "alder.shown").write_text(site.ask_wallet("recovery"))
            few[0].receive(site.wallet.home / "member.pem")
            relay = site.relays[0].variables["LISTEN"]
            for witness in ("--shown alder.shown", f"--relays {relay} --certificate member.pem"):
                with self.assertRaisesRegex(AssertionError, "CONFIRMED REQUESTS ARE LOST"):
                    site.draft_the_act(few[0], witness)
            site.recover(few, "--shown alder.shown --accept-loss")
            eventually(lambda: json.loads(site.ask_wallet("recovery"))["stopped"], "the wallet")
            lost = {one["ref"] for one in json.loads(site.ask_wallet("recovery"))["lost"]}
            self.assertGreater(len(lost), CLERKS)
            site.wallet.follow("After a recovery")
            site.wallet.follow("After a recovery", 1)
        for ref in lost | self.turned_away:
            self.draw(ref)
            self.assertGreaterEqual(self.record[ref], FIRST_NEW_POSITION)

        for gate in gates:
            gate.is_open.set()
        for machine in most:
            eventually(lambda: "has been removed; stop it, and keep its disk"
                       in machine.run("journalctl -u pledger-validator"), "the old majority")
        with self.clerks_at_work():
            self.await_commits(FIRST_NEW_POSITION)
        self.expect_the_record(few[1])

    def set_up_six(self) -> Deployment:
        """An even number can resume after a power cut while the drafter is still stopped."""
        self.site = Deployment(self.cleanup, 6)
        self.validators = self.site.validators
        self.site.set_up()
        return self.site

    def install_without_starting(self, machine: Machine) -> None:
        machine.run(Machine.blocks["Installing the act", 0].replace(
            "systemctl start pledger-validator", "true"))

    def expect_no_start(self, machine: Machine) -> None:
        self.start([machine])
        eventually(lambda: "out of date, so it will not start"
                   in machine.run("journalctl -u pledger-validator"), "the refusal")

    def make_slips(self, drafter: Machine, other: Machine) -> None:
        """None of them starts an epoch, though one of the two banks signs a first draft."""
        site, heading = self.site, "Signing the act"
        site.draft_the_act(drafter, "--without", *names_of([other]))
        site.wallet.receive(drafter.home / "recovery.act")
        site.wallet.follow(heading)
        drafter.receive(*site.wallet.home.glob("*.recovery-signature"))
        for step in ((heading, 1), ("Installing the act", 0)):
            with self.assertRaisesRegex(AssertionError, "banks signed, and a recovery needs 2"):
                drafter.follow(*step)
        site.draft_the_act(drafter)
        site.wallet.receive(drafter.home / "recovery.act")
        with self.assertRaisesRegex(AssertionError, "is for another act"):
            drafter.follow(heading, 1)
        with self.assertRaisesRegex(AssertionError, "draft this with --epoch 2"):
            site.wallet.follow(heading)

    def draw(self, ref: str) -> None:
        answer = json.loads(self.site.ask_wallet(f"draw {ref} 1.00"))
        self.record[ref] = answer["receipt"]["position"]

    @contextmanager
    def clerks_at_work(self) -> Iterator[None]:
        stop = Event()

        def work() -> None:
            while not stop.is_set():
                ref = f"INV-{next(self.refs)}"
                try:
                    self.draw(ref)
                except CommandFailed as refusal:
                    if "confirm-recovery" not in refusal.output:
                        raise
                    self.turned_away.add(ref)
                    return

        with ThreadPoolExecutor(CLERKS) as pool:
            clerks = [pool.submit(work) for _ in range(CLERKS)]
            try:
                self.await_commits()
                yield
            except BaseException:
                self.site.wallet.switch_off()
                raise
            finally:
                stop.set()
        for clerk in clerks:
            clerk.result()

    def await_commits(self, first_position: int = 0) -> None:
        before = len(self.record)
        eventually(lambda: sum(position >= first_position
                               for position in list(self.record.values())[before:]) >= 3 * CLERKS,
                   "more commits")

    def start(self, machines: list[Machine]) -> None:
        for machine in machines:
            machine.run("systemctl start pledger-validator")

    def replace(self, old: Machine) -> Machine:
        machine = self.site.add_machine(old.variables["NAME"], **old.variables)
        machine.follow("Replacing a machine")
        self.site.configure(machine)
        machine.run("systemctl enable --now pledger-validator")
        return machine

    def freeze(self, machines: list[Machine]) -> None:
        """They all stop at one moment, so that commits are left in the logs alone."""
        pids = [(one.root / "pledger-validator.pid").read_text().strip() for one in machines]
        machines[0].run("kill -STOP " + " ".join(pids))

    def cut_the_power(self) -> list[Machine]:
        self.freeze(self.validators)
        for machine in self.validators:
            machine.switch_off()
        self.start(self.validators[:-2])
        return self.validators[:-2]

    def put_gates_between(self, one_side: list[Machine], other_side: list[Machine]) -> list[Gate]:
        gates = {address: self.cleanup.enter_context(closing(Gate(address)))
                 for machine in self.validators
                 for address in (machine.variables["PEER_LISTEN"],
                                 machine.variables["CLIENT_LISTEN"])}
        for near, far in ((one_side, other_side), (other_side, one_side)):
            script = ";".join(f"s/{address}\\b/{gates[address].address}/" for machine in far
                              for address in gates.keys() & machine.variables.values())
            for machine in near:
                machine.run(f"sed -i '{script}' /etc/pledger/*.toml")
                machine.follow("A rolling restart")
        return list(gates.values())

    def status_at(self, machine: Machine) -> str:
        return machine.run("pledger status || :")

    def await_the_cure(self, machine: Machine, cause: str) -> None:
        eventually(lambda: f"{cause}. If that cannot be put right, the cure is `{CURE}`"
                   in self.status_at(machine), "the status to name the cure")
        eventually(lambda: CURE in machine.run("journalctl -u pledger-validator"), "the log")

    def expect_the_record(self, validator: Machine) -> None:
        """A wallet that has only the seed finds just the recorded draws, each in its place."""
        self.assertNotIn(CURE, validator.run('pledger status --ready "$NAME" --wait 120'))
        site = self.site
        site.wallet.switch_off()
        site.wallet = site.add_machine("alder", **site.wallet.variables)
        site.configure_wallet()
        site.wallet.follow("Start a wallet")
        site.await_wallet()
        self.assertEqual(json.loads(site.ask_wallet("balances"))["drawn"], f"{len(self.record)}.00")
        with ThreadPoolExecutor(CLERKS) as pool:
            found = map(json.loads,
                        pool.map(site.ask_wallet, [f"show draw {ref}" for ref in self.record]))
        self.assertEqual({one["ref"]: one["receipt"]["position"] for one in found}, self.record)
        self.assertIn("is sound", validator.follow("A leaked validator key"))


if __name__ == "__main__":
    unittest.main()
