"""Threads whose failures are not lost, and waiting."""

import threading
import time
import traceback
from collections.abc import Callable

from promises.record import Mishap, Tape


def wait_until(holds: Callable[[], object], patience_s: float) -> bool:
    deadline = time.monotonic() + patience_s
    while not holds():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Crew:
    def __init__(self, tape: Tape) -> None:
        self.tape = tape
        self.stopping = threading.Event()
        self.threads: list[threading.Thread] = []

    def guarded(self, work: Callable[[], object]) -> None:
        try:
            work()
        except Exception:
            self.tape.add(Mishap(traceback.format_exc()))

    def start(self, work: Callable[[], object]) -> None:
        thread = threading.Thread(target=self.guarded, args=[work], daemon=True)
        thread.start()
        self.threads.append(thread)

    def repeat(self, step: Callable[[], object], pause_s: float) -> None:
        def work() -> None:
            while not self.stopping.wait(pause_s):
                step()
        self.start(work)

    def finish(self) -> None:
        self.stopping.set()
        for thread in self.threads:
            thread.join()
