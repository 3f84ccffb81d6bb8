"""Running `pledger`, for every test of real processes."""

import json
import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

PLEDGER = os.environ.get("PLEDGER", str(Path(__file__).parents[2] / "build/pledger"))
IS_LIGHT = os.environ.get("PLEDGER_FEED") == "light"  # For the exporters' wallets.
PATIENCE_S = 120  # For sanitizers on a busy machine. A passing test never waits this long.


def run_exiting(status: int, *command: str | Path,
                feed: str = "") -> subprocess.CompletedProcess[str]:
    done = subprocess.run(command, input=feed, capture_output=True, text=True)
    if done.returncode != status:
        raise RuntimeError(f"{command} exited {done.returncode}:\n{done.stdout}{done.stderr}")
    return done


def run(*command: str | Path, feed: str = "") -> str:
    return run_exiting(0, *command, feed=feed).stdout


def serve(kind: str, config: Path, log: Path, prefix: Sequence[str] = (),
          options: Sequence[str] = ()) -> subprocess.Popen[bytes]:
    """Starts a validator, a relay or a wallet."""
    with log.open("ab") as output:
        return subprocess.Popen([*prefix, PLEDGER, *options, kind, "run", "--config", config],
                                stdin=subprocess.DEVNULL, stdout=output, stderr=output)


def configure(file: Path, **settings: object) -> None:
    text = file.read_text()
    for name, value in settings.items():
        line = f"{name} = {json.dumps(value)}"
        text, count = re.subn(rf"(?m)^{name} = (\[[^]]*\]$|.*)", lambda _: line, text)
        assert count == 1, f"{file} has no setting {name}"
    file.write_text(text)
