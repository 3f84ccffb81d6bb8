"""Runs the commands of docs/integrators/going-live.md, and checks what they print."""

import re
import shutil
import subprocess
import unittest
from contextlib import closing
from pathlib import Path

from local_cluster import SOURCE, running_cluster
from manual_pages import keep_clear_of_midnight, play_beside
from security.identity_provider import SECRET, IdentityProvider


class GoingLiveTest(unittest.TestCase):
    def test_the_commands_print_what_the_page_says(self) -> None:
        generators = subprocess.run([SOURCE / "scripts/install-npm", "tests/clients"], check=True,
                                    text=True, stdout=subprocess.PIPE).stdout.strip()
        if not generators:
            self.skipTest("the generators could not be installed")
        provider = self.enterContext(closing(IdentityProvider()))
        keep_clear_of_midnight()
        cluster = self.enterContext(running_cluster(exporters=1))
        provider.start(cluster.login("bank-01")["wallet"])
        here = cluster.folder.parent
        (here / "client-secret").write_text(SECRET)
        (here / "node_modules").symlink_to(Path(generators) / "node_modules")
        for file in (provider.authority, SOURCE / "docs/openapi.yaml"):
            shutil.copy(file, here)
        page = (SOURCE / "docs/integrators/going-live.md").read_text()
        texts = play_beside(cluster, page.replace("https://login.bank.example", provider.issuer))
        self.assertEqual(*(re.sub(r"P\d+-\d+|receipt \d+", "ID", text) for text in texts))


if __name__ == "__main__":
    unittest.main()
