"""Bugs of commands whose name server is slow."""

import json
import subprocess
import unittest
from pathlib import Path

from bug_case import main, staged
from promises.processes import preloading
from promises.program import PLEDGER
from stage import Stage, patiently


class Bugs(unittest.TestCase):
    @staged("--wallets=0", validators=3)
    def test_TOOL_18_status_calls_no_sound_validator_down(self, stage: Stage) -> None:
        stage.start_all()
        stage.await_status("--may-fail=1")
        names = [address.replace(":", ".slow.test:") for address in stage.addresses]
        config = stage.write(f'charter = "{stage.folder}/charter"\n'
                             f"validators = {json.dumps(names)}\n")
        slowly = preloading(Path(PLEDGER).absolute().with_name("libslow_resolver.so"))
        # Each run looks the names up afresh, and a busy machine may make a validator late.
        status = patiently(
            lambda: subprocess.run([*slowly, PLEDGER, "status", "--config", config],
                                   capture_output=True, text=True).stdout,
            lambda said: "3 of 3 validators answer" not in said)
        self.assertIn("3 of 3 validators answer", status)


if __name__ == "__main__":
    main()
