"""A real archive on a ledger whose validators have changed, or have been lost."""

import shutil
import unittest

from archive_test import ARCHIVE, archive_draws, audit, draw, metric, served
from bug_case import main, staged
from local_cluster import validator_name
from stage import Stage, need

JOINER = validator_name(1)


def replace_the_founder(stage: Stage) -> None:
    stage.enact("validators", *stage.make_joiners(1), "--remove", "validator-00")
    stage.start(JOINER)
    need(lambda: "has been removed" in stage.log(stage.validators[0]), "the change")
    stage.kill(stage.validators[0])
    stage.validators = [JOINER]


class PastTest(unittest.TestCase):
    @staged("--archives=1")
    def test_a_new_one_finds_the_validators_that_replaced_the_founders(self, stage: Stage) -> None:
        stage.start_all()
        replace_the_founder(stage)
        stage.configure(ARCHIVE,
                        validators=[*stage.addresses, stage.settings(JOINER)["client_listen"]])
        stage.start(ARCHIVE)
        archive_draws(stage, 1)
        self.assertIn("is sound", audit(stage, served(stage)).stdout)

    @staged("--archives=1")
    def test_a_joiner_learns_from_it_alone_that_it_was_admitted(self, stage: Stage) -> None:
        stage.start(ARCHIVE)
        stage.start_all()
        replace_the_founder(stage)
        archive_draws(stage, 1)
        stage.kill(JOINER)
        shutil.rmtree(stage.folder / JOINER / "data")
        for known in (stage.folder / JOINER).glob("keys/validator-set*"):
            known.unlink()
        stage.start(JOINER)
        self.assertFalse(stage.status_of(JOINER)["ready"])

    @staged("--archives=1")
    def test_it_serves_from_storage_that_is_read_only(self, stage: Stage) -> None:
        stage.start(ARCHIVE)
        stage.start_all()
        archive_draws(stage, 1)
        stage.kill(ARCHIVE)
        stage.start(ARCHIVE, prefix=["unshare", "--map-root-user", "--mount", "sh", "-c",
                                     'mount --bind -o ro "$0" "$0" && exec "$@"',
                                     str(stage.folder / ARCHIVE / "objects")])
        need(lambda: "cannot write" in stage.log(ARCHIVE), "a write to fail")
        need(lambda: stage.processes[ARCHIVE].poll() or metric(stage, "seal"), "its start")
        self.assertIn("is sound", audit(stage, served(stage)).stdout)

    @staged("--archives=1", validators=3)
    def test_one_that_returns_stops_an_act_that_is_installed(self, stage: Stage) -> None:
        survivor, *lost = stage.validators
        stage.start(ARCHIVE)
        stage.start_all()
        draw(stage)
        stage.await_level()
        stage.stop(survivor)
        stage.validators = lost
        archive_draws(stage, 3)
        stage.kill(ARCHIVE, *lost)
        for part in lost:
            shutil.rmtree(stage.folder / part / "data")
        stage.install_a_recovery([survivor, *lost], "--without", stage.settings(ARCHIVE)["listen"])
        stage.start(ARCHIVE)
        need(lambda: metric(stage, "seal"), "the archive")
        stage.start(survivor)
        with self.assertRaises(ChildProcessError):
            stage.status_of(survivor)
        self.assertRegex(stage.log(survivor), "out of date.* the archive")


if __name__ == "__main__":
    main()
