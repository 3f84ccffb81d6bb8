"""Certificates are signed on request, renew themselves, and need no restart."""

import socket
import ssl
import subprocess
import tomllib
import unittest
from contextlib import closing
from http.client import HTTPSConnection
from pathlib import Path

from described import Client
from local_cluster import LocalCluster, eventually, pledger, reserve_address
from local_host import LocalHost, order
from promises.processes import wrong_clock
from promises.program import PLEDGER, run

A_YEAR_AGO = wrong_clock(-365 * 86400)


def is_fresh(file: Path) -> bool:
    return subprocess.run([PLEDGER, "certificate", "expiry", file, "--days=390"],
                          capture_output=True).returncode == 0


def shown_at(config: Path, setting: str = "listen") -> str:
    host, _, port = tomllib.loads(config.read_text())[setting].partition(":")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    with tls.wrap_socket(socket.create_connection((host, port))) as connection:
        return ssl.DER_cert_to_PEM_cert(connection.getpeercert(True) or b"")


class CertificatesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(closing(LocalCluster(2, options=["--relays=1"])))
        self.folder = self.cluster.folder
        self.office = reserve_address(self.cluster.ports)

    def certify_a_year_ago(self, file: Path, name: str, *more: str,
                           authority: str = "office.pem") -> None:
        request, certificate = file.with_suffix(".csr"), file.with_suffix(".crt")
        file.unlink(missing_ok=True)
        asked = pledger("certificate", "request", file, "--out", request).stdout
        signed = run(*A_YEAR_AGO, PLEDGER, "certificate", "issue", certificate, "--name", name,
                     "--request", request, "--authority", self.folder / authority,
                     "--renew-at", self.office, *more)
        self.assertEqual(asked.split()[-1], signed.split()[-1])
        self.assertNotIn("PRIVATE", request.read_text() + certificate.read_text())
        pledger("certificate", "accept", file, self.folder / authority, exits=1)
        pledger("certificate", "accept", file, certificate)

    def ask_office(self, certificate: Path) -> int:
        tls = ssl.create_default_context(cafile=self.folder / "relays/00/office-certificate.pem")
        with closing(HTTPSConnection(self.office, context=tls)) as connection:
            try:
                connection.request("POST", "/v1/renewal", certificate.read_bytes())
                return connection.getresponse().status
            except OSError:
                return 0

    def test_every_part_renews_or_reloads_while_it_runs(self) -> None:
        host = self.enterContext(closing(LocalHost(self.cluster)))
        relay, validator = self.folder / "relays/00", self.folder / "validators/00"
        wallet, thief = (self.folder / f"wallets/exporter-000{number}" for number in (1, 2))
        self.certify_a_year_ago(relay / "relay.pem", "relay", "--host=127.0.0.1",
                                "--operator=carrier")
        for folder in (wallet, thief, host.home):
            self.certify_a_year_ago(folder / "member.pem", folder.name)
        run(*A_YEAR_AGO, PLEDGER, "wallet", "renew", "--config", wallet / "wallet.toml")
        run(*A_YEAR_AGO, PLEDGER, "host", "renew", "--config", host.folder / "host.toml")
        (self.folder / "barred.txt").write_text(f"{thief.name} \r\n")
        office = self.enterContext(subprocess.Popen(
            [PLEDGER, "certificate", "serve", self.folder / "office.pem", "--listen", self.office,
             "--host=127.0.0.1", "--barred", self.folder / "barred.txt"]))
        self.addCleanup(office.terminate)
        eventually(lambda: self.ask_office(wallet / "member.crt") == 200, "the office")
        pledger("certificate", "authority", self.folder / "false.pem", "--name=office",
                "--public", self.folder / "false.crt")
        self.certify_a_year_ago(self.folder / "forged.pem", "bank-01", authority="false.pem")
        self.assertEqual(self.ask_office(self.folder / "forged.crt"), 403)
        self.cluster.run("start")
        host.start()

        for file in (relay / "relay.pem", wallet / "member.pem", wallet / "server.pem",
                     host.home / "member.pem", host.folder / "server.pem"):
            eventually(lambda: is_fresh(file), f"{file} to be renewed")
        eventually(lambda: "the office answered 403" in (thief / "log").read_text(), "the refusal")
        self.assertFalse(is_fresh(thief / "member.pem"))
        own = validator / "keys/certificate.pem"
        pledger("certificate", "renew", own, "--authority", own.with_name("authority.pem"))
        eventually(lambda: shown_at(relay / "relay.toml") in (relay / "relay.pem").read_text()
                   and shown_at(wallet / "wallet.toml") in (wallet / "server.pem").read_text()
                   and shown_at(validator / "validator.toml", "client_listen") in own.read_text(),
                   "the new certificates to be shown")

        (wallet / "server.pem").write_text("half a file")
        eventually(lambda: "is not used" in (wallet / "log").read_text(), "the warning")
        for verb in ("stop", "start"):
            self.cluster.run(verb, "--only=relays/00")
        answer = Client(wallet / "admin.toml")("enterRequest", order("INV-1"), wait=60)
        self.assertEqual(answer["status"], "committed")


if __name__ == "__main__":
    unittest.main()
