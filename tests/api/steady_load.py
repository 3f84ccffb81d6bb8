"""One clerk who draws without pause while a test does something to the cluster."""

import json
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from typing import Any

from local_cluster import LocalCluster, pledger


def ask(cluster: LocalCluster, party: str, *arguments: str) -> Any:
    login = cluster.login_file(party)
    return json.loads(pledger("wallet", *arguments, "--login", login, "--json").stdout)


def history_of(cluster: LocalCluster, party: str) -> list[tuple[Any, Any]]:
    """Each entry's reference and balances, which a restored wallet must have too."""
    return [(one["ref"], one["balances"]) for one in ask(cluster, party, "history")["entries"]]


@contextmanager
def steady_load(cluster: LocalCluster, party: str) -> Iterator[list[str]]:
    """Yields the outcomes so far. Every draw must commit, once, and the party make no others."""
    stop = threading.Event()
    outcomes: list[str] = []

    def draw() -> None:
        for serial in count():
            if stop.is_set():
                return
            outcomes.append("unanswered")
            outcomes[-1] = ask(cluster, party, "draw", f"LOAD-{serial}", "1.00")["status"]

    clerk = threading.Thread(target=draw)
    clerk.start()
    try:
        yield outcomes
    finally:
        stop.set()
        clerk.join()
    drawn = ask(cluster, party, "balances")["drawn"]
    if set(outcomes) != {"committed"} or drawn != f"{len(outcomes)}.00":
        raise AssertionError(f"{len(outcomes)} draws ended as {set(outcomes)}, and drew {drawn}")
