"""Two name servers on the router, which can fall silent. A machine's name spells its address."""

import socket
import struct
import threading
from pathlib import Path

from promises.processes import Place
from promises.program import run

SERVERS = ["172.29.0.53", "172.29.0.54"]
ZONE = "test"
QUESTION_AT = 12
ADDRESS_QUESTION = b"\0\1\0\1"


def name_of(place: Place) -> str:
    return f"{place.host.replace('.', '-')}.{ZONE}"


def replace_setting(name: str, text: str) -> None:
    """Only within the sandbox. The file may be a link into /run, which is empty there."""
    own, usual = Path("/run", name), Path("/etc", name).resolve()
    own.write_text(text)
    if usual.is_relative_to("/run"):
        usual.parent.mkdir(parents=True, exist_ok=True)
        usual.touch()
    run("mount", "--bind", own, usual)


class NameServers:
    def __init__(self) -> None:
        self.silences: set[tuple[str, str]] = set()  # A server, and a name or the whole zone.
        for server in SERVERS:
            listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            listener.bind((server, 53))
            threading.Thread(target=self.serve, args=[server, listener], daemon=True).start()
        replace_setting("resolv.conf",
                        "search .\n" + "".join(f"nameserver {one}\n" for one in SERVERS))
        replace_setting("nsswitch.conf", "hosts: files dns\n")

    def serve(self, server: str, listener: socket.socket) -> None:
        while True:
            query, asker = listener.recvfrom(512)
            label = query[QUESTION_AT + 1:][:query[QUESTION_AT]].decode()
            if (server, ZONE) in self.silences or (server, f"{label}.{ZONE}") in self.silences:
                continue
            question = query[QUESTION_AT:query.index(0, QUESTION_AT) + 5]
            answer = b""
            if question.endswith(ADDRESS_QUESTION) and label.startswith("172-"):
                answer = (struct.pack(">HHHIH", 0xC000 + QUESTION_AT, 1, 1, 0, 4)
                          + socket.inet_aton(label.replace("-", ".")))
            header = query[:2] + struct.pack(">HHHHH", 0x8180, 1, bool(answer), 0, 0)
            listener.sendto(header + question + answer, asker)
