"""A real archive beside a real cluster. tests/runbook brings a ledger back from one."""

import os
import re
import shutil
import subprocess
import time
import unittest
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path

from bug_case import main, staged
from local_cluster import pledger
from stage import HISTORY_PATIENCE_S, Stage, attempt, need

ARCHIVE = "archives/00"


def metric(stage: Stage, name: str) -> float:
    with closing(HTTPConnection(stage.settings(ARCHIVE)["metrics_listen"])) as connection:
        connection.request("GET", "/metrics")
        text = connection.getresponse().read().decode()
    return float(re.findall(rf"(?m)^pledger_archive_{name} (\S+)$", text)[0])


def draw(stage: Stage) -> int:
    """Gives a certified seal that has the draw."""
    stage.firm.commit("draw", f"INV-{time.monotonic_ns()}", "1")
    stage.firm.catch_up()
    return max(int(stage.status_of(part)["certified"]) for part in stage.validators)


def archive_draws(stage: Stage, count: int) -> None:
    for _ in range(count):
        seal = draw(stage)
        need(lambda: metric(stage, "seal") >= seal, "the archive", HISTORY_PATIENCE_S)


def objects_of(stage: Stage) -> list[Path]:
    return sorted((stage.folder / ARCHIVE / "objects").glob("seals/*/*/[0-9]*"))


def check(stage: Stage) -> subprocess.CompletedProcess[str]:
    return attempt("archive", "check", "--config", stage.config(ARCHIVE))


def audit(stage: Stage, *sources: str | Path) -> subprocess.CompletedProcess[str]:
    return attempt("audit", *sources, "--genesis", stage.folder / "genesis")


def served(stage: Stage) -> str:
    return f"--archive={stage.settings(ARCHIVE)['listen']}"


class ArchiveTest(unittest.TestCase):
    def start(self, stage: Stage, draws: int) -> None:
        stage.start(ARCHIVE)
        stage.start_all()
        archive_draws(stage, draws)

    @staged("--archives=1", validators=3)
    def test_lost_and_damaged_objects_are_found_and_mended(self, stage: Stage) -> None:
        self.start(stage, 6)
        stage.kill(ARCHIVE)
        self.assertIn("is whole", check(stage).stdout)
        _, lost, _, damaged, *_, newest = objects_of(stage)
        shutil.copy(objects_of(stage)[0], f"{objects_of(stage)[0]}.1")
        lost.unlink()
        newest.unlink()
        damaged.write_bytes(damaged.read_bytes()[:-9] + b"something")
        found = check(stage)
        self.assertEqual(found.returncode, 1, found.stdout)
        self.assertRegex(found.stdout, rf"damaged: \S+{damaged.name} fails its checksum")
        self.assertIn("repeated: ", found.stdout)
        self.assertEqual(found.stdout.count("lost: the seals"), 3, found.stdout)
        refused = audit(stage, "--archive", stage.folder / ARCHIVE / "objects")
        self.assertIn(f"gives no certified seal {int(lost.name[:12])}", refused.stdout)

        stage.start(ARCHIVE)
        need(lambda: check(stage).returncode == 0, "the mending")
        self.assertIn("is sound", audit(stage, served(stage)).stdout)

    @staged("--archives=1", validators=3)
    def test_it_holds_up_no_commit_and_catches_up_after_an_outage(self, stage: Stage) -> None:
        self.start(stage, 1)
        storage = stage.folder / ARCHIVE / "objects"
        storage.rename(unmounted := stage.new_path())
        need(lambda: draw(stage) and metric(stage, "lag_seconds") > 3, "the lag to show")
        self.assertFalse(storage.exists())
        stage.kill(ARCHIVE)
        refused = attempt("archive", "run", "--config", stage.config(ARCHIVE))
        self.assertIn("is empty, though this archive has written to it", refused.stdout)
        unmounted.rename(storage)
        stage.start(ARCHIVE)
        stage.kill(stage.validators.pop(0))
        archive_draws(stage, 2)
        need(lambda: metric(stage, "lag_seconds") < 2, "the lag to end")
        stage.stop(ARCHIVE)
        self.assertEqual(check(stage).returncode, 0)

    @staged("--archives=1", "--history-notes=20000", "--whole-history-mib=1", validators=7)
    def test_a_seed_is_restored_after_a_recovery_that_left_one_disk(self, stage: Stage) -> None:
        """EPOCH-5: only the archive then has the coded history."""
        self.start(stage, 1)
        survivor, *replaced = stage.validators
        need((stage.folder / survivor / "data/certificate").exists, "a saved certificate")
        stage.kill(*stage.validators)
        for part in replaced:
            shutil.rmtree(stage.folder / part / "data")
        stage.recover(stage.validators)
        need(lambda: all((status := stage.status_of(part)).get("ready")
                         and not status["segments_gone"] for part in stage.validators),
             "every shard", HISTORY_PATIENCE_S)
        self.assertIn("is sound", audit(stage, served(stage),
                                        stage.folder / replaced[0] / "data").stdout)
        stage.kill(ARCHIVE)
        self.assertEqual(stage.start_firms_copy()("showBalances")["drawn"], "1.00")

    @staged("--archives=1", validators=3)
    def test_it_writes_to_s3_and_outlasts_an_outage_there(self, stage: Stage) -> None:
        if not (minio := os.environ.get("PLEDGER_MINIO")):
            self.skipTest("MinIO could not be installed; scripts/install-minio says why")
        home, address = stage.new_path(), stage.new_address()
        (home / "data/ledger").mkdir(parents=True)
        command = ("env", f"HOME={home}", "MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=a-secret",
                   "MINIO_UPDATE=off", "MINIO_BROWSER=off", minio, "server", "--quiet",
                   "--address", address, str(home / "data"))
        server = stage.spawn(*command)
        stage.configure(ARCHIVE, s3_endpoint=f"http://{address}", s3_bucket="ledger/archive",
                        s3_key_file=str(stage.write("tester:a-secret\n")))
        need(lambda: "holds no certified seal" in check(stage).stdout, "MinIO")
        self.start(stage, 2)
        server.kill()
        server.wait()
        need(lambda: draw(stage) and "cannot reach" in stage.log(ARCHIVE), "the outage to show")
        stage.spawn(*command)
        archive_draws(stage, 1)
        self.assertIn("is whole", check(stage).stdout)
        self.assertIn("is sound", audit(stage, served(stage)).stdout)
        self.assertNotIn("a-secret", stage.log(ARCHIVE))
        self.assertEqual(objects_of(stage), [])

    @staged("--archives=1")
    def test_it_leaves_a_validators_folder_alone(self, stage: Stage) -> None:
        stage.configure(ARCHIVE, data=str(stage.folder / stage.validators[0] / "data"))
        refused = pledger("archive", "run", "--config", stage.config(ARCHIVE), exits=1)
        self.assertIn("is a validator's folder", refused.stderr)


if __name__ == "__main__":
    main()
