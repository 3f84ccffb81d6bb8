"""Running the parts of a cluster."""

import atexit
import os
import signal
import socket
import subprocess
import tempfile
from dataclasses import dataclass
from functools import cache
from pathlib import Path

from promises.program import serve
from promises.record import Mishap, Tape

TIME_TO_STOP_S = 60


def preloading(*libraries: Path) -> list[str]:
    """A command that runs another with these, ahead of any sanitizer."""
    return ["env", f"LD_PRELOAD={':'.join(map(str, libraries))}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0"]


@cache
def true_timers() -> Path:
    folder = tempfile.TemporaryDirectory(prefix="pledger-")
    atexit.register(folder.cleanup)
    library = Path(folder.name) / "true_timers.so"
    subprocess.run(["cc", "-Wall", "-shared", "-fPIC", "-o", library,
                    Path(__file__).with_name("true_timers.c")], check=True)
    return library


def wrong_clock(offset_s: int, *libraries: Path) -> list[str]:
    """A command that runs another with a wrong calendar. Its timers stay right."""
    library, = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    return [*preloading(true_timers(), library, *libraries), f"FAKETIME={offset_s:+}",
            "DONT_FAKE_MONOTONIC=1", "FAKETIME_FORCE_MONOTONIC_FIX=0", "NO_FAKE_STAT=1"]


@dataclass(frozen=True)
class Place:
    """Where a part runs: its address, and a command that runs another there."""
    host: str
    port: int
    prefix: tuple[str, ...] = ()

    @staticmethod
    def on_loopback() -> "Place":
        with socket.create_server(("127.0.0.1", 0)) as free:
            return Place(*free.getsockname())

    def __str__(self) -> str:
        return f"{self.host}:{self.port}"


class Part:
    """A validator, a relay or a wallet. It must end only when it is told to."""

    def __init__(self, kind: str, folder: Path, place: Place, tape: Tape) -> None:
        self.kind, self.folder, self.place, self.tape = kind, folder, place, tape
        self.name = f"{kind} {folder.name}"
        self.config, self.data, self.log = folder / f"{kind}.toml", folder / "data", folder / "log"
        self.process: subprocess.Popen[bytes] | None = None
        self.clock_offset_s = 0  # From its next start on.
        self.libraries: list[Path] = []  # To preload.
        self.store = 0  # Rises when `data` is wiped or rolled back.

    def start(self) -> None:
        if self.process is None:
            setting = (wrong_clock(self.clock_offset_s, *self.libraries) if self.clock_offset_s
                       else preloading(*self.libraries) if self.libraries else [])
            self.process = serve(self.kind, self.config, self.log, [*self.place.prefix, *setting],
                                 ["--log-level=trace"])

    def signal(self, number: int) -> None:
        if self.process is not None:
            self.process.send_signal(number)

    def has_ended(self) -> bool:
        return self.process is not None and self.process.poll() is not None

    def is_running(self) -> bool:
        """Whether any of its threads is neither stopped nor dead."""
        if self.process is None:
            return False
        states = subprocess.run(["ps", "-L", "-o", "state=", str(self.process.pid)],
                                capture_output=True, text=True).stdout.split()
        return any(state not in "TZ" for state in states)

    def complain(self, what: str) -> None:
        self.tape.add(Mishap(f"{self.name} {what}. Its log ends:\n{self.log.read_text()[-1500:]}"))

    def kill(self, may_have_ended: bool = False) -> None:
        if self.process is not None:
            if self.has_ended() and not may_have_ended:
                self.complain(f"ended by itself, with status {self.process.returncode}")
            self.process.kill()
            self.process.wait()
        self.process = None

    def stop(self) -> None:
        if self.process is None or self.has_ended():
            return self.kill()
        self.signal(signal.SIGTERM)
        try:
            if self.process.wait(TIME_TO_STOP_S) != 0:
                self.complain(f"exited {self.process.returncode} when told to stop")
        except subprocess.TimeoutExpired:
            self.complain("did not stop when told to")
        self.kill(may_have_ended=True)
