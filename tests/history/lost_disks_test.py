"""Real validators with coded history lose their disks under load, one minority after another.

VALIDATORS and HISTORY_NOTES in the environment make the cluster larger.
"""

import os
import shutil
import sys
import time
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster, eventually, pledger, validator_name
from steady_load import ask, history_of, steady_load

VALIDATORS = int(os.environ.get("VALIDATORS", "7"))
HISTORY_NOTES = int(os.environ.get("HISTORY_NOTES", "60000"))
MOST_DRAWS = 5000  # Several segments and a window of seals, at any speed.
MINORITY = (VALIDATORS - 1) // 2
CLERK, RESTORED = "exporter-0001", "exporter-0002"


class LostDisksTest(unittest.TestCase):
    def setUp(self) -> None:
        options = [f"--history-notes={HISTORY_NOTES}", "--whole-history-mib=0"]
        self.cluster = self.enterContext(
            closing(LocalCluster(exporters=2, validators=VALIDATORS, options=options)))
        self.cluster.run("start")

    def data(self, validator: int) -> Path:
        return self.cluster.folder / validator_name(validator) / "data"

    def first_whole_seal(self) -> int:
        return min(int(file.name.removeprefix("seals-"))
                   for one in range(VALIDATORS) for file in self.data(one).glob("seals-*"))

    def await_safety(self) -> None:
        eventually(lambda: self.cluster.status()["may_fail"] == MINORITY,
                   "every disk to count again")

    def wipe(self, validators: range) -> None:
        names = [validator_name(one) for one in validators]
        self.cluster.run("stop", "--only", *names)
        for one in validators:
            shutil.rmtree(self.data(one))

    def check_restore(self, history: Any) -> None:
        self.cluster.rebuild_wallet(RESTORED)
        self.assertEqual(history_of(self.cluster, RESTORED), history)

    def audit(self, *validators: int, exits: int = 0) -> str:
        done = pledger("audit", *map(self.data, validators),
                       "--genesis", self.cluster.folder / "genesis", exits=exits)
        return done.stdout + done.stderr

    def check_scrub(self, validator: int) -> None:
        rotted, missing, swapped = sorted(self.data(validator).glob("shard-*"))[:3]
        sound = {file: file.read_bytes() for file in (rotted, missing, swapped)}
        with rotted.open("r+b") as file:
            file.seek(len(sound[rotted]) // 2)
            file.write(b"rot")
        missing.unlink()
        swapped.write_bytes(sound[missing])
        eventually(lambda: all(file.exists() and file.read_bytes() == content
                               for file, content in sound.items()), "the scrub")

    def test_history_outlives_two_minorities_of_disks(self) -> None:
        ask(self.cluster, RESTORED, "draw", "OLD-1", "123.45")
        history = history_of(self.cluster, RESTORED)
        sealed_by = max(one["seal"] for one in self.cluster.status()["validators"]) + 1
        with steady_load(self.cluster, CLERK) as outcomes:
            while self.first_whole_seal() <= sealed_by:
                self.assertLess(draws := len(outcomes), MOST_DRAWS, "the old draw is still whole")
                eventually(lambda: len(outcomes) > draws, "another draw")
            for lost in (range(MINORITY), range(MINORITY, 2 * MINORITY)):
                self.await_safety()
                self.wipe(lost)
                self.assertEqual(self.cluster.status()["may_fail"], 0)
                self.check_restore(history)
                self.assertIn("is sound", self.audit(VALIDATORS - 1))
                began = time.monotonic()
                self.cluster.run("start", "--only", *map(validator_name, lost))
                print(f"{len(lost)} disks rebuilt in {time.monotonic() - began:.1f} s",
                      file=sys.stderr)
            self.await_safety()
            self.check_restore(history)
        self.check_scrub(0)

        self.cluster.run("stop")
        self.assertIn("is sound", self.audit(*range(VALIDATORS // 3)))
        self.assertIn("name more folders", self.audit(0, exits=1))


if __name__ == "__main__":
    unittest.main()
