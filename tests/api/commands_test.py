"""`pledger wallet` and `pledger import`, as a clerk and an operator type them."""

import json
import os
import shlex
import shutil
import ssl
import subprocess
import tempfile
import unittest
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from threading import Thread

from local_cluster import LocalCluster, pledger, running_cluster
from promises.program import PLEDGER
from taps import Taps


class TerminalTest(unittest.TestCase):
    def test_a_person_must_say_whether_a_wallet_from_the_seed_replaces_another(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        pledger("member", "keys", "--dir", folder / "keys", "--name=mill", "--role=exporter")
        for end in (terminal := os.openpty()):
            self.addCleanup(os.close, end)
        for choice in map(str.split, ("", "--beside", "--replace")):
            said = subprocess.run(
                [PLEDGER, "wallet", "restore", folder / "wallet", *choice, "--relay=localhost:1",
                 "--seed-file", folder / "absent", "--passphrase-file", folder / "passphrase",
                 *[f"--{name}={folder}/keys/seed"
                   for name in ("charter", "relay-authority", "relay-certificate")]],
                stdout=terminal[1], stderr=subprocess.PIPE, text=True).stderr
            self.assertIn("absent" if choice else "give --replace", said)


class PreviewTest(unittest.TestCase):
    def write(self, content: bytes) -> Path:
        path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "rows.csv"
        path.write_bytes(content)
        return path

    def test_it_prints_exact_totals_without_a_wallet(self) -> None:
        file = self.write(b'reference,operation,amount\nA,draw,"1,000.10"\nB,draw,0.2\n')
        self.assertEqual(
            pledger("import", "--preview", "--json", file).stdout,
            '{"draws":{"count":2,"total":"1000.30"},"repayments":{"count":0,"total":"0.00"}}\n')

    def test_it_lists_every_bad_row_on_standard_error(self) -> None:
        file = self.write(b"reference,operation,amount\nA,lend,1\nB,draw,1\nC,draw,\n")
        done = pledger("import", "--preview", "--json", file, exits=1)
        self.assertEqual(done.stdout, "")
        self.assertRegex(done.stderr, r"\Arow 2: .*\nrow 4: .*\npledger: 2 rows")

    def test_options_say_how_to_read_it(self) -> None:
        file = self.write("N°;Sens;Montant\nA;tirage;1.250\n".encode("cp1252"))
        mapping = ["--encoding=windows-1252", "--reference-column=N°", "--operation-column=Sens",
                   "--amount-column=Montant", "--draw-word=tirage"]
        self.assertIn("--decimal", pledger("import", "--preview", *mapping, file, exits=1).stderr)
        self.assertIn("1250.00",
                      pledger("import", "--preview", *mapping, "--decimal=comma", file).stdout)


class SlipsTest(unittest.TestCase):
    def test_an_empty_argument_is_refused(self) -> None:
        for words in (["govern", "propose", "old-disks", "", "--out=none"],
                      ["wallet", "group", "replace", "--member", "", "--address=localhost:1",
                       "--into=none", "--config=none"],
                      ["wallet", "group", "replace", "--member=", "1", "--address=localhost:1",
                       "--into=none", "--config=none"],
                      ["wallet", "init", "none", "--seed-file", ""]):
            with self.subTest(words=words):
                self.assertIn("is empty", pledger(*words, exits=105).stderr)

    def test_a_count_is_a_decimal(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        start: list[str | Path] = ["cluster", "lay-out", folder / "cluster", "--old-disks"]
        self.assertIn("old disks, and not 10", pledger(*start, "010", exits=1).stderr)
        self.assertIn("not a whole number", pledger(*start, "0x10", exits=105).stderr)


class CheckTest(unittest.TestCase):
    def test_a_certificate_that_nobody_would_accept_is_refused(self) -> None:
        folder = self.enterContext(closing(LocalCluster(1))).folder
        shutil.copy(folder / "validators/01/keys/certificate.pem", folder / "validators/00/keys")
        shutil.copy(folder / "wallets/bank-01/member.pem", folder / "relays/00/relay.pem")
        self.assertIn("is not from validator-00", pledger(
            "validator", "check", "--config", folder / "validators/00/validator.toml",
            exits=1).stderr)
        self.assertIn("not a server's", pledger(
            "relay", "run", "--check", "--config", folder / "relays/00/relay.toml", exits=1).stderr)


class OldWalletTest(unittest.TestCase):
    def test_it_is_given_no_acceptance_and_no_file(self) -> None:
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        pledger("certificate", "authority", folder / "key.pem", "--name=old", "--public",
                folder / "authority.pem")
        pledger("certificate", "issue", folder / "server.pem", "--name=old", "--host=127.0.0.1",
                "--authority", folder / "key.pem")
        session: dict[str, str] = {}
        posted: list[str] = []

        class OldWallet(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                body = json.dumps(session).encode()
                self.send_response_only(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_POST(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                posted.append(self.path.partition("?")[0])
                self.send_response_only(404)
                self.send_header("Content-Length", "0")
                self.end_headers()
        server = self.enterContext(HTTPServer(("127.0.0.1", 0), OldWallet))
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(folder / "server.pem")
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        login, rows = folder / "login.toml", folder / "rows.csv"
        login.write_text(f"wallet = '127.0.0.1:{server.server_port}'\n"
                         "authority = 'authority.pem'\ntoken = 'any'\n")
        rows.write_text("reference,operation,amount\nA,draw,1\n")
        sessions: list[dict[str, str]] = [{}, {"release": "0.6.0"}]  # 0.2 does not name itself.
        for session in sessions:
            for said in (pledger("wallet", "accept", "P9-0", "--login", login, exits=1),
                         pledger("wallet", "draw", "A", "1", "--login", login, exits=1),
                         pledger("wallet", "balances", "--login", login, exits=1),
                         pledger("import", rows, "--login", login, exits=1)):
                self.assertIn("earlier release", said.stderr)
        self.assertEqual(posted, [])
        session = {"release": "0.7.0"}
        pledger("wallet", "accept", "P9-0", "--login", login, exits=1)
        self.assertEqual(posted, ["/v1/payments/accept"])


class WalletTest(unittest.TestCase):
    cluster: LocalCluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(running_cluster(exporters=4))

    def use(self, party: str) -> None:
        self.login = self.cluster.login_file(party)
        self.folder = self.login.parent
        self.only = f"--only=wallets/{party}"

    def wallet(self, *arguments: str, exits: int = 0) -> str:
        return pledger("wallet", *arguments, "--login", self.login, exits=exits).stdout

    def drawn(self) -> str:
        return str(json.loads(self.wallet("balances", "--json"))["drawn"])

    def test_a_clerks_day(self) -> None:
        self.use("exporter-0001")
        self.assertRegex(self.wallet("draw", "a-1", "70"), r"draw A-1 70.00: committed, receipt \d")
        self.assertIn("more than what is drawn", self.wallet("repay", "r", "80", exits=2))
        self.wallet("repay", "r", "20", "--try-again")
        self.wallet("pay", "p", "5", "--to=bank-01")
        self.wallet("grant", "g", "5", "--to=bank-01", exits=1)

        file = self.folder / "rows.csv"
        file.write_text("reference,operation,amount\nb,draw,3\nc,draw,4\n")
        self.assertIn("2 of 2 committed", pledger("import", file, "--login", self.login).stdout)
        self.assertIn("imported before", pledger("import", file, "--login", self.login).stdout)

        self.wallet("policy", "--approval-above=100")
        self.wallet("draw", "big", "500", exits=3)
        self.assertIn("draw BIG 500.00", self.wallet("approvals"))
        self.wallet("approve", "draw", "big", "500", exits=1)
        self.wallet("clerks", "add", "second", "--roles=approve")
        token = self.wallet("clerks", "token", "second").strip()
        second = self.folder / "second.toml"
        second.write_text(
            self.login.read_text().replace(self.cluster.login("exporter-0001")["token"], token))
        pledger("wallet", "approve", "draw", "big", "500", "--login", second)
        self.wallet("show", "draw", "big", "--wait=60")

        self.wallet("policy", "--approval-above=200", exits=1)
        asked = shlex.split(pledger("wallet", "consent", "--login", second).stdout)
        pledger("wallet", "consent", *asked, "--decline", "--login", second)
        pledger("wallet", "consent", *asked, "--login", second, exits=1)
        for _ in ("is told so", "asks again"):
            self.wallet("policy", "--approval-above=200", exits=1)
        pledger("wallet", "consent", *asked, "--login", second)
        self.assertIn("200.00", self.wallet("policy", "--approval-above=200"))
        self.cluster.run("stop", self.only)
        pledger("wallet", "end-approvals", "--config", self.folder / "wallet.toml")
        self.cluster.run("start", self.only)
        self.assertIn("No request needs approval", self.wallet("policy"))
        self.wallet("show", "draw", "big", "--wait=60")

        self.assertEqual(self.drawn(), "557.00")
        self.assertRegex(self.wallet("members", "--search=EXPORTER", "--limit=1"),
                         r"^exporter  exporter-0001\nFor more, add --after \d+\n$")
        self.assertEqual(self.wallet("history", "--status=refused").count("\n"), 1)
        self.assertIn('"557.00"', self.wallet("statement").splitlines()[-1])

    def test_a_draw_outlasts_a_proxy_that_hangs_up_at_first(self) -> None:
        self.use("exporter-0004")
        wallet = self.cluster.login("exporter-0004")["wallet"]
        proxy = self.enterContext(closing(Taps())).open("wallet", wallet, hang_ups=2)
        direct, self.login = self.login, self.folder / "proxied.toml"
        self.login.write_text(direct.read_text().replace(wallet, proxy))
        self.wallet("draw", "INV-1", "5.00")
        self.assertEqual(self.drawn(), "5.00")

    def test_a_backup_keeps_the_clerks_and_learns_what_came_after_it(self) -> None:
        self.use("exporter-0002")
        self.wallet("clerks", "add", "kept", "--roles=view")
        backup = self.wallet("backup").strip()
        self.wallet("draw", "later", "9")
        self.cluster.run("stop", self.only)
        (self.folder / "data").rename(self.folder / "lost")
        shutil.copytree(backup.replace("/data/", "/lost/"), self.folder / "data")
        pledger("wallet", "reset-admin", "--config", self.folder / "wallet.toml")
        self.cluster.run("start", self.only)
        self.assertIn("kept", self.wallet("clerks", "list"))
        self.assertIn("entered before", self.wallet("draw", "later", "9"))
        self.assertEqual(self.drawn(), "9.00")

    def test_the_seed_alone_restores_a_wallet(self) -> None:
        self.use("exporter-0003")
        self.wallet("draw", "first", "11")
        address = self.cluster.login("exporter-0003")["wallet"]
        relay = self.cluster.status()["relays"][0]["url"].removeprefix("https://")
        self.cluster.run("stop", self.only)
        old = self.folder.rename(self.cluster.folder / "old")
        (old / "seed").write_text(pledger("wallet", "seed", "--config", old / "wallet.toml").stdout)
        pledger("wallet", "restore", self.folder, "--seed-file", old / "seed", "--listen", address,
                "--passphrase-file", old / "new-passphrase", "--charter", old / "charter",
                "--host=wallet.example", "--relay", relay,
                "--relay-authority", old / "office-certificate.pem",
                "--relay-certificate", old / "member.pem")
        config = self.folder / "wallet.toml"
        for repair in (["renew"], ["reset-admin"], ["run", "--check"]):
            pledger("wallet", *repair, "--config", config)
        self.cluster.run("start", self.only)
        self.assertIn("entered before", self.wallet("draw", "first", "11"))
        self.assertEqual(self.drawn(), "11.00")

        (old / "new-passphrase").write_text("not the passphrase")
        self.assertIn("does not decrypt",
                      pledger("wallet", "check", "--config", config, exits=1).stderr)


if __name__ == "__main__":
    unittest.main()
