"""One machine of the runbook: a folder that stands for its root, and the page's own commands."""

import os
import re
import shutil
import subprocess
from pathlib import Path

from local_cluster import SOURCE

STAND_INS = Path(__file__).parent / "stand_ins.sh"


def read_blocks() -> dict[tuple[str, int], str]:
    """Each block of commands, by its heading and its place under that heading."""
    blocks = {}
    pages = "".join((SOURCE / f"docs/operators/{page}.md").read_text()
                    for page in ("founding", "runbook"))
    for section in re.split(r"^#+ ", pages, flags=re.M):
        heading = section.partition("\n")[0]
        for place, block in enumerate(re.findall(r"^```sh\n(.*?)^```", section, re.M | re.S)):
            blocks[heading, place] = block
    return blocks


class CommandFailed(AssertionError):
    def __init__(self, commands: str, output: str, logs: str) -> None:
        super().__init__(f"{commands}\n{output}{logs}")
        self.output = output


class Machine:
    blocks = read_blocks()
    followed: set[tuple[str, int]] = set()

    def __init__(self, root: Path, safe: Path, **variables: str) -> None:
        self.root, self.safe, self.variables = root, safe, variables
        self.state = root / "var/lib/pledger"
        self.home = root / "home"
        for folder in (self.state, self.home, root / "etc/pledger", safe):
            folder.mkdir(parents=True, exist_ok=True)

    def receive(self, *files: Path) -> None:
        for file in files:
            shutil.copy(file, self.home)

    def follow(self, heading: str, place: int = 0, **variables: str) -> str:
        self.followed.add((heading, place))
        return self.run(self.blocks[heading, place], **variables)

    def run(self, commands: str, **variables: str) -> str:
        """Only the package's two folders are changed in the text."""
        commands = re.sub(r"/(etc|var/lib)/pledger", rf"{self.root}\g<0>", commands)
        done = subprocess.run(
            ["bash", "-euo", "pipefail", "-c", f"source '{STAND_INS}'\n{commands}"],
            cwd=self.home, capture_output=True, text=True,
            env=os.environ | self.variables | variables | {
                "ROOT": str(self.root), "SAFE": str(self.safe), "BACKUPS": f"{self.safe}-backups",
                "UNITS": f"{SOURCE}/packaging"})
        if done.returncode != 0:
            logs = "".join(log.read_text()[-2000:] for log in self.root.glob("*.log"))
            raise CommandFailed(commands, done.stdout + done.stderr, logs)
        return done.stdout

    def switch_off(self) -> None:
        self.run("power_off")
