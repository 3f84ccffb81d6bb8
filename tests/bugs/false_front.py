"""A proxy that an operator puts before its own validator or relay, to alter the replies."""

import socket
import ssl
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPException, HTTPSConnection
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

from stage import FIRMS_WALLET, Stage, need

FRAMING = ("content-length", "connection", "transfer-encoding")
# Relays and wallets speak only HTTP/2, which HAProxy turns into HTTP/1.
HAPROXY = """global
  nbthread 1
  maxconn 200
listen front
  mode http
  timeout connect 5s
  timeout client 5m
  timeout server 5m
  bind {address} ssl crt {certificate} alpn h2,http/1.1
  server altering 127.0.0.1:{port}
"""


@dataclass
class Reply:
    status: int
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""


Forward = Callable[[], Reply]


def false_front(stage: Stage, part: str, alter: Callable[[str, bytes, Forward], Reply]) -> str:
    """Gives its address. `alter` gets a request's path and body, and a way to the true reply."""
    is_relay = part.startswith("relays/")
    target = stage.settings(part)["listen" if is_relay else "client_listen"]
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    if is_relay:
        tls.load_cert_chain(stage.folder / FIRMS_WALLET / "member.pem")

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def handle(self) -> None:
            self.upstream = HTTPSConnection(target, context=tls)
            with closing(self.upstream), suppress(OSError, HTTPException):
                super().handle()

        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("content-length", 0)))
            while self.headers.get("transfer-encoding"):
                size = int(self.rfile.readline(), 16)
                body += self.rfile.read(size + 2)[:size]
                if size == 0:
                    break

            def forward() -> Reply:
                self.upstream.request(self.command, self.path, body or None, {
                    name: text for name, text in self.headers.items() if name not in FRAMING})
                true = self.upstream.getresponse()
                return Reply(true.status, dict(true.getheaders()), true.read())
            reply = alter(self.path, body, forward)
            self.send_response_only(reply.status)
            for name, text in reply.headers.items():
                if name.lower() not in FRAMING:
                    self.send_header(name, text)
            self.send_header("content-length", str(len(reply.body)))
            self.end_headers()
            self.wfile.write(reply.body)

        do_POST = do_GET

    class Server(ThreadingTCPServer):
        daemon_threads = True
        request_queue_size = 200

    server = stage.cleanup.enter_context(Server(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    stage.cleanup.callback(server.shutdown)
    address = stage.new_address()
    certificate = stage.folder / part / ("relay.pem" if is_relay else "keys/certificate.pem")
    stage.spawn("haproxy", "-db", "-f", stage.write(HAPROXY.format(
        address=address, certificate=certificate, port=server.server_address[1])))
    host, port = address.split(":")

    def is_listening() -> bool:
        with socket.create_connection((host, int(port))):
            return True
    need(is_listening, "the proxy")
    return address
