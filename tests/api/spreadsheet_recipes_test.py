"""The manual's page on spreadsheets does what it shows, from its first command to its last."""

import os
import re
import subprocess
import tempfile
import unittest
from collections.abc import Iterator
from pathlib import Path

from local_cluster import running_cluster
from promises.program import PATIENCE_S, PLEDGER

PAGE = Path(__file__).parents[2] / "docs/clerks/spreadsheets.md"


def steps_of(page: str) -> Iterator[tuple[str, str]]:
    """Each command of the `console` blocks, with the output that is shown for it."""
    for block in re.findall(r"(?ms)^```console\n(.*?)^```", page):
        for step in re.split(r"(?m)^\$ ", block)[1:]:
            command, _, output = step.partition("\n")
            yield command, output


def comparable(output: str) -> list[str]:
    """Without receipts, and without the lines that say how far a file is."""
    lines = re.sub(r"receipt \d+|(?<=,)\"?\d+\"?$", "", output, flags=re.MULTILINE).splitlines()
    return [line.rstrip() for line in lines if not re.search(r"committed, .*\d+ pending", line)]


class SpreadsheetRecipesTest(unittest.TestCase):
    def test_each_command_prints_what_the_page_shows(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        environment = os.environ | {"PLEDGER_LOGIN": str(cluster.login_file("exporter-0001")),
                                    "PATH": f"{Path(PLEDGER).parent}:{os.environ['PATH']}"}
        steps = list(steps_of(PAGE.read_text()))
        self.assertGreater(len(steps), 10)
        for command, shown in steps:
            if command.startswith("cat "):  # That is how the page gives the reader a file.
                (folder / command.removeprefix("cat ")).write_text(shown)
                continue
            done = subprocess.run(command, shell=True, cwd=folder, env=environment, text=True,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                  timeout=PATIENCE_S)
            self.assertEqual(comparable(done.stdout), comparable(shown), command)


if __name__ == "__main__":
    unittest.main()
