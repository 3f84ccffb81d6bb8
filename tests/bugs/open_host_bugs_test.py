"""Open bugs of a host on one machine."""

import unittest

from bug_case import main, staged
from host_bugs_test import add_member, await_first_backups
from known_bug import known_bug
from stage import Stage, attempt, call, need


class Bugs(unittest.TestCase):
    @staged("--wallets=1")
    def test_GROUP_2_a_lone_host_does_not_put_a_healthy_member_back_to_its_backup(
            self, stage: Stage) -> None:
        host = stage.start_with_host()
        firm = add_member(host)
        await_first_backups(host)
        clerk = firm.hire("ann", "view")
        need(lambda: call(clerk, "GET", "/v1/balances")[0] == 200, "the new clerk to be served")
        self.assertIsNone(host.members()["firm-1"]["problem"])
        done = attempt("host", "restore", "firm-1", "--login", host.folder / "operator.toml")
        status = call(clerk, "GET", "/v1/session")[0]
        with known_bug("GROUP-2"):
            self.assertEqual(status, 200, done.stdout)


if __name__ == "__main__":
    main()
