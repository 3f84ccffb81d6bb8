"""A router, with each part in a network namespace of its own. The clients run on the router.

With regions, what one machine sends to another is delayed. The clients are at no distance from any.
"""

import json
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from itertools import cycle
from pathlib import Path

from faults import delay_line, names
from faults.regions import Regions
from promises.processes import Place
from promises.program import run

ROUTER = "172.29.0.1"
PORT = 7400
FIRST_TABLE = 1000


def ip(commands: Iterable[str], prefix: tuple[str, ...] = ()) -> None:
    run(*prefix, "ip", "-batch", "-", feed="".join(f"{command}\n" for command in commands))


class Network:
    def __init__(self, regions: Regions | None = None) -> None:
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        ip(["link set lo up",
            *(f"address add {one}/32 dev lo" for one in [ROUTER, *names.SERVERS])])
        self.names = names.NameServers()
        self.numbers: dict[Place, int] = {}
        self.regions = regions
        self.turns = cycle(regions.members if regions else [0])
        self.homes: dict[Place, int] = {}
        self.lines: dict[Place, subprocess.Popen[bytes]] = {}
        self.added_s: dict[Place, list[float]] = {}  # By faults, which may overlap.
        self.cuts: Counter[tuple[Place, Place]] = Counter()  # Likewise.
        self.lock = threading.Lock()

    def add_machine(self, region: int | None = None) -> Place:
        with self.lock:
            number = len(self.numbers)
            name = f"part{number}"
            home = next(self.turns) if region is None else region
            place = Place(f"172.29.{delay_line.subnet_of(home, number)}.{1 + number % 200}", PORT,
                          ("nsenter", f"--net=/run/netns/{name}"))
            self.numbers[place], self.homes[place], self.added_s[place] = number, home, []
        ip([f"netns add {name}", f"link add name {name} type veth peer name eth0 "
            f"address {delay_line.MACHINE} netns {name}",
            f"link set {name} up", f"route add {place.host} dev {name}",
            f"rule add iif {name} lookup {FIRST_TABLE + number}"])
        ip(["link set lo up", f"address add {place.host}/32 dev eth0", "link set eth0 up",
            f"route add default via {ROUTER} dev eth0 onlink"], place.prefix)
        self.set_delays(place)
        return place

    def region_of(self, place: Place) -> int:
        return self.homes[place]

    def set_cut(self, links: Iterable[tuple[Place, Place]], is_cut: bool) -> None:
        """The router drops what the first of each pair sends to the second, and tells nobody."""
        with self.lock:
            before = self.cuts
            self.cuts = before + Counter(links) if is_cut else before - Counter(links)
            ip(f"route {'add' if is_cut else 'delete'} blackhole {to.host} "
               f"table {FIRST_TABLE + self.numbers[source]}"
               for source, to in before.keys() ^ self.cuts.keys())

    def device_of(self, place: Place) -> str:
        """The router's end of its link."""
        return f"part{self.numbers[place]}"

    def bytes_sent_to(self, place: Place) -> int:
        link, = json.loads(run("ip", "-json", "-statistics", "link", "show", self.device_of(place)))
        return int(link["stats64"]["tx"]["bytes"])

    def set_slow(self, place: Place, is_slow: bool) -> None:
        """Throttles what it receives."""
        device = ["dev", self.device_of(place), "root"]
        if is_slow:
            run("tc", "qdisc", "add", *device, "tbf", "rate", "4mbit", "burst", "70kb", "latency",
                "200ms")
        else:
            run("tc", "qdisc", "delete", *device)

    @contextmanager
    def delaying(self, place: Place, delay_s: float) -> Iterator[None]:
        """Delays what it receives."""
        self.added_s[place].append(delay_s)
        self.set_delays(place)
        yield
        self.added_s[place].remove(delay_s)
        self.set_delays(place)

    def set_delays(self, place: Place) -> None:
        """A machine has a delay line only while it needs one."""
        device = self.device_of(place)
        distances_s = self.regions.delays_to(self.homes[place]) if self.regions else []
        with self.lock:
            delays_s = [delay_s + sum(self.added_s[place]) for delay_s in [0, *distances_s]]
            if any(delays_s):
                if place not in self.lines:
                    self.lines[place] = subprocess.Popen(
                        [sys.executable, "-B", delay_line.__file__, device],
                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
                line = self.lines[place]
                assert line.stdin and line.stdout
                line.stdin.write(" ".join(map(str, delays_s)).encode() + b"\n")
                assert line.stdout.readline()
                ip([f"neighbour replace {place.host} dev {device} lladdr {delay_line.NOBODY}"])
            elif place in self.lines:
                ip([f"neighbour replace {place.host} dev {device} lladdr {delay_line.MACHINE}"])
                line = self.lines.pop(place)
                line.communicate()
                assert line.returncode == 0
