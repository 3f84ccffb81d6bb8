"""Clerks who draw without pause while a test does something to the cluster."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any, Protocol

from local_cluster import pledger


class Wallets(Protocol):
    def login_file(self, party: str) -> Path: ...


def ask(cluster: Wallets, party: str, *arguments: str) -> Any:
    login = cluster.login_file(party)
    return json.loads(pledger("wallet", *arguments, "--login", login, "--json").stdout)


def history_of(cluster: Wallets, party: str) -> list[tuple[Any, Any]]:
    """Each entry's reference and balances, which a restored wallet must have too."""
    return [(one["ref"], one["balances"]) for one in ask(cluster, party, "history")["entries"]]


@contextmanager
def steady_load(cluster: Wallets, party: str, clerks: int = 1) -> Iterator[list[str]]:
    """Yields the outcomes so far. Every draw must commit, once, and the party make no others."""
    stop, turn = threading.Event(), threading.Lock()
    outcomes: list[str] = []

    def draw() -> None:
        while not stop.is_set():
            with turn:
                serial = len(outcomes)
                outcomes.append("unanswered")
            outcomes[serial] = ask(cluster, party, "draw", f"LOAD-{serial}", "1.00")["status"]

    before = Decimal(ask(cluster, party, "balances")["drawn"])
    threads = [threading.Thread(target=draw) for _ in range(clerks)]
    for thread in threads:
        thread.start()
    try:
        yield outcomes
    finally:
        stop.set()
        for thread in threads:
            thread.join()
    drawn = Decimal(ask(cluster, party, "balances")["drawn"]) - before
    if set(outcomes) != {"committed"} or drawn != len(outcomes):
        raise AssertionError(f"{len(outcomes)} draws ended as {set(outcomes)}, and drew {drawn}")
