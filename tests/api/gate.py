"""A proxy on the loopback interface that can hold traffic back, or lose an answer."""

import socket
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer


class Gate(ThreadingTCPServer):
    """While `cuts()` is true, an answer on its way back breaks its connection instead."""

    daemon_threads = True
    bytes_at_once = 1 << 16

    def __init__(self, target: str) -> None:
        super().__init__(("127.0.0.1", 0), Passage)
        host, port = target.split(":")
        self.target = (host, int(port))
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.cuts: Callable[[], bool] = lambda: False
        # Each is given the caller's port, and bytes that are about to pass.
        self.on_question: Callable[[int, bytes], None] = lambda port, data: None
        self.on_answer: Callable[[int, bytes], None] = lambda port, data: None
        self.is_open = threading.Event()
        self.is_open.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    @contextmanager
    def shut(self) -> Iterator[None]:
        self.is_open.clear()
        try:
            yield
        finally:
            self.is_open.set()

    def close(self) -> None:
        self.shutdown()
        self.server_close()


class Passage(BaseRequestHandler):
    server: Gate

    def handle(self) -> None:
        with suppress(OSError), socket.create_connection(self.server.target) as far:
            asking = threading.Thread(target=self.pass_on, args=(self.request, far, lambda: False),
                                      daemon=True)
            asking.start()
            self.pass_on(far, self.request, lambda: self.server.cuts())
            asking.join()

    def pass_on(self, source: socket.socket, sink: socket.socket, cuts: Callable[[], bool]) -> None:
        gate = self.server
        with suppress(OSError):
            while (data := source.recv(gate.bytes_at_once)) and gate.is_open.wait() and not cuts():
                watch = gate.on_question if source is self.request else gate.on_answer
                watch(self.client_address[1], data)
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
