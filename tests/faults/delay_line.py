"""Delays what the router sends on one device, since not every kernel has netem.

The router addresses those frames to nobody. This program overhears them, and sends them again later
to the machine. It is a process of its own, so that the harness's threads cannot hold it up.

Each line of its input replaces the delays: in seconds, one for the router's own packets and then
one for those from each region. A region with none has the router's. It ends once its input has.
"""

import heapq
import os
import select
import socket
import sys
import time

MACHINE = "02:00:00:00:00:01"
NOBODY = "02:00:00:00:00:02"
EVERY_PROTOCOL = 3
SOL_PACKET, PACKET_VNET_HDR, PACKET_QDISC_BYPASS = 263, 15, 20
ADDRESSEE = slice(10, 16)  # After the header that PACKET_VNET_HDR adds.
SENDERS_SUBNET = 10 + 14 + 12 + 2  # The third byte of the IP source. The router's is 0.
SUBNETS_OF_REGION = 10


def subnet_of(region: int, machine: int) -> int:
    return 1 + SUBNETS_OF_REGION * region + machine // 200


def carry(device: str) -> None:
    machine, nobody = (bytes.fromhex(one.replace(":", "")) for one in [MACHINE, NOBODY])
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    tap.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)  # Frames are oversized, and have no checksum.
    tap.setsockopt(SOL_PACKET, PACKET_QDISC_BYPASS, 1)  # They have been throttled already.
    tap.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
    tap.bind((device, EVERY_PROTOCOL))
    waiting: list[tuple[float, bytearray]] = []
    delays_s = [0.0]
    is_open = True
    while is_open or waiting:
        left_s = max(waiting[0][0] - time.monotonic(), 0) if waiting else None
        sources = select.select([tap.fileno(), 0] if is_open else [], [], [], left_s)[0]
        if tap.fileno() in sources:
            frame = bytearray(tap.recv(1 << 17))
            if frame[ADDRESSEE] == nobody:
                frame[ADDRESSEE] = machine
                sender = 1 + (frame[SENDERS_SUBNET] - 1) // SUBNETS_OF_REGION
                delay_s = delays_s[sender if sender < len(delays_s) else 0]
                heapq.heappush(waiting, (time.monotonic() + delay_s, frame))
        if 0 in sources:
            line = os.read(0, 4096)  # The next comes only after the reply.
            is_open = bool(line)
            if is_open:
                delays_s = [*map(float, line.split())]
                print("taken", flush=True)
        while waiting and waiting[0][0] <= time.monotonic():
            tap.send(heapq.heappop(waiting)[1])


if __name__ == "__main__":
    carry(sys.argv[1])
