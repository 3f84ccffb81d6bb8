"""A wallet among a company's own proxies, monitors and certificates."""

import os
import re
import shutil
import socket
import subprocess
import time
import tomllib
import unittest
from collections import Counter
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path

from described import Client
from gate import Gate, Passage
from local_cluster import SOURCE, eventually, is_ready, pledger, reserve_address
from promises.program import PLEDGER, configure
from wallet_case import WalletCase


class Tunnel(Passage):
    """An outbound proxy with a password, which leads every name to the gate's target."""
    request: socket.socket

    def handle(self) -> None:
        with self.request.makefile("rb", buffering=0) as head:
            lines = list(iter(lambda: head.readline().strip(), b""))
        is_allowed = (lines[0] == b"CONNECT wallet.invalid:443 HTTP/1.1"
                      and b"Proxy-Authorization: Basic YW5hOnNlY3JldA==" in lines)
        self.request.sendall(b"HTTP/1.1 200 OK\r\n\r\n" if is_allowed
                             else b"HTTP/1.1 407 Denied\r\nContent-Length: 2\r\n\r\nno")
        if is_allowed:
            super().handle()


class CompanyNetworkTest(WalletCase):
    exporters = 5

    def behind_nginx(self, has_defaults: bool) -> Client:
        """By the manual's recipe, or with only the settings that nginx cannot do without."""
        cleanup = self.enterContext(ExitStack())
        client = Client(self.login)
        client.address = reserve_address(cleanup)
        (recipe,) = re.findall(r"(?s)```nginx\n(.*?)```",
                               (SOURCE / "docs/integrators/api.md").read_text())
        if has_defaults:
            recipe = re.sub(r"(client_|proxy_(?!pass|ssl_protocols)).*;", "", recipe)
        for example, ours in (("listen 443", f"listen {client.address}"),
                              ("proxy.pem", "server.pem"), ("wallet.example:8443", "localhost")):
            recipe = recipe.replace(example, ours)
        folders = "".join(f"{kind}_temp_path nginx;"
                          for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
        (self.folder / "nginx.conf").write_text(
            "daemon off; master_process off; pid nginx.pid; events {} http { access_log off; "
            f"{folders} upstream localhost {{ server {self.admin.address}; }} {recipe} }}")
        nginx = cleanup.enter_context(subprocess.Popen(
            ["/usr/sbin/nginx", "-e", "stderr", "-p", self.folder, "-c", "nginx.conf"]))
        cleanup.callback(nginx.kill)
        eventually(lambda: is_ready(client.address, self.folder), "nginx")
        return client

    def check_events_pass(self, client: Client) -> None:
        with closing(HTTPSConnection(client.address, context=client.tls, timeout=60)) as stream:
            stream.request("GET", "/v1/events", headers=client.headers)
            client("enterRequest", {"operation": "draw", "ref": "INV-1", "amount": "9"}, wait=60)
            self.assertTrue(any(b"INV-1" in line for line in stream.getresponse()))

    def test_events_pass_through_nginx_with_its_defaults(self) -> None:
        self.check_events_pass(self.behind_nginx(has_defaults=True))

    def test_the_manuals_recipe_passes_events_and_large_files(self) -> None:
        client = self.behind_nginx(has_defaults=False)
        self.check_events_pass(client)
        rows = "".join(f"{'X' * 50}-{row},draw,{row}\n" for row in range(1, 20_001))
        preview = client("previewImport", f"reference,operation,amount\n{rows}".encode())
        self.assertEqual(preview["new"], 20_000)

    def test_head_answers_as_get_does(self) -> None:
        with closing(self.admin.connect()) as connection:
            for path, status in (("/livez", 200), ("/readyz", 200), ("/v1/balances", 401)):
                connection.request("HEAD", path)
                response = connection.getresponse()
                self.assertEqual((response.status, response.read()), (status, b""))

    def certify(self, name: str, issuer: Path | None, *extensions: str) -> Path:
        made = self.folder / f"{name}.crt"
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256",
             "-nodes", "-subj", f"/CN={name}", "-keyout", made.with_suffix(".key"), "-out", made,
             *(["-CA", str(issuer), "-CAkey", str(issuer.with_suffix(".key"))] if issuer else []),
             *(word for one in extensions for word in ("-addext", one))],
            check=True, capture_output=True)
        return made

    def test_commands_trust_an_issuing_authority_and_not_its_sibling(self) -> None:
        root = self.certify("root", None)
        issuing, sibling = (self.certify(name, root) for name in ("issuing", "sibling"))
        server = self.certify("wallet", issuing, "basicConstraints=CA:FALSE",
                              "subjectAltName=IP:127.0.0.1")
        self.stop()
        (self.folder / "server.pem").write_text(
            "".join(one.read_text() for one in (server, issuing, server.with_suffix(".key"))))
        shutil.copy(root, self.folder / "authority.pem")
        self.start()
        for trusted, exits in ((root, 0), (issuing, 0), (sibling, 1)):
            shutil.copy(trusted, self.folder / "authority.pem")
            pledger("wallet", "balances", "--login", self.login, exits=exits)

    def test_commands_go_through_the_proxy_that_the_environment_names(self) -> None:
        root = self.certify("root", None)
        server = self.certify("wallet", root, "basicConstraints=CA:FALSE",
                              "subjectAltName=IP:127.0.0.1,DNS:wallet.invalid")
        self.stop()
        (self.folder / "server.pem").write_text(
            server.read_text() + server.with_suffix(".key").read_text())
        shutil.copy(root, self.folder / "authority.pem")
        self.start()
        proxy = self.enterContext(closing(Gate(self.admin.address)))
        proxy.RequestHandlerClass = Tunnel
        login = Path(shutil.copy(self.login, self.folder / "abroad.toml"))
        configure(login, wallet="wallet.invalid:443")

        def balances_as(user: str) -> str:
            settings = {"https_proxy": f"http://{user}@{proxy.address}", "no_proxy": "a.invalid"}
            return subprocess.run([PLEDGER, "wallet", "balances", "--login", login], text=True,
                                  stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                                  env={**os.environ, **settings}, check=False).stdout
        self.assertIn("drawn", balances_as("ana:secret").lower())
        self.assertIn("in HTTPS_PROXY: it answered with status 407", balances_as("ana:wrong"))

    def test_a_wallet_connects_though_each_step_of_that_takes_seconds(self) -> None:
        gate = self.enterContext(closing(Gate(tomllib.loads(self.config.read_text())["relays"][0])))
        replies: Counter[int] = Counter()

        def delay_the_first_two(port: int, _data: bytes) -> None:
            replies[port] += 1
            time.sleep(2.7 if replies[port] <= 2 else 0)
        gate.on_answer = delay_the_first_two
        self.stop()
        configure(self.config, relays=[gate.address])
        self.start()
        draw = {"operation": "draw", "ref": "FAR", "amount": "9"}
        self.assertEqual(self.admin("enterRequest", draw, wait=60)["status"], "committed")


if __name__ == "__main__":
    unittest.main()
