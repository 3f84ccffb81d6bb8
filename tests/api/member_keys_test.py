"""`pledger member keys` beside another run of itself."""

import fcntl
import os
import tempfile
import unittest
from pathlib import Path

from local_cluster import pledger


class MemberKeysTest(unittest.TestCase):
    def test_it_writes_nothing_in_a_folder_that_another_run_is_using(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        words = ("member", "keys", "--dir", str(folder), "--name=loom", "--role=exporter")
        held = os.open(folder, os.O_RDONLY)
        fcntl.flock(held, fcntl.LOCK_EX)
        self.assertIn("another process", pledger(*words, exits=1).stderr)
        self.assertEqual(list(folder.iterdir()), [])
        os.close(held)
        pledger(*words)
        self.assertTrue((folder / "seed").exists())


if __name__ == "__main__":
    unittest.main()
