"""Measures what must not grow with the ledger's age, and the archive, on real processes.

    export PLEDGER=build/pledger PYTHONPATH=tests/api:tests/bugs:tests
    /usr/bin/python3 bench/ten_years.py member ROWS ENTRIES   disclosures, and then a new key
    /usr/bin/python3 bench/ten_years.py lag RATE SECONDS      an archive at that many requests a
                                                              second, and an outage of that length
    /usr/bin/python3 bench/ten_years.py disaster NOTES N      all N validators' disks erased under
                                                              load

The clusters go in TMPDIR. A row takes about 1 kB there, and a note of a disaster up to 2.5 kB.
"""

import json
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import tomllib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from threading import Event
from urllib.request import urlopen

from feed_meter import feed_bytes
from local_cluster import pledger, reserve_address
from new_key import Move
from promises.program import PLEDGER, serve
from stage import BANK, FIRM, FIRMS_WALLET, RELAY, Stage, day, need

ARCHIVE = "archives/00"
LONG_S = 3600
STEADY_S = 15


@contextmanager
def timed(what: str, stage: Stage | None = None) -> Iterator[None]:
    began, before = time.monotonic(), feed_bytes(stage.cluster) if stage else 0
    yield
    read = f", {(feed_bytes(stage.cluster) - before) / 1e6:.1f} MB of feed" if stage else ""
    print(f"{what}: {time.monotonic() - began:.2f} s{read}", flush=True)


def metric(address: str, name: str) -> float:
    with urlopen(f"http://{address}/metrics") as reply:
        return float(re.findall(rf"(?m)^pledger_archive_{name} (\S+)$", reply.read().decode())[0])


def start_all(stage: Stage) -> None:
    stage.start(*stage.validators, RELAY, f"wallets/{BANK}", FIRMS_WALLET)
    for party in (stage.bank, stage.firm):
        need(lambda: party.readiness() == "ready", "the wallets", LONG_S)


def time_disclosures(stage: Stage, move: Move, since: str) -> None:
    file = stage.new_path()
    for kind, selection in (("receipt", ("draw", "SHOWN")), ("extract", ("--from", since))):
        for _ in range(3):
            with timed(f"make the {kind}", stage):
                move.ask(FIRM, "disclose", kind, *selection, "--out", file)
            with timed("  check it", stage):
                move.ask(BANK, "disclose", f"check-{kind}", file)


def member(cleanup: ExitStack, rows: int, entries: int) -> None:
    stage = Stage(cleanup, [f"--history-notes={3 * rows}"])
    stage.configure(stage.validators[0], cores=8)
    stage.configure(RELAY, feed_mib_per_second=10_000)
    with timed(f"{rows} rows, read by both wallets"):
        start_all(stage)
    draws = "".join(f"draw,INV-{row},{1 + row % 300 / 100:.2f}\n" for row in range(entries))
    (file := stage.new_path().with_suffix(".csv")).write_text("operation,ref,amount\n" + draws)
    move = Move(stage, FIRM)
    move.ask(FIRM, "import", file)
    time.sleep(2)
    since = time.strftime("%FT%TZ", time.gmtime())
    stage.firm.commit("draw", "SHOWN", "10.00")
    stage.stop(RELAY)
    stage.configure(RELAY, feed_mib_per_second=12)  # 100 Mbit/s
    stage.start(RELAY)
    need(lambda: feed_bytes(stage.cluster) >= 0, "the relay")
    for party in (stage.bank, stage.firm):
        party.catch_up()
    time_disclosures(stage, move, since)

    move.ask(FIRM, "member", "lock")
    move.consent(keys := move.make_keys())
    move.enact()
    with timed("from the act to the new key's first answer", stage):
        stage.stop(FIRMS_WALLET)
        move.make_wallet(keys)
        stage.configure(move.new, proving_ms=1000)
        with timed(f"  carry a store of {entries} entries"):
            move.carry().check_returncode()
        stage.start(move.new)
        move.confirm().commit("repay", "FIRST", "1.00")


def run_archive(cleanup: ExitStack, run: Path) -> str:
    (folder := run / ARCHIVE).mkdir(parents=True)
    validators = tomllib.loads((run / "cluster.toml").read_text())["validators"]
    metrics = reserve_address(cleanup)
    settings = {"genesis": str(run / "genesis"), "validators": validators, "data": "data",
                "folder": "objects", "listen": reserve_address(cleanup), "metrics_listen": metrics}
    (folder / "objects").mkdir()
    (folder / "archive.toml").write_text(
        "".join(f"{name} = {json.dumps(value)}\n" for name, value in settings.items()))
    archive = cleanup.enter_context(serve("archive", folder / "archive.toml", folder / "log"))
    cleanup.callback(archive.kill)
    return metrics


def lag(cleanup: ExitStack, rate: int, seconds: int) -> None:
    """After the outage, the load lasts twice as long again. In an outage of over 32 s, the
    validators code some of the seals that the archive lacks."""
    span = STEADY_S + 3 * seconds
    folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    workload, run = folder / "workload", folder / "run"
    pledger("bench", "generate", "--workload", workload, f"--rate={rate}",
            f"--seconds={span}", f"--seed={time.time_ns() % 10**9}")
    bench = cleanup.enter_context(subprocess.Popen(
        [PLEDGER, "bench", "--workload", str(workload), "--results", str(folder / "results"),
         "--prover=delay", "--dir", str(run), "--validators=7", "--whole-history-mib=64"],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
    assert bench.stdout
    while not (run / "cluster.toml").exists():
        time.sleep(0.1)
    metrics = run_archive(cleanup, run)
    next(line for line in bench.stdout if "the wallets are ready" in line)
    load_ends = time.monotonic() + span
    need(lambda: metric(metrics, "seal") > 8, "the archive", LONG_S)
    lags = []
    for _ in range(10 * STEADY_S):
        lags.append(metric(metrics, "lag_seconds"))
        time.sleep(0.1)
    print(f"lag at {rate}/s: median {statistics.median(lags):.2f} s, worst {max(lags):.2f} s")
    objects = run / ARCHIVE / "objects"
    objects.rename(folder / "away")
    time.sleep(seconds)
    behind = metric(metrics, "lag_seconds")
    (folder / "away").rename(objects)
    with timed(f"catch up from {behind:.0f} s behind"):
        need(lambda: metric(metrics, "lag_seconds") < 2, "the archive", LONG_S)
    print(f"the load had {load_ends - time.monotonic():.0f} s to go")
    print(*(line for line in bench.stdout if re.match("entry to|check|.*tx/s", line)),
          pledger("archive", "check", "--config", run / ARCHIVE / "archive.toml").stdout, sep="")


def archived_ledger(cleanup: ExitStack, notes: int, validators: int) -> Stage:
    with timed(f"lay out {notes} notes"):
        stage = Stage(cleanup, ["--archives=1", f"--history-notes={notes}"], validators)
    for part in stage.validators:
        stage.configure(part, cores=4)
    stage.configure(RELAY, feed_mib_per_second=10_000)
    metrics = stage.settings(ARCHIVE)["metrics_listen"]
    with timed("the wallets and a new archive read it"):
        stage.start(ARCHIVE)
        start_all(stage)
        stage.firm.commit("draw", "FIRST", "1.00")
        need(lambda: metric(metrics, "seal") >= stage.status_of(stage.validators[0])["certified"],
             "the archive", LONG_S)
    return stage


def extracts(stage: Stage) -> Iterator[Path]:
    """Of all the firm's entries. A wallet that finds them too many says where to cut them."""
    whole = stage.firm.attempt("disclose", "extract", "--from", day(-1), "--out", stage.new_path())
    cuts = whole.stdout.partition("the `from` of the next:")[2].split()
    for since, until in pairwise([day(-1), *cuts, day(2)]):
        stage.firm.command("disclose", "extract", "--from", since, "--until", until, "--out",
                           file := stage.new_path())
        yield file


def check_draws(stage: Stage, answered: list[str]) -> None:
    """The bank checks the firm's extract against the new ledger, so no wallet is taken on trust."""
    need(lambda: not stage.firm("listPending")["requests"], "the last answers")
    shown = [ref for file in extracts(stage) for ref in re.findall(
        r'draw "(.+)" 1\.00, committed', stage.bank.command("disclose", "check-extract", file))]
    assert len(shown) == len(set(shown)), "a draw took effect twice"
    assert set(answered) <= set(shown), f"these are lost: {set(answered) - set(shown)}"
    assert stage.firm("showBalances")["drawn"] == f"{len(shown)}.00"
    print(f"all {len(answered)} answered draws are on the ledger, each once", flush=True)


def disaster(cleanup: ExitStack, notes: int, validators: int) -> None:
    stage = archived_ledger(cleanup, notes, validators)
    answered, stop = ["FIRST"], Event()

    def work(clerk: int) -> None:
        with suppress(Exception):
            while not stop.is_set():
                stage.firm.commit("draw", ref := f"C{clerk}-{time.monotonic_ns()}", "1.00")
                answered.append(ref)
    clerks = cleanup.enter_context(ThreadPoolExecutor(8))
    cleanup.callback(stop.set)
    for clerk in range(8):
        clerks.submit(work, clerk)
    time.sleep(3)
    stop.set()
    stage.kill(*stage.validators)
    for part in stage.validators:
        shutil.rmtree(stage.folder / part / "data")

    with timed("from the erasure until every answer stands again"):
        with timed("  the draft, the signatures and the installations"):
            stage.install_a_recovery(stage.validators, "--accept-loss")
        with timed("  the start, until the new epoch has a certified seal"):
            stage.start(*stage.validators)
            need(lambda: stage.firm("showRecovery")["epoch"] == 1
                 and not stage.firm("showRecovery")["checking"], "the new epoch", LONG_S)

        def goes_on() -> object:
            for party in (stage.bank, stage.firm):
                if party("showRecovery")["stopped"]:
                    party.attempt("wallet", "confirm-recovery", "--yes")
            return all(stage.firm("showRequest", operation="draw", ref=ref)["status"] == "committed"
                       and stage.firm.commit("draw", "AFTER", "1.00") for ref in answered[-64:])
        need(goes_on, "the wallet", LONG_S)
    check_draws(stage, answered)
    with timed("and then until every validator has its shards"):
        need(lambda: all(stage.status_of(part).get("ready") for part in stage.validators),
             "the shards", LONG_S)


if __name__ == "__main__":
    with ExitStack() as stack:
        cases = {"member": member, "lag": lag, "disaster": disaster}
        cases[sys.argv[1]](stack, *map(int, sys.argv[2:]))
