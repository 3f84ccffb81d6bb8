"""Plays a page of the manual whose blocks of shell are each followed by what they print."""

import os
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import SOURCE, LocalCluster, running_cluster

DAY_S = 86_400
PATIENCE_S = 180


def keep_clear_of_midnight() -> None:
    """A page's interest and value dates are right only if all its steps are on one day."""
    if (left_s := DAY_S - time.time() % DAY_S) < PATIENCE_S:
        time.sleep(left_s)


def play_beside(cluster: LocalCluster, text: str) -> tuple[str, str]:
    """Gives what the commands printed, and what the text says that they do."""
    blocks = re.findall(r"(?s)```sh\n(.*?)```\n\n?((?:    [^\n]*\n)*)", text)
    (cluster.folder.parent / "run").symlink_to(cluster.folder)
    path = f"{Path(os.environ['PLEDGER']).resolve().parent}:{os.environ['PATH']}"
    printed = subprocess.run(["bash", "-ec", "".join(code for code, _ in blocks)], check=True,
                             cwd=cluster.folder.parent, env={**os.environ, "PATH": path},
                             text=True, timeout=PATIENCE_S, stdout=subprocess.PIPE).stdout
    return printed, re.sub(r"(?m)^    ", "", "".join(output for _, output in blocks))


@contextmanager
def play(page: str) -> Iterator[tuple[str, str, Path]]:
    """The same for a page that starts its own cluster. It also gives where the commands ran."""
    text = re.sub(r"(?m)^.*pledger cluster .*$", ":", (SOURCE / page).read_text())
    keep_clear_of_midnight()
    with running_cluster(exporters=1) as cluster:
        yield *play_beside(cluster, text), cluster.folder.parent
