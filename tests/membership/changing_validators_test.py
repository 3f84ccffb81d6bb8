"""Real validators join and leave under load, with no relay or wallet restarted or edited."""

import re
import shutil
import tomllib
import unittest
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from local_cluster import (LocalCluster, await_leader, eventually, pledger, reserve_address,
                           validator_name)
from steady_load import ask, history_of, steady_load

CLERK, RESTORED = "exporter-0001", "exporter-0002"


class ChangingValidatorsTest(unittest.TestCase):
    def start(self, validators: int, options: Sequence[str] = ()) -> None:
        self.cluster = self.enterContext(
            closing(LocalCluster(exporters=2, banks=3, validators=validators, options=options)))
        self.cluster.run("start")
        ask(self.cluster, RESTORED, "draw", "OLD-1", "123.45")
        self.old_history = history_of(self.cluster, RESTORED)

    def members(self) -> list[int]:
        return [one["id"] for one in self.cluster.status()["validators"]
                if one["role"] != "removed"]

    def remove(self, validator: int) -> None:
        self.cluster.run("remove-validator", validator_name(validator))
        self.assertNotIn(validator, self.members())

    def await_margin(self, may_fail: int) -> None:
        eventually(lambda: self.cluster.status()["may_fail"] == may_fail, f"a margin of {may_fail}")

    def check_restore(self) -> None:
        self.cluster.rebuild_wallet(RESTORED)
        self.assertEqual(history_of(self.cluster, RESTORED), self.old_history)

    def check_audit(self, validators: Sequence[int]) -> None:
        folders = [self.cluster.folder / validator_name(one) / "data" for one in validators]
        audit = pledger("audit", *folders, "--genesis", self.cluster.folder / "genesis")
        self.assertIn("is sound", audit.stdout)

    def test_a_dead_one_and_the_leader_leave_and_then_a_minority_may_fail(self) -> None:
        self.start(7, ["--history-notes=60000", "--whole-history-mib=1"])
        with steady_load(self.cluster, CLERK):
            self.cluster.run("add-validator")
            self.cluster.run("add-validator")
            dead = 1 if await_leader(self.cluster.status) == 0 else 0
            self.cluster.run("stop", "--only", validator_name(dead))
            self.remove(dead)
            eventually(lambda: self.cluster.status()["can_commit"], "a leader")
            self.remove(await_leader(self.cluster.status))

            members = self.members()
            self.assertEqual(len(members), 7)
            for minority in (members[:3], members[-3:]):
                self.await_margin(3)
                self.cluster.run("stop", "--only", *map(validator_name, minority))
                self.check_restore()
                self.cluster.run("start", "--only", *map(validator_name, minority))
            self.await_margin(3)

        self.check_audit(members[-1:])  # That joiner is asked for the coded seals.
        # The joiners' shards alone rebuild the history from before they came.
        self.cluster.run("stop")
        self.check_audit(members[-2:])

    def test_a_joiner_that_never_starts_holds_up_the_change_until_it_is_removed(self) -> None:
        self.start(3)
        founders = ",".join(one["address"] for one in self.cluster.status()["validators"])
        keys = self.cluster.folder / "joiner"
        pledger("validator", "keys", "--dir", keys, "--name=joiner", "--operator=newcomer")
        self.cluster.run("change-validators", "--remove=validator-02",
                         "--add", str(keys / "validator.json"), "127.0.0.1:1", "127.0.0.1:2")
        eventually(lambda: any("joiner has yet" in one.get("change", "")
                               for one in self.cluster.status()["validators"]), "a wait for it")

        self.cluster.run("change-validators", "--remove=joiner")
        config = self.cluster.folder / "status.toml"
        config.write_text(pledger("config", "status", "charter=charter",
                                  f"validators={founders}").stdout)
        pledger("status", "--config", config, "--gone=validator-02", "--settled", "--wait=120")
        for slip in ("validator-2", "Validator-01", "newcomer"):
            refusal = pledger("status", "--config", config, "--gone", slip, "--wait=600", exits=1)
            self.assertIn("has never had a validator named", refusal.stderr)
        for guard in ("--gone", "--ready"):
            refusal = pledger("status", "--config", config, guard, "", exits=105)
            self.assertIn(f"after {guard} is empty", refusal.stderr)

    def test_the_clusters_verbs_pass_over_one_that_only_an_act_has_removed(self) -> None:
        self.start(4)
        self.cluster.run("change-validators", "--remove=validator-00")
        log = self.cluster.folder / validator_name(0) / "log"
        eventually(lambda: "has been removed" in log.read_text(), "the removal")
        self.await_margin(1)
        self.cluster.run("stop")
        self.assertIn("3 of 3 validators answer", self.cluster.run("start"))

    def test_a_joiner_whose_set_is_damaged_starts_with_nobody_to_ask(self) -> None:
        self.start(3)
        self.cluster.run("add-validator")
        joiner = validator_name(3)
        folder = self.cluster.folder / joiner
        eventually(lambda: len(list(folder.rglob("validator-set"))) == 2, "the set to be saved")
        self.cluster.run("stop", "--only", joiner)
        config = folder / "validator.toml"
        text, count = re.subn(r"(?m)^join = \[[^]]*\]", "join = []", config.read_text())
        self.assertEqual(count, 1)
        config.write_text(text)
        saved = folder / "data/validator-set"
        saved.write_bytes(bytes(saved.stat().st_size))
        self.cluster.run("start", "--only", joiner)
        self.await_margin(1)

    def test_founders_on_data_from_before_a_change_wait_for_the_joiners(self) -> None:
        self.start(3)
        founders, joiners = ([validator_name(one) for one in ids] for ids in ((0, 1, 2), (3, 4)))
        self.cluster.run("stop", "--only", *founders)
        folders = [self.cluster.folder / name for name in founders]
        for folder in folders:
            shutil.copytree(folder / "data", folder / "image")
        self.cluster.run("start", "--only", *founders)
        for _ in joiners:
            self.cluster.run("add-validator")
        receipt = ask(self.cluster, CLERK, "draw", "KEPT-1", "1.00")["receipt"]

        self.cluster.run("stop")
        for folder in folders:
            shutil.rmtree(folder / "data")
            (folder / "image").rename(folder / "data")
        with ThreadPoolExecutor(1) as pool:
            starting = pool.submit(self.cluster.run, "start", "--only", *founders)
            eventually(lambda: starting.done() or all(
                "will not lead" in (folder / "log").read_text() for folder in folders),
                "the founders to start")
            self.assertFalse(starting.done())
            self.cluster.run("start", "--only", *joiners)
            starting.result()
        self.cluster.run("start")
        self.await_margin(2)
        self.assertEqual(ask(self.cluster, CLERK, "draw", "KEPT-1", "1.00")["receipt"], receipt)
        self.cluster.run("stop")
        self.check_audit(range(5))

    def test_a_joiner_needs_addresses_of_its_own(self) -> None:
        self.start(3)
        folder = self.cluster.folder
        pledger("validator", "keys", "--dir", folder / "larch", "--name=larch", "--operator=larch")
        founder = tomllib.loads((folder / validator_name(1) / "validator.toml").read_text())
        peer, client = founder["peer_listen"], founder["client_listen"]
        free_peer, free_client = (reserve_address(self.cluster.ports) for _ in range(2))
        add = ["--add", str(folder / "larch/validator.json")]
        proposal = folder / "proposal.json"

        def govern(*arguments: str | Path, exits: int = 0) -> str:
            done = pledger("govern", *arguments, "--login", self.cluster.login_file("bank-01"),
                           exits=exits)
            return done.stdout + done.stderr

        for addresses, cause in (((peer, free_client), "a validator that stays"),
                                 ((free_peer, client), "a validator that stays"),
                                 (("0.0.0.0:7400", free_client), "nobody can connect"),
                                 ((free_peer, free_peer), "is taken by larch")):
            self.assertIn(cause, govern("propose", "validators", *add, *addresses,
                                        "--out", proposal, exits=1))
        govern("propose", "validators", "--remove=validator-01", *add, peer, client,
               "--out", proposal)
        govern("propose", "validators", *add, free_peer, free_client, "--out", proposal)

        # A proposal that was written some other way gets no further.
        proposal.write_text(proposal.read_text().replace(free_peer, peer))
        self.assertIn("a validator that stays", govern("review", proposal, exits=1))
        self.assertIn("a validator that stays", pledger(
            "cluster", "change-validators", folder, *add, peer, free_client, exits=1).stderr)
        self.assertEqual(self.members(), [0, 1, 2])

    def test_wallets_and_relays_outlive_every_founder(self) -> None:
        self.start(3)
        with steady_load(self.cluster, CLERK):
            for founder in range(3):
                self.cluster.run("add-validator")
                self.remove(founder)
        self.assertEqual(self.members(), [3, 4, 5])
        self.check_restore()

        self.cluster.run("stop")
        shutil.rmtree(self.cluster.folder / validator_name(5) / "data")
        self.cluster.run("start")
        answer = ask(self.cluster, CLERK, "draw", "AFTER-1", "1.00")
        self.assertEqual(answer["status"], "committed")
        self.cluster.run("stop")
        self.check_audit([3, 4, 5])

    def test_a_founder_that_was_down_accepts_peers_that_it_has_never_heard_of(self) -> None:
        self.start(3, ["--relays=0"])
        self.cluster.run("stop", "--only", validator_name(0))
        with steady_load(self.cluster, CLERK):
            for founder in (1, 2):
                self.cluster.run("add-validator")
                self.remove(founder)
        self.cluster.run("start", "--only", validator_name(0))
        self.await_margin(1)


if __name__ == "__main__":
    unittest.main()
