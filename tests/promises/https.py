"""A pool of connections to one HTTPS server."""

import http.client
import ssl
import threading
from collections import deque
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress

LOST = 0  # In place of a status: the server may or may not have acted.


class Server:
    def __init__(self, address: str, authority_pem: str, name: str = "") -> None:
        self.address = address
        self.headers = {"Host": name} if name else {}  # Which of a host's members is meant.
        self.tls = ssl.create_default_context(cadata=authority_pem)
        self.tls.check_hostname = False  # Each authority vouches for one server alone.
        self.idle: deque[http.client.HTTPSConnection] = deque()
        self.may_call = threading.Event()
        self.may_call.set()

    @contextmanager
    def left_alone(self) -> Iterator[None]:
        """Calls wait meanwhile, unsent."""
        self.may_call.clear()
        yield
        self.may_call.set()

    def ask(self, method: str, path: str, body: bytes | None = None, timeout_s: float = 3,
            headers: dict[str, str] | None = None) -> tuple[int, bytes]:
        return self.call(method, path, body, timeout_s, headers or {})[:2]

    def call(self, method: str, path: str, body: bytes | None, timeout_s: float,
             headers: dict[str, str]) -> tuple[int, bytes, str]:
        """With the first cookie that it sets. It is sent once at most, so that the record holds
        every copy that was sent."""
        self.may_call.wait()
        try:
            connection = self.idle.pop()
            connection.sock.settimeout(timeout_s)
        except IndexError:
            connection = http.client.HTTPSConnection(self.address, timeout=timeout_s,
                                                     context=self.tls)
        try:
            connection.request(method, path, body, self.headers | headers)
            response = connection.getresponse()
            cookie = response.getheader("Set-Cookie", "").partition(";")[0]
            answer = response.status, response.read(), cookie
        except (OSError, http.client.HTTPException):
            connection.close()
            self.idle.clear()
            return LOST, b"", ""
        if connection.sock is not None:
            self.idle.append(connection)
        return answer

    def lines(self, path: str, headers: dict[str, str], quiet_s: float) -> Iterator[bytes]:
        """The whole lines of a stream, until it breaks or falls quiet."""
        self.may_call.wait()
        connection = http.client.HTTPSConnection(self.address, timeout=quiet_s, context=self.tls)
        with closing(connection), suppress(OSError, http.client.HTTPException):
            connection.request("GET", path, headers=self.headers | headers)
            yield from (line for line in connection.getresponse() if line.endswith(b"\n"))
