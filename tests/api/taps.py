"""Proxies on the loopback interface that record what passes, and that can open TLS."""

import asyncio
import ssl
import threading
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"


@dataclass
class Conversation:
    asked: bytearray = field(default_factory=bytearray)
    answered: bytearray = field(default_factory=bytearray)

    def http2_exchanges(self) -> list[tuple[bytes, bytes]]:
        """The body of each request that has one, with that of its response."""
        if not self.asked.startswith(HTTP2_PREFACE):
            return []
        answers = http2_bodies(bytes(self.answered))
        asked = http2_bodies(bytes(self.asked[len(HTTP2_PREFACE):]))
        return [(body, answers.get(stream, b"")) for stream, body in asked.items() if body]


def http2_bodies(frames: bytes) -> dict[int, bytes]:
    """By stream, and only those that came whole."""
    parts: dict[int, bytes] = defaultdict(bytes)
    bodies = {}
    at = 0
    while (end := at + 9 + int.from_bytes(frames[at:at + 3], "big")) <= len(frames):
        is_data, is_last = frames[at + 3] == 0, frames[at + 4] & 1
        stream = int.from_bytes(frames[at + 5:at + 9], "big")
        if is_data:
            parts[stream] += frames[at + 9:end]
        if is_data and is_last:
            bodies[stream] = parts[stream]
        at = end
    return bodies


def client_tls(identity: Path | None, protocol: str | None) -> ssl.SSLContext:
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
    if identity:
        tls.load_cert_chain(identity)
    if protocol:
        tls.set_alpn_protocols([protocol])
    return tls


async def pass_on(reader: asyncio.StreamReader, writer: asyncio.StreamWriter,
                  record: bytearray) -> None:
    with suppress(OSError):
        while data := await reader.read(1 << 16):
            record += data
            writer.write(data)
            await writer.drain()
    writer.close()


class Taps:
    def __init__(self) -> None:
        self.heard: dict[str, list[Conversation]] = defaultdict(list)
        self.loop = asyncio.new_event_loop()
        self.servers: list[asyncio.Server] = []
        self.thread = threading.Thread(target=self.loop.run_forever, daemon=True)
        self.thread.start()

    def open(self, name: str, target: str, server: Path | None = None,
             client: Path | None = None, hang_ups: int = 0) -> str:
        """Returns an address that leads to `target`. Given the server's certificate and key, and
        the client's if it has them, it records what is inside TLS. It hangs up on the first
        `hang_ups` callers, as a proxy with no server to pass them to does."""
        host, port = target.split(":")

        async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            nonlocal hang_ups
            if hang_ups > 0:
                hang_ups -= 1
                return writer.close()
            session = writer.get_extra_info("ssl_object")
            tls = client_tls(client, session.selected_alpn_protocol()) if session else None
            try:
                far_reader, far_writer = await asyncio.open_connection(host, int(port), ssl=tls)
            except OSError:
                return writer.close()
            self.heard[name].append(heard := Conversation())
            await asyncio.gather(pass_on(reader, far_writer, heard.asked),
                                 pass_on(far_reader, writer, heard.answered))

        tls = None
        if server:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
            tls.load_cert_chain(server)
            tls.set_alpn_protocols(["h2"])
        listening = asyncio.start_server(serve, "127.0.0.1", 0, ssl=tls)
        self.servers.append(asyncio.run_coroutine_threadsafe(listening, self.loop).result())
        return f"127.0.0.1:{self.servers[-1].sockets[0].getsockname()[1]}"

    def bytes_of(self, name: str) -> list[bytes]:
        return [bytes(way) for one in self.heard[name] for way in (one.asked, one.answered)]

    def close(self) -> None:
        async def finish() -> None:
            for server in self.servers:
                server.close()
            others = asyncio.all_tasks() - {asyncio.current_task()}
            if others:
                await asyncio.wait(others, timeout=5)

        asyncio.run_coroutine_threadsafe(finish(), self.loop).result()
        self.loop.call_soon_threadsafe(self.loop.stop)
        self.thread.join()
        self.loop.close()
