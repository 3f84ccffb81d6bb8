"""Plays a page of the manual whose blocks of shell are each followed by what they print."""

import os
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import SOURCE, running_cluster

DAY_S = 86_400
PATIENCE_S = 180


@contextmanager
def play(page: str) -> Iterator[tuple[str, str, Path]]:
    """Gives what the commands printed, what the page says that they do, and where they ran."""
    blocks = re.findall(r"(?s)```sh\n(.*?)```\n\n?((?:    [^\n]*\n)*)", (SOURCE / page).read_text())
    script = re.sub(r"(?m)^.*pledger cluster .*$", "", "".join(code for code, _ in blocks))
    said = re.sub(r"(?m)^    ", "", "".join(output for _, output in blocks))
    # A page's interest and value dates are right only if all its steps are on one day.
    if (left_s := DAY_S - time.time() % DAY_S) < PATIENCE_S:
        time.sleep(left_s)

    with running_cluster(exporters=1) as cluster:
        (cluster.folder.parent / "run").symlink_to(cluster.folder)
        path = f"{Path(os.environ['PLEDGER']).resolve().parent}:{os.environ['PATH']}"
        printed = subprocess.run(["bash", "-ec", script], cwd=cluster.folder.parent, check=True,
                                 env={**os.environ, "PATH": path}, text=True, timeout=PATIENCE_S,
                                 stdout=subprocess.PIPE).stdout
        yield printed, said, cluster.folder.parent
