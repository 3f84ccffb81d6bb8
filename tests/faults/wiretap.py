"""Looks for planted values in every packet that the router carries to or from some machines."""

import socket
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from promises.crew import Crew
from promises.record import Mishap, Search, Tape
from promises.recorder import PLANTED

EVERY_PROTOCOL = 3


class Wiretap:
    def __init__(self, devices: Sequence[str], tape: Tape) -> None:
        self.tape, self.crew = tape, Crew(tape)
        self.heard = dict.fromkeys(devices, 0)
        self.found: set[bytes] = set()
        for device in devices:
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)  # It hears nothing until bound.
            tap.bind((device, EVERY_PROTOCOL))
            tap.settimeout(0.1)
            self.crew.repeat(partial(self.listen, tap), 0)

    def listen(self, tap: socket.socket) -> None:
        with suppress(TimeoutError):
            for _ in range(100):
                packet, source = tap.recvfrom(1 << 16)
                self.heard[source[0]] += len(packet)
                self.found.update(value for value in PLANTED if value in packet)

    def finish(self) -> None:
        self.crew.finish()
        if not all(self.heard.values()):
            self.tape.add(Mishap(f"a wiretap heard nothing: {self.heard}"))
        if self.heard:
            self.tape.add(Search("the groups' traffic", [repr(value) for value in self.found]))
