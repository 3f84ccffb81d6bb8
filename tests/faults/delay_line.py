"""Delays what the router sends on one device, since not every kernel has netem.

The router addresses those frames to nobody. This program overhears them, and sends them again later
to the machine. It is a process of its own, so that the harness's threads cannot hold it up.
"""

import select
import socket
import sys
import time
from collections import deque

MACHINE = "02:00:00:00:00:01"
NOBODY = "02:00:00:00:00:02"
EVERY_PROTOCOL = 3
SOL_PACKET, PACKET_VNET_HDR, PACKET_QDISC_BYPASS = 263, 15, 20
ADDRESSEE = slice(10, 16)  # After the header that PACKET_VNET_HDR adds.


def carry(device: str, delay_s: float) -> None:
    machine, nobody = (bytes.fromhex(one.replace(":", "")) for one in [MACHINE, NOBODY])
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    tap.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)  # Frames are oversized, and have no checksum.
    tap.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, 1)  # They have been throttled already.
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    tap.bind((device, EVERY_PROTOCOL))
    print("listening", flush=True)
    waiting: deque[tuple[float, bytearray]] = deque()
    is_open = True  # Until its input ends.
    while is_open or waiting:
        left_s = max(waiting[0][0] - time.monotonic(), 0) if waiting else None
        sources = select.select([tap.fileno(), 0] if is_open else [], [], [], left_s)[0]
        if tap.fileno() in sources:
            frame = bytearray(tap.recv(1 << 17))
            if frame[ADDRESSEE] == nobody:
                frame[ADDRESSEE] = machine
                waiting.append((time.monotonic() + delay_s, frame))
        is_open = is_open and 0 not in sources
        while waiting and waiting[0][0] <= time.monotonic():
            tap.send(waiting.popleft()[1])


if __name__ == "__main__":
    carry(sys.argv[1], float(sys.argv[2]))
