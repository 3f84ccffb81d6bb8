"""A pool of connections to one HTTPS server."""

import http.client
import ssl
from collections import deque
from collections.abc import Iterator
from contextlib import closing, suppress

LOST = 0  # In place of a status: the server may or may not have acted.


class Server:
    def __init__(self, address: str, authority_pem: str) -> None:
        self.address = address
        self.tls = ssl.create_default_context(cadata=authority_pem)
        self.tls.check_hostname = False  # Each authority vouches for one server alone.
        self.idle: deque[http.client.HTTPSConnection] = deque()

    def ask(self, method: str, path: str, body: bytes | None = None, timeout_s: float = 3,
            headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        """Sends it once at most, so that the record holds every copy that was sent."""
        try:
            connection = self.idle.pop()
            connection.sock.settimeout(timeout_s)
        except IndexError:
            connection = http.client.HTTPSConnection(self.address, timeout=timeout_s,
                                                     context=self.tls)
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            answer = response.status, response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            self.idle.clear()
            return LOST, b""
        if connection.sock is not None:
            self.idle.append(connection)
        return answer

    def lines(self, path: str, headers: dict[str, str], quiet_s: float) -> Iterator[bytes]:
        """The whole lines of a stream, until it breaks or falls quiet."""
        connection = http.client.HTTPSConnection(self.address, timeout=quiet_s, context=self.tls)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers=headers)
            yield from (line for line in connection.getresponse() if line.endswith(b"\n"))
