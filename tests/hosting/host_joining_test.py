"""Firms join by their links. tests/browser has the same on the page."""

import csv
import json
import os
import shutil
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from described import Client
from host_case import LONE, PASSWORD, HostCase
from local_cluster import eventually, pledger
from local_host import call, stranger_at

FIRMS = int(os.environ.get("FIRMS", "200"))  # Each takes two hashes of a password.


class JoiningCase(HostCase):
    def invite(self, *names: str) -> list[dict[str, str]]:
        firms, links = self.host.home / "firms.csv", self.host.home / "links.csv"
        firms.write_text("".join(f'"{line}"\n' for line in ("Name", *names)))
        self.host.operate("invite", firms, "--out", links)
        return list(csv.DictReader(links.read_text("utf-8-sig").splitlines()))

    def accept(self, label: str, link: str) -> tuple[int, Any]:
        return call(stranger_at(self.host, label), "POST", "/v1/invitation/acceptance",
                    {"link": link.partition("#join=")[2], "password": PASSWORD})

    def open_link(self, firm: dict[str, str]) -> Client:
        self.assertEqual(self.accept(firm["Label"], firm["Link"])[0], 200)
        return self.sign_in(firm["Label"])

    def sign_in(self, label: str) -> Client:
        browser = stranger_at(self.host, label)
        answer = call(browser, "POST", "/v1/session", {"name": "admin", "password": PASSWORD})
        self.assertEqual(answer[0], 200, answer)
        return browser

    def prove(self, browser: Client) -> str:
        code = browser("showRecoverySheet")["seed"]
        self.assertEqual(call(browser, "POST", "/v1/joining/sheet", {"sheet": code})[0], 200)
        return str(call(browser, "GET", "/v1/joining")[1]["fingerprint"])


class JoiningTest(JoiningCase):
    def test_hundreds_of_firms_take_one_upload_and_one_vote(self) -> None:
        operator = Client(self.host.folder / "operator.toml")

        def join(firm: dict[str, str]) -> Client:
            browser = self.open_link(firm)
            self.assertEqual(call(operator, "POST", f"/v1/host/members/{firm['Label']}/confirm",
                                  {"fingerprint": self.prove(browser)})[0], 200)
            return browser
        firms = self.invite(*(f"Müller & Söhne Export {200 + each}" for each in range(FIRMS)))
        self.assertEqual(firms[0]["Label"], "muller-sohne-export-200")
        with ThreadPoolExecutor(4) as threads:
            last = list(threads.map(join, firms))[-1]
        proposal = self.host.home / "proposal.json"
        self.assertIn(f"admits {FIRMS} firms", self.host.operate("propose", "--out", proposal))
        posted = json.loads(self.govern("post", proposal, "--json"))
        eventually(lambda: call(last, "GET", "/v1/joining")[1]["stage"] == "voting", "the post")
        self.assertEqual(self.host.members()[firms[0]["Label"]]["stage"], "voting")
        self.govern("approve", posted["hash"])
        self.commit(self.bank, "G-1", "100", operation="grant", counterparty=firms[-1]["Name"])
        self.commit(last, "INV-1", "100")
        stages = [member["stage"] for member in self.host.members().values()]
        self.assertEqual(stages.count("admitted"), FIRMS)
        self.host.await_all_asleep()
        self.govern("propose", "end-period", "--out", self.host.home / "end.json")
        posted = json.loads(self.govern("post", self.host.home / "end.json", "--json"))
        self.govern("approve", posted["hash"])
        self.commit(self.bank, "LATER")
        for listing in ("listClosedProposals", "listPeriods"):
            self.assertEqual(last(listing), Client(self.cluster.login_file(LONE))(listing))
        self.assertEqual(len(last("listPeriods")["periods"]), 1)
        self.assertNotIn("ledger's past", self.host.log())

    def test_a_link_works_once_for_its_own_firm_until_it_expires_or_is_revoked(self) -> None:
        loom, mill = self.invite("Loom", "Mill")
        self.assertEqual(self.invite("Loom"), [loom])
        self.assertEqual(self.accept("mill", loom["Link"])[0], 404)
        thief = self.open_link(loom)
        self.assertIn("has been used", str(self.accept("loom", loom["Link"])))
        for firm in (loom, mill):
            self.host.operate("revoke", firm["Label"])
            self.assertEqual(self.accept(firm["Label"], firm["Link"])[0], 404)
        self.open_link(self.invite("Loom")[0])
        self.assertEqual(call(thief, "GET", "/v1/joining/sheet")[0], 401)

        operator = Client(self.host.folder / "operator.toml")
        _, brief = call(operator, "POST", "/v1/host/invitations?valid_s=1", b"Name\nMill")
        eventually(lambda: self.host.members()["mill"]["stage"] == "expired", "it to expire")
        self.assertIn("expired", str(self.accept("mill", brief["invitations"][0]["link"])))
        self.open_link(self.invite("Mill")[0])

    def test_no_firm_is_put_to_the_vote_until_it_has_its_sheet_and_is_confirmed(self) -> None:
        browser = self.open_link(self.invite("Press")[0])
        self.assertIn("recovery sheet", self.host.operate("confirm", "press", "1234", exits=1))
        self.assertEqual(call(browser, "POST", "/v1/joining/sheet", {"sheet": "saved"})[0], 401)
        self.prove(browser)
        self.assertEqual(call(browser, "GET", "/v1/joining/sheet")[0], 403)
        self.assertIn("not this wallet's", self.host.operate("confirm", "press", "1234", exits=1))
        self.assertIn("no confirmed firm",
                      self.host.operate("propose", "--out", self.host.home / "none.json", exits=1))

    def test_a_list_with_a_name_that_the_ledger_would_refuse_invites_nobody(self) -> None:
        with self.assertRaisesRegex(RuntimeError, "bank-01"):
            self.invite("Spindle", "bank-O1")
        self.assertNotIn("spindle", self.host.members())


class RestoredTest(JoiningCase):
    def test_an_idle_restored_wallet_keeps_its_administrator_signed_in(self) -> None:
        self.new_member("idle")
        self.await_no_lag()
        self.host.operate("restore", "idle")
        recovery = {"sheet": self.seed.read_text(), "new_password": PASSWORD}
        eventually(lambda: stranger_at(self.host, "idle").refusal(
            "recoverPassword", recovery)["code"] is None, "a new password")
        browser = self.sign_in("idle")
        for _ in range(3):
            time.sleep(2)  # Ten times as long as this host lets a wallet linger.
            self.assertEqual(call(browser, "GET", "/v1/session")[0], 200)
        self.assertEqual(call(browser, "DELETE", "/v1/session")[0] // 100, 2)
        self.host.await_all_asleep()


class LostMidwayTest(JoiningCase):
    settings = {"linger_ms": 120_000}  # As usual.

    def test_firms_at_every_stage_finish_joining_after_the_host_is_lost(self) -> None:
        firms = {firm["Label"]: firm
                 for firm in self.invite("Invited", "Opened", "Confirmed", "Unsaved")}
        sheets = {"opened": self.open_link(firms["opened"])("showRecoverySheet")["seed"]}
        for label in ("confirmed", "unsaved"):
            browser = self.open_link(firms[label])
            sheets[label] = browser("showRecoverySheet")["seed"]
            self.host.operate("confirm", label, self.prove(browser))
        own = next((self.host.folder / "data").glob("invitations*"))
        copy = self.host.backups / own.name
        eventually(lambda: all(each.get("backup", True) for each in self.host.members().values())
                   and copy.read_bytes() == own.read_bytes(), "the backups")
        self.host.kill()
        for lost in (self.host.folder, self.host.backups / "members/unsaved"):
            shutil.rmtree(lost)
        pledger("host", "rebuild", self.host.folder, *self.host.options)
        self.host.start()

        # Whoever opened this link now would be put to the vote as confirmed.
        self.assertIn("has been used", str(self.accept("unsaved", firms["unsaved"]["Link"])))
        self.host.operate("revoke", "unsaved")
        members = {"unsaved": self.open_link(self.invite("Unsaved")[0]),
                   "invited": self.open_link(firms["invited"])}
        for label in ("opened", "confirmed"):
            recovery = {"sheet": sheets[label], "new_password": PASSWORD}
            eventually(lambda: stranger_at(self.host, label).refusal(
                "recoverPassword", recovery)["code"] is None, "a new password")
            members[label] = self.sign_in(label)
        for label in ("invited", "opened", "unsaved"):
            self.host.operate("confirm", label, self.prove(members[label]))
        proposal = self.host.home / "proposal.json"
        self.assertIn("admits 4 firms", self.host.operate("propose", "--out", proposal))
        self.govern("approve", json.loads(self.govern("post", proposal, "--json"))["hash"])

        for label, member in members.items():
            self.commit(self.bank, label, operation="grant", counterparty=firms[label]["Name"])
            eventually(lambda: member("showSession")["party"], "its admission")
            # Only now does the page have the Clerks screen.
            if label in ("opened", "confirmed"):
                clerks = [{"name": "admin", "roles": member("showSession")["roles"]}]
                member("confirmRestore", {"clerks": clerks, "approval_above": None})
            self.commit(member, "INV-1")


class OldImageTest(JoiningCase):
    settings = {"backup_interval_ms": 1000}

    def take_image(self) -> None:
        self.host.close()
        shutil.copytree(self.host.folder, self.host.home / "image")
        self.host.start()

    def put_image_back(self) -> None:
        self.await_no_lag()
        self.host.close()
        shutil.rmtree(self.host.folder)
        (self.host.home / "image").rename(self.host.folder)

    def test_it_learns_from_the_backups_which_links_were_made_used_and_revoked(self) -> None:
        used, revoked, stolen = self.invite("Used", "Revoked", "Stolen")
        self.open_link(stolen)
        self.take_image()
        self.host.operate("confirm", "used", self.prove(self.open_link(used)))
        for label in ("revoked", "stolen"):
            self.host.operate("revoke", label)
        later = self.invite("Later", "Stolen")
        self.put_image_back()
        self.host.start()
        self.await_no_lag()
        self.assertEqual([self.accept(firm["Label"], firm["Link"])[0]
                          for firm in (used, revoked, stolen, *later)], [403, 404, 404, 200, 200])
        self.assertEqual(self.host.members()["used"]["stage"], "confirmed")

    def test_what_it_did_while_the_backups_were_away_is_merged_with_them(self) -> None:
        twice, = self.invite("Twice")
        self.take_image()
        self.host.operate("confirm", "twice", self.prove(self.open_link(twice)))
        self.open_link(self.invite("Before")[0])
        self.put_image_back()
        away = self.host.backups.rename(self.host.home / "away")
        self.host.start(awaits="/livez")
        self.assertEqual(self.accept(twice["Label"], twice["Link"])[0], 503)
        self.host.operate("trust-disk")  # The operator is wrong.
        eventually(lambda: self.host.watch("/readyz") == "ready\n", "the host")
        self.open_link(self.invite("Meanwhile")[0])
        self.open_link(twice)
        away.rename(self.host.backups)
        eventually(lambda: self.host.members().get("before", {}).get("stage") == "opened", "it")
        self.assertEqual(self.host.members()["twice"]["stage"], "opened")
        rival = (self.host.folder / "data/members/twice/data/seed.sealed").read_bytes()
        self.host.operate("revoke", "twice")
        self.await_no_lag()
        self.assertLessEqual({"before", "meanwhile", "twice"}, set(self.host.members()))
        self.assertNotEqual(
            (self.host.folder / "data/members/twice/data/seed.sealed").read_bytes(), rival)


if __name__ == "__main__":
    unittest.main()
