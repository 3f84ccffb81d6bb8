"""What a recovery makes of the survivors' shards, and of a change of validators that it loses."""

import re
import shutil
import signal
import ssl
import time
import unittest
from contextlib import closing
from http.client import HTTPSConnection

from bug_case import main, staged
from stage import Stage, attempt, need, within

NEWEST_WHOLE_SEALS = 128  # Coding begins only after so many.


def draft(stage: Stage, *options: str) -> str:
    """What a draft at the first validator prints. It must have stopped."""
    done = attempt("recovery", "draft", "--config", stage.config(stage.validators[0]), "--status",
                   stage.status_file, "--out", stage.new_path(), "--accept-loss", *options)
    if done.returncode != 0:
        raise RuntimeError(done.stdout)
    return done.stdout


def serves(stage: Stage, validator: str, seal: int) -> bool:
    tls = ssl.create_default_context(cafile=stage.folder / validator / "keys/authority.pem")
    address = stage.settings(validator)["client_listen"]
    with closing(HTTPSConnection(address, context=tls)) as connection:
        connection.request("GET", f"/v1/seals/{seal}/1/scan")
        return connection.getresponse().status == 200


def start_and_lose(stage: Stage, *survivors: str) -> None:
    """They miss whatever follows."""
    stage.start_all()
    stage.firm.commit("draw", "INV-1", "1")
    stage.await_status("--may-fail=2")
    need(lambda: all((stage.folder / part / "data/certificate").exists() for part in survivors),
         "saved certificates")
    stage.kill(*survivors)


def remove_and_stop(stage: Stage, name: str, *voters: str) -> None:
    stage.enact("validators", "--remove", name)
    stage.await_status(f"--gone={name}")
    time.sleep(1)  # For each to save the new set.
    stage.kill(*voters)


class Bugs(unittest.TestCase):
    @staged("--history-notes=200000", "--whole-history-mib=1", validators=7)
    def test_EPOCH_26_a_rebuilding_witness_counts_as_no_holder(self, stage: Stage) -> None:
        stage.start_all()
        drafter, replaced, *rest = stage.validators
        stage.firm.commit("draw", "INV-1", "1")
        stage.await_status("--may-fail=3")
        stage.kill(replaced)
        shutil.rmtree(stage.folder / replaced / "data")
        stage.start(replaced)
        need(lambda: stage.status_of(replaced)["trusted"]
             and (stage.folder / replaced / "data/certificate").exists(), "its vote")
        for part in rest:
            stage.processes[part].send_signal(signal.SIGSTOP)
        stage.kill(*rest)
        time.sleep(3)
        stage.stop(drafter)
        if stage.status_of(replaced)["shards_missing"] < 3:
            self.skipTest("it rebuilt its shards too soon")
        text = draft(stage)
        self.assertIn("HISTORY IS LOST", text)

    @staged("--history-notes=20000", "--whole-history-mib=1", validators=7)
    def test_EPOCH_26_a_witness_reads_its_shards_for_the_draft(self, stage: Stage) -> None:
        stage.start_all()
        drafter, witness, *rest = stage.validators
        stage.firm.commit("draw", "INV-1", "1")
        need(lambda: all((stage.folder / part / "data/certificate").exists()
                         for part in (drafter, witness)), "saved certificates")
        stage.kill(drafter, *rest)
        self.assertNotIn("HISTORY", draft(stage))
        with (stage.folder / witness / "data/shard-000000000000").open("r+b") as shard:
            shard.seek(1000)
            shard.write(b"rotten")
        self.assertIn("HISTORY IS LOST", draft(stage))

    @staged(validators=5)
    def test_EPOCH_38_a_draft_from_blank_disks_must_accept_its_loss(self, stage: Stage) -> None:
        stage.start_all()
        stage.firm.commit("draw", "INV-1", "1")
        stage.kill(*stage.validators)
        for part in stage.validators:
            shutil.rmtree(stage.folder / part / "data")
        stage.start(*stage.validators)
        need(lambda: all(stage.status_of(part)["certified"] for part in stage.validators),
             "a certificate of the genesis")
        stage.stop(stage.validators[0])
        done = attempt("recovery", "draft", "--config", stage.config(stage.validators[0]),
                       "--status", stage.status_file, "--out", act := stage.new_path())
        self.assertIn("no voter's log is left", done.stdout)
        self.assertIn("add --accept-loss", done.stdout)
        self.assertFalse(act.exists())

    @staged(validators=5)
    def test_EPOCH_27_a_validator_that_knew_a_lost_joiner_halts(self, stage: Stage) -> None:
        *survivors, returning = stage.validators[:3]
        start_and_lose(stage, *survivors)
        stage.enact("validators", *stage.make_joiners(5))
        need((stage.folder / returning / "keys/validator-set").exists, "the admission")
        stage.kill(*stage.validators[2:])
        stage.recover(survivors, "--returning", "validator-02")
        stage.await_status()
        stage.start(returning)
        process = stage.processes[returning]
        within(120, lambda: process.poll() or "recovery install" in stage.log(returning))
        self.assertIsNone(process.poll(), stage.log(returning))
        self.assertIn("recovery install", stage.log(returning))

    @staged("--history-notes=50000", validators=7)
    def test_EPOCH_28_a_seal_that_the_act_keeps_outlasts_the_cache(self, stage: Stage) -> None:
        survivor, *replaced = every = stage.validators
        for part in every:
            stage.configure(part, whole_history_mib=0)  # And `cached_rows` keeps its default.
        stage.start_all()
        while stage.status_of(survivor)["seal"] < NEWEST_WHOLE_SEALS:
            stage.firm.commit("draw", f"INV-{time.monotonic_ns()}", "1")
        need(lambda: stage.firm.commit("draw", f"INV-{time.monotonic_ns()}", "1")
             and stage.status_of(survivor)["coded_through"] > 100, "coded history")
        need(lambda: not any(stage.status_of(part)["coding"] for part in every), "the shards")
        coded = stage.status_of(survivor)["coded_through"]
        stage.kill(*every)
        for part in replaced:
            shutil.rmtree(stage.folder / part / "data")
        stage.start(*replaced)
        need(lambda: all(map(stage.status_of, replaced)), "the witnesses")
        lost = max(map(int, ["0", *re.findall(r"seals up to (\d+)", draft(stage))]))
        stage.stop(*replaced)
        stage.recover(every, "--accept-loss")
        need(lambda: all(stage.status_of(part)["serving"] for part in every), "commits to resume")
        is_safe = lost >= coded or within(
            120, lambda: all(serves(stage, part, lost + 1) for part in replaced))
        self.assertTrue(is_safe, f"only the survivor's cache keeps seal {lost + 1}")

    @staged(validators=5)
    def test_PEER_24_a_new_disk_learns_of_an_act_that_lost_a_change(self, stage: Stage) -> None:
        *survivors, returning = stage.validators[:3]
        start_and_lose(stage, *survivors)
        remove_and_stop(stage, "validator-01", *stage.validators[2:])
        stage.recover(survivors, "--returning", "validator-02")
        stage.await_status()
        shutil.rmtree(stage.folder / returning / "data")
        stage.start(returning)
        need(lambda: stage.status_of(returning), "its start")
        has_learnt = within(120, lambda: stage.status_of(returning).get("ready"))
        self.assertTrue(has_learnt, stage.log(returning))

    @staged(validators=5)
    def test_PEER_25_status_prefers_the_act_to_a_change_that_it_lost(self, stage: Stage) -> None:
        left_out, survivors = stage.validators[0], stage.validators[3:]
        start_and_lose(stage, *survivors)
        remove_and_stop(stage, "validator-04", *stage.validators[:3])
        stage.recover(survivors)
        stage.await_status()
        stage.start(left_out)
        need(lambda: stage.status_of(left_out), "its start")
        has_act = within(120, lambda: "The cluster can commit" in stage.status())
        self.assertTrue(has_act, stage.status())


if __name__ == "__main__":
    main()
