"""Sign-on against a real provider: by the manual, in a browser, in a group and at a host."""

import json
import os
import re
import signal
import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from browser import Browser
from described import OPERATIONS, Client
from local_cluster import SOURCE, LocalCluster, eventually, group_status, running_cluster
from local_host import LocalHost, call, order
from manual_pages import play_beside
from security.identity_provider import SECRET, IdentityProvider

EXPORTER = "exporter-0001"


class SignOnTest(unittest.TestCase):
    def setUp(self) -> None:
        self.provider = self.enterContext(closing(IdentityProvider()))

    def test_the_manuals_commands_print_what_it_says(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        self.provider.start(cluster.login(EXPORTER)["wallet"])
        here = cluster.folder.parent
        (here / "client-secret").write_text(SECRET + "\n")
        (here / "provider.pem").write_text(self.provider.authority.read_text())
        page = (SOURCE / "docs/integrators/sign-on.md").read_text()
        page = page.replace("https://login.bank.example", self.provider.issuer)
        printed, said = play_beside(cluster, page)
        self.assertEqual(*(re.sub(r"receipt \d+", "", text) for text in (printed, said)))

    def test_a_party_sets_it_up_and_works_in_a_browser(self) -> None:
        cluster = self.enterContext(running_cluster(exporters=1))
        login = cluster.login(EXPORTER)
        self.provider.start(login["wallet"])
        page = Browser(Path(self.enterContext(tempfile.TemporaryDirectory())))
        self.addCleanup(page.driver.quit)

        def sign_on(account: str, code: str = "") -> None:
            page.click("Sign in with your company")
            page.fill("#provider", account=account, code=code + "\n")

        page.driver.get(f"https://{login['wallet']}/")
        page.fill(".sign-in", name="admin", password=login["password"] + "\n")
        page.go("Clerks")
        page.click("Use an identity provider")
        page.fill("#sign-on-settings", issuer=self.provider.issuer, client_id="pledger",
                  client_secret=SECRET, approvers_amr="mfa",
                  groups="loan-desk = enter, audit\ntreasury-heads = approve")
        page.click("Save the sign-on")
        page.expect("certificate", "#sign-on-settings .problem")
        page.driver.execute_script("arguments[0].value = arguments[1]",
                                   page.find("[name=authority]"),
                                   self.provider.authority.read_text())
        page.click("Keep clerks")
        page.look("sign-on-settings")
        page.click("Save the sign-on")
        page.expect("Clerks sign on at", "#sign-on")
        Client(cluster.login_file(EXPORTER))("setPolicy", {"approval_above": "100.00"})
        page.click("Sign out")

        for account, refusal in (("cem", "has a role here"), ("ben", "second factor"),
                                 ("nobody", "access_denied")):
            sign_on(account)
            page.expect(refusal, ".sign-in .notice")
        page.look("sign-on-refused")
        sign_on("ann")
        page.expect("ann@bank.example", ".who")
        self.assertNotIn("code", page.driver.current_url)
        page.fill("#entry", ref="INV-1", amount="500\n")
        page.expect("Awaiting approval", ".entered li")
        page.go("Security log")
        page.click("Download the log")
        saved = page.downloads / "security-log.jsonl"
        eventually(lambda: saved.exists() and saved.read_text().endswith("\n"), "the download")
        events = [json.loads(line) for line in saved.read_text().splitlines()]
        self.assertEqual([one["type"] for one in events if one["method"] == "provider"],
                         ["sign_in.failed"] * 2 + ["clerk.added", "sign_in.succeeded"])
        page.click("Sign out")
        sign_on("ben", "123456")
        page.go("Approvals")
        page.expect("(?s)INV-1.*ann@bank.example")

    def test_a_sign_in_outlasts_the_groups_leader(self) -> None:
        options = ["--wallets=0", "--relays=1", f"--group={EXPORTER}"]
        cluster = self.enterContext(closing(LocalCluster(1, validators=1, options=options)))
        cluster.run("start")
        names = [EXPORTER, f"{EXPORTER}@1", f"{EXPORTER}@2"]
        members = [Client(cluster.login_file(name)) for name in names]
        self.provider.start(*(member.address for member in members))
        authority = members[0].login_file.with_name("authority.pem")
        eventually(lambda: group_status(members[0].address, authority).get("may_fail") == 1, "all")
        leader = group_status(members[0].address, authority)["leader"]
        admin = members[(leader + 1) % 3]
        Client.succeeded.clear()
        admin("setSignOn", self.provider.settings())
        self.assertTrue(admin("showSignOnOffer")["offered"])
        program = Client(admin.login_file, self.provider.access_token())
        self.assertEqual(program("showSession")["name"], "erp")
        returned = self.provider.visit(admin, "ann")

        os.kill(cluster.status()["wallets"][leader]["pid"], signal.SIGKILL)
        eventually(lambda: program.refusal("showBalances")["code"] is None, "the next leader")
        self.assertEqual(admin("finishSignOn", returned)["name"], "ann@bank.example")
        self.assertEqual(admin.refusal("finishSignOn", returned)["code"], "bad_credentials")
        self.assertNotIn(SECRET, json.dumps(admin("showSignOn")))
        admin("endSignOn")
        self.assertEqual(program.refusal("showSession")["code"], "not_signed_in")
        self.assertLessEqual({name for name, operation in OPERATIONS.items()
                              if "sign-on" in operation.get("tags", [])}, Client.succeeded)

    def test_a_hosted_member_uses_only_a_listed_provider(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(2, validators=1, options=["--wallets=0"])))
        listed = self.provider.issuer
        host = self.enterContext(closing(LocalHost(cluster, identity_providers=listed)))
        cluster.run("start")
        host.start()
        admin = host.add("firm", host.seed_of_founder(2))
        self.provider.start(admin.address)
        unlisted = self.provider.settings(issuer=self.provider.issuer + "/other")
        self.assertEqual(admin.refusal("setSignOn", unlisted)["code"], "not_allowed")
        admin("setSignOn", self.provider.settings())
        returned = self.provider.visit(admin, "ann")
        host.await_all_asleep()
        self.assertEqual(admin("finishSignOn", returned)["roles"], ["view", "enter"])

        for ref in ("ASLEEP", "NEW-KEY"):
            program = Client(admin.login_file, self.provider.access_token())
            eventually(lambda: call(program, "POST", "/v1/requests?wait=60", order(ref))[0] == 200,
                       "the draw")
            self.provider.start(admin.address)
        self.assertEqual(admin("showRequest", operation="draw", ref="NEW-KEY")["entered_by"], "erp")


if __name__ == "__main__":
    unittest.main()
