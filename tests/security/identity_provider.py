"""Runs npm's oidc-provider on this machine, and plays a browser at it."""

import json
import shutil
import ssl
import subprocess
import tempfile
import unittest
from contextlib import ExitStack, suppress
from http.client import HTTPSConnection
from http.cookies import SimpleCookie
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl, urlencode, urljoin, urlsplit

from described import Client
from local_cluster import SOURCE, eventually, reserve_address

AUDIENCE = "https://wallet.example"
SECRET = "the wallet's: secret+"
ACCOUNTS = {"ann": {"preferred_username": "ann@bank.example", "groups": ["loan-desk"]},
            "ben": {"preferred_username": "ben@bank.example", "groups": ["treasury-heads"]},
            "cem": {"preferred_username": "cem@bank.example", "groups": ["canteen"]},
            "erp": {"groups": ["loan-desk"]}, "hub": {"groups": ["payments"]}}


class IdentityProvider:
    def __init__(self) -> None:
        installed = subprocess.run([SOURCE / "scripts/install-npm", "tests/security/provider"],
                                   text=True, check=True, stdout=subprocess.PIPE).stdout.strip()
        if not installed:
            raise unittest.SkipTest("oidc-provider could not be installed")
        self.cleanup = ExitStack()
        self.folder = Path(self.cleanup.enter_context(tempfile.TemporaryDirectory()))
        (self.folder / "node_modules").symlink_to(Path(installed) / "node_modules")
        shutil.copy(SOURCE / "tests/security/provider/provider.js", self.folder / "provider.mjs")
        self.port = reserve_address(self.cleanup).partition(":")[2]
        self.issuer = f"https://localhost:{self.port}"
        self.authority = self.folder / "provider.pem"
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-days", "2",
                        "-subj", "/CN=localhost", "-addext", "subjectAltName=DNS:localhost",
                        "-keyout", self.folder / "key", "-out", self.authority],
                       check=True, capture_output=True)
        (self.folder / "server.pem").write_text(
            self.authority.read_text() + (self.folder / "key").read_text())
        (self.folder / "accounts.json").write_text(json.dumps(ACCOUNTS))
        self.process: subprocess.Popen[bytes] | None = None

    def start(self, *wallets: str) -> None:
        self.stop()
        with (self.folder / "log").open("a") as log:
            self.process = subprocess.Popen(
                ["node", "provider.mjs", self.port, "server.pem", "accounts.json",
                 *(f"https://{wallet}/" for wallet in wallets)],
                cwd=self.folder, stdout=log, stderr=log)

        def answers() -> bool:
            assert self.process and self.process.poll() is None, (self.folder / "log").read_text()
            with suppress(OSError):
                return bool(self.fetch("/jwks")[1])
            return False
        eventually(answers, "the provider")

    def stop(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    def close(self) -> None:
        self.stop()
        self.cleanup.close()

    def fetch(self, url: str, form: dict[str, str] | None = None,
              **headers: str) -> tuple[Any, bytes]:
        connection = HTTPSConnection(f"localhost:{self.port}",
                                     context=ssl.create_default_context(cafile=self.authority))
        try:
            connection.request("POST" if form else "GET", url.removeprefix(self.issuer),
                               urlencode(form) if form else None,
                               {"Content-Type": "application/x-www-form-urlencoded", **headers})
            response = connection.getresponse()
            return response.headers, response.read()
        finally:
            connection.close()

    def settings(self, **more: object) -> dict[str, object]:
        return {"issuer": self.issuer, "authority": self.authority.read_text(),
                "client_id": "pledger", "client_secret": SECRET, "audience": AUDIENCE,
                "groups": {"loan-desk": ["enter"], "treasury-heads": ["approve"]}, **more}

    def access_token(self) -> str:
        form = {"grant_type": "client_credentials", "client_id": "erp",
                "client_secret": "erp-secret"}
        return str(json.loads(self.fetch("/token", form)[1])["access_token"])

    def visit(self, wallet: Client, account: str, code: str = "") -> dict[str, str]:
        """Begins at the wallet, signs in here, and gives what finishes it at the wallet."""
        begun = wallet("beginSignOn", {"redirect_uri": f"https://{wallet.address}/"})
        url, cookies = begun["url"], SimpleCookie[str]()
        while url.startswith(self.issuer):
            form = {"account": account, "code": code} if "/interaction/" in url else None
            jar = "; ".join(f"{name}={cookie.value}" for name, cookie in cookies.items())
            headers, body = self.fetch(url, form, Cookie=jar)
            for cookie in headers.get_all("Set-Cookie", []):
                cookies.load(cookie.partition(";")[0])
            assert "Location" in headers, body
            url = urljoin(url, headers["Location"])
        query = dict(parse_qsl(urlsplit(url).query))
        return {"ticket": begun["ticket"], "state": query["state"], "code": query["code"]}
