"""A router, with each part in a network namespace of its own. The clients run on the router."""

import json
import subprocess
import sys
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from faults import delay_line, names
from promises.processes import Place
from promises.program import run

ROUTER = "172.29.0.1"
PORT = 7400
FIRST_TABLE = 1000


def ip(commands: Iterable[str], prefix: tuple[str, ...] = ()) -> None:
    run(*prefix, "ip", "-batch", "-", feed="".join(f"{command}\n" for command in commands))


class Network:
    def __init__(self) -> None:
        run("mount", "-t", "tmpfs", "tmpfs", "/run")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        ip(["link set lo up",
            *(f"address add {one}/32 dev lo" for one in [ROUTER, *names.SERVERS])])
        self.names = names.NameServers()
        self.numbers: dict[Place, int] = {}
        self.lock = threading.Lock()

    def add_machine(self) -> Place:
        with self.lock:
            number = len(self.numbers)
            name = f"part{number}"
            place = Place(f"172.29.{1 + number // 200}.{1 + number % 200}", PORT,
                          ("nsenter", f"--net=/run/netns/{name}"))
            self.numbers[place] = number
        ip([f"netns add {name}", f"link add name {name} type veth peer name eth0 "
            f"address {delay_line.MACHINE} netns {name}",
            f"link set {name} up", f"route add {place.host} dev {name}",
            f"rule add iif {name} lookup {FIRST_TABLE + number}"])
        ip(["link set lo up", f"address add {place.host}/32 dev eth0", "link set eth0 up",
            f"route add default via {ROUTER} dev eth0 onlink"], place.prefix)
        return place

    def set_cut(self, links: Iterable[tuple[Place, Place]], is_cut: bool) -> None:
        """The router drops what the first of each pair sends to the second, and tells nobody."""
        ip(f"route {'add' if is_cut else 'delete'} blackhole {to.host} "
           f"table {FIRST_TABLE + self.numbers[source]}" for source, to in links)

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
        device = self.device_of(place)
        with subprocess.Popen([sys.executable, "-B", delay_line.__file__, device, str(delay_s)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as line:
            assert line.stdout and line.stdout.readline()
            ip([f"neighbour replace {place.host} dev {device} lladdr {delay_line.NOBODY}"])
            yield
            ip([f"neighbour replace {place.host} dev {device} lladdr {delay_line.MACHINE}"])
            line.communicate()
        assert line.returncode == 0
