"""The security log of real wallets: lone, in a group and at a host."""

import json
import os
import signal
import unittest
from collections import Counter
from contextlib import closing, suppress
from pathlib import Path

from described import Client
from local_cluster import SOURCE, LocalCluster, eventually, group_status, pledger
from local_host import LocalHost, call, order
from manual_pages import play

PAGE = "docs/integrators/security-log.md"
GROUP = "exporter-0001"


def hire_siem(admin: Client) -> Path:
    admin("addClerk", {"name": "siem", "roles": ["audit"]})
    token = admin("issueToken", name="siem")["token"]
    login = admin.login_file.with_name("siem.toml")
    own = admin.headers["Authorization"].removeprefix("Bearer ")
    login.write_text(admin.login_file.read_text().replace(own, token))
    return login


def counts(login: Path) -> Counter[str]:
    found: Counter[str] = Counter()
    with suppress(AssertionError):  # While a group has no leader.
        for line in pledger("wallet", "security-log", "--login", login).stdout.splitlines():
            event = json.loads(line)
            found[event["type"]] += event["count"]
    return found


def misbehave(admin: Client, bad_tokens: int) -> None:
    stranger = Client(admin.login_file, "no such token")
    for _ in range(bad_tokens):
        assert call(stranger, "POST", "/v1/requests", order("X"))[0] == 401
    assert call(stranger, "POST", "/v1/session", {"name": "admin", "password": "guess"})[0] == 401


class SecurityLogTest(unittest.TestCase):
    def test_the_manuals_commands_print_what_it_says(self) -> None:
        printed, said, _ = self.enterContext(play(PAGE))
        self.assertEqual(printed, said)

    def test_the_manual_has_every_type(self) -> None:
        source = (SOURCE / "src/member/service/security/event.cpp").read_text()
        types = [text for text in source.split('"')[1::2] if "/" not in text]
        self.assertGreater(len(types), 20)
        manual = (SOURCE / PAGE).read_text()
        self.assertEqual([one for one in types if f"`{one}`" not in manual], [])

    def test_a_group_and_a_hosted_member_keep_theirs(self) -> None:
        options = ["--wallets=0", "--relays=1", f"--group={GROUP}"]
        cluster = self.enterContext(closing(LocalCluster(2, validators=1, options=options)))
        host = self.enterContext(closing(LocalHost(cluster)))
        cluster.run("start")
        host.start()
        hosted = host.add("firm", host.seed_of_founder(2))
        grouped = Client(cluster.login_file(GROUP))
        authority = grouped.login_file.with_name("authority.pem")
        eventually(lambda: group_status(grouped.address, authority).get("may_fail") == 1, "all")

        logins = [hire_siem(admin) for admin in (hosted, grouped)]
        misbehave(hosted, 15)
        misbehave(grouped, 15)
        eventually(lambda: all(counts(login)["sign_in.failed"] for login in logins), "the lines")

        leader = group_status(grouped.address, authority)["leader"]
        os.kill(cluster.status()["wallets"][leader]["pid"], signal.SIGKILL)
        host.kill()
        host.start()
        for login in logins:
            eventually(lambda: counts(login), "an answer")
            found = counts(login)
            self.assertEqual([found[kind] for kind in ("credential.refused", "sign_in.failed",
                                                       "clerk.added", "token.issued")],
                             [15, 1, 1, 1])
            self.assertGreater(found["administrator.reset"], 0)


if __name__ == "__main__":
    unittest.main()
