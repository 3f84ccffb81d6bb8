"""An identity provider that signs whatever it is asked to, and the people who sign on with it."""

import base64
import itertools
import json
import ssl
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

from promises.program import run
from promises.wallets import FOR_A_MARK_S, IN_FORCE, Wallet

CLIENT, AUDIENCE = "pledger", "https://wallet.test"
PEOPLE_TRIED = 2
Headers = dict[str, str]


def base64url(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    """Its codes are a name and the nonce to put in that person's ID token."""

    def __init__(self, folder: Path, host: str) -> None:
        self.key, certificate = folder / "provider.key", folder / "provider.pem"
        run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-days", "2", "-subj",
            "/CN=provider", "-addext", f"subjectAltName=IP:{host}", "-keyout", self.key,
            "-out", certificate)
        self.authority = certificate.read_text()
        modulus = run("openssl", "rsa", "-in", self.key, "-noout", "-modulus").split("=")[1]
        self.keys = [{"kty": "RSA", "e": "AQAB", "n": base64url(bytes.fromhex(modulus))}]
        answer = self.answer

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                form = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
                body = json.dumps(answer(dict(parse_qsl(form)))).encode()
                self.send_response_only(200)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)
            do_POST = do_GET

        class Server(ThreadingHTTPServer):
            def handle_error(self, *_: object) -> None:
                """A wallet that is killed hangs up."""

        server, tls = Server((host, 0), Handler), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, self.key)
        # Or a wallet that is paused in its handshake would hold up the others.
        server.socket = tls.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        self.issuer = f"https://{host}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def answer(self, form: dict[str, str]) -> object:
        """One document serves for its description and for its keys."""
        if "code" in form:
            name, nonce = form["code"].split()
            return {"id_token": self.token(name, aud=CLIENT, nonce=nonce), "access_token": "none"}
        places = ["authorization_endpoint", "token_endpoint", "jwks_uri"]
        return {"issuer": self.issuer, "keys": self.keys} | dict.fromkeys(places, self.issuer)

    def token(self, name: str, **claims: str) -> str:
        now = int(time.time())
        parts = [{"alg": "RS256"}, {"iss": self.issuer, "sub": name, "groups": ["staff"],
                                    "iat": now, "exp": now + 86400, **claims}]
        signed = ".".join(base64url(json.dumps(part).encode()) for part in parts)
        done = subprocess.run(["openssl", "dgst", "-sha256", "-sign", self.key],
                              input=signed.encode(), capture_output=True, check=True)
        return f"{signed}.{base64url(done.stdout)}"


class Visitors:
    """Each signs on at a group, also with an access token, and is removed a little later."""

    def __init__(self, wallet: Wallet, provider: Provider) -> None:
        self.wallet, self.provider = wallet, provider
        self.names = (f"visitor-{number}" for number in itertools.count())
        self.present: list[tuple[str, list[Headers]]] = []
        self.removed: list[Headers] = []

    def set_up(self) -> bool:
        return self.wallet.ask("PUT", "/v1/sign-on", {
            "issuer": self.provider.issuer, "authority": self.provider.authority,
            "client_id": CLIENT, "audience": AUDIENCE, "groups": {"staff": ["view"]},
            "keep_passwords": True}, timeout_s=FOR_A_MARK_S)[0] in IN_FORCE

    def sign_on(self) -> None:
        status, begun = self.wallet.send("POST", "/v1/session/provider/begin",
                                         {"redirect_uri": "https://wallet.test/"})
        if status != 200:
            return
        name, asked = next(self.names), dict(parse_qsl(urlsplit(begun["url"]).query))
        back = {"ticket": begun["ticket"], "state": asked["state"],
                "code": f"{name} {asked['nonce']}"}
        status, _, cookie = self.wallet.server.call(
            "POST", "/v1/session/provider/finish", json.dumps(back).encode(), 4,
            {"Content-Type": "application/json"})
        if status == 200:
            token = self.provider.token(name, aud=AUDIENCE)
            self.present.append((name, [{"Cookie": cookie}, {"Authorization": f"Bearer {token}"}]))

    def knock(self, what: str, credentials: list[Headers]) -> None:
        for server, headers in itertools.product(self.wallet.servers, credentials):
            self.wallet.knocked(what, server.ask("GET", "/v1/session", None, 0.5, headers)[0])

    def come_and_go(self) -> None:
        self.sign_on()
        self.knock("signed_on", [one for _, theirs in self.present for one in theirs])
        if len(self.present) > PEOPLE_TRIED:
            name, theirs = self.present.pop(0)
            if self.wallet.ask("DELETE", f"/v1/clerks/{name}")[0] in IN_FORCE:
                self.removed += theirs
        self.knock("signed_on_and_removed", self.removed[:2] + self.removed[2:][-2:])
