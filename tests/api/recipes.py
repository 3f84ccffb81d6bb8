"""Plays a recipe of the manual: a page whose `console` blocks show commands with their output."""

import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from local_cluster import SOURCE, LocalCluster
from promises.crew import wait_until
from promises.program import PATIENCE_S, PLEDGER

SET_UP = re.findall(r"(?s)```sh\n(.*?)```", (SOURCE / "docs/recipes/test-ledger.md").read_text())[1]
# The reader copies these from one command's output into a later command.
ID = r"\bP\d+-\d+\b|\b[0-9a-f]{4}(?:-[0-9a-f]{4}){7}\b|\b[0-9a-f]{20,}\b"
VARYING = (rf'{ID}|\b(receipt|seal|act|position":|all(?= \d+ entries)) \d+'
           r"|\d{4}-\d\d-\d\d(T[\d:.]+Z)?")
# A command prints these only if the ledger is slow to answer.
PROGRESS = (r"(?m)^(still pending: |.*committed, .*\d+ pending|Read \d+ of the ledger's"
            r"|pledger: a change of clerks or policy is in force.*\n.*\n).*\n")
# What one member did reaches another a moment later, so the reader may have to look again.
# A program, too, repeats its calls.
LOOKS = (r"\S+( \S+ \S+)? (balances|lines|payments|loans|show|agenda|members|list)\b"
         r"|api |pledger cluster status")


def steps_of(page: str) -> Iterator[tuple[str, str]]:
    """Each command, with the output that is shown for it."""
    for block in re.findall(r"(?ms)^```console\n(.*?)^```", page):
        for step in re.split(r"(?m)^\$ ", block)[1:]:
            command, output = re.split(r"(?<!\\)\n", step, maxsplit=1)
            yield command, output


def comparable(output: str) -> str:
    lines = re.sub(VARYING, "#", output).splitlines()
    return "\n".join(" ".join(line.split()) for line in lines)


def is_as_shown(printed: str, shown: str) -> bool:
    """A page may leave out a part of a line, and put three dots in its place."""
    parts = [re.escape(part) for part in comparable(shown).split("...")]
    return re.fullmatch(".*".join(parts), comparable(printed)) is not None


class Reader:
    """Follows one recipe. Several can share a cluster if each takes another `pair` of members in
    place of exporter-0001 and bank-01."""

    def __init__(self, cluster: LocalCluster, pair: int = 1) -> None:
        self.folder = Path(tempfile.mkdtemp(dir=cluster.folder.parent))
        (self.folder / "run").symlink_to(cluster.folder)
        self.names = {"exporter-0001": f"exporter-{pair:04}", "bank-01": f"bank-{pair:02}"}
        self.ids: dict[str, str] = {}
        self.functions = SET_UP

    def ours(self, text: str) -> str:
        for theirs, ours in self.names.items():
            text = text.replace(theirs, ours)
        return re.sub(ID, lambda found: self.ids.get(found[0], found[0]), text)

    def run(self, command: str) -> str:
        path = f"{Path(PLEDGER).resolve().parent}:{os.environ['PATH']}"
        done = subprocess.run(["bash", "-c", self.ours(self.functions + command)], cwd=self.folder,
                              env=os.environ | {"PATH": path}, text=True, timeout=PATIENCE_S,
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return re.sub(PROGRESS, "", done.stdout)

    def take_step(self, command: str, shown: str) -> None:
        printed = ""

        def prints_it() -> bool:
            nonlocal printed
            printed = self.run(command)
            return is_as_shown(printed, self.ours(shown))

        if re.match(r"\w+\(\) ", command):
            self.functions += command + "\n"
        elif command.startswith("cat "):  # That is how a page gives the reader a file.
            (self.folder / command.removeprefix("cat ")).write_text(self.ours(shown))
        elif wait_until(prints_it, PATIENCE_S) if re.match(LOOKS, command) else prints_it():
            self.ids |= dict(zip(re.findall(ID, shown), re.findall(ID, printed), strict=True))
        else:
            raise AssertionError(f"$ {command}\n{printed}--- but the page shows ---\n{shown}")

    def follow(self, page: Path) -> None:
        steps = list(steps_of(page.read_text()))
        assert steps, f"{page} has no commands"
        for command, shown in steps:
            self.take_step(command, shown)
