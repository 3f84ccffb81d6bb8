"""Cases of a host's commands that are cut short."""

import re
import unittest

from bug_case import main, staged
from known_bug import known_bug
from local_host import call, stranger_at
from stage import PASSWORD, Stage, attempt, need


class Bugs(unittest.TestCase):
    @staged("--wallets=1")
    def test_HOST_19_a_revoke_that_was_cut_short_can_be_run_again(self, stage: Stage) -> None:
        host = stage.start_with_host()
        host.operate("invite", stage.write("Name\nLoom\n"), "--out", links := stage.new_path())
        (link,) = re.findall(r"#join=(\w+)", links.read_text())
        call(stranger_at(host, "loom"), "POST", "/v1/invitation/acceptance",
             {"link": link, "password": PASSWORD})
        need(lambda: host.members()["loom"]["stage"] == "opened", "the wallet")
        # The removal cannot be written, which leaves what a crash just before it does.
        (obstacle := host.folder / "data/endings.sealed.draft").mkdir()
        host.operate("revoke", "loom", exits=1)
        host.kill()
        obstacle.rmdir()
        host.start()
        attempt("host", "revoke", "loom", "--login", host.folder / "operator.toml")
        stages = {label: member["stage"] for label, member in host.members().items()}
        with known_bug("HOST-19"):
            self.assertEqual(stages, {})


if __name__ == "__main__":
    main()
