"""Runs the commands of docs/integrators/invoice.md, and checks what they print."""

import os
import re
import subprocess
import time
import unittest
from pathlib import Path

from local_cluster import SOURCE, running_cluster

DAY_S = 86_400
PATIENCE_S = 180


def without_ids(text: str) -> str:
    return re.sub(r"P\d+-\d+", "P", text)


class InvoiceTest(unittest.TestCase):
    def test_the_commands_print_what_the_page_says(self) -> None:
        page = (SOURCE / "docs/integrators/invoice.md").read_text()
        blocks = re.findall(r"(?s)```sh\n(.*?)```\n\n?((?:    [^\n]*\n)*)", page)
        script = re.sub(r"(?m)^.*pledger cluster .*$", "", "".join(code for code, _ in blocks))
        said = re.sub(r"(?m)^    ", "", "".join(output for _, output in blocks))
        # The page's interest is right only if all its steps are on one day.
        if (left_s := DAY_S - time.time() % DAY_S) < PATIENCE_S:
            time.sleep(left_s)

        cluster = self.enterContext(running_cluster(exporters=1))
        (cluster.folder.parent / "run").symlink_to(cluster.folder)
        path = f"{Path(os.environ['PLEDGER']).resolve().parent}:{os.environ['PATH']}"
        printed = subprocess.run(["bash", "-ec", script], cwd=cluster.folder.parent, check=True,
                                 env={**os.environ, "PATH": path}, text=True, timeout=PATIENCE_S,
                                 stdout=subprocess.PIPE).stdout
        self.assertIn("WIRE-93", said)
        self.assertEqual(without_ids(printed[printed.index("["):]), without_ids(said))


if __name__ == "__main__":
    unittest.main()
