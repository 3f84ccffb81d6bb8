"""Gives each shipped alert its cause on a running cluster, and loads a healthy one.

Every story has a cluster and a Prometheus of its own, and they run at once. The rules and the
intervals are the shipped ones, so it takes about eight minutes. Name stories to run only those.
"""

import itertools
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from threading import Event
from typing import Any

from local_cluster import eventually, pledger
from promises.processes import wrong_clock
from promises.program import PLEDGER, configure, run, serve
from watched import ALERTS, BANK, GROUP, MILL, Watched

DAY_S = 86400
CLERKS = 150  # At each of two wallets, whose three provers they keep busy.
WATCH_S = 390  # The longest `for`, and time to scrape and to evaluate.


@dataclass
class Story:
    fires: set[str]
    cause: Callable[[Watched], object] = lambda _: None
    options: dict[str, Any] = field(default_factory=dict)


def order(operation: str, ref: str, **more: str) -> dict[str, str]:
    return {"operation": operation, "ref": ref, "amount": "1", **more}


def stop(*names: str) -> Callable[[Watched], object]:
    return lambda watched: [watched.cluster.run("stop", "--only", name) for name in names]


def restart_with_clock(watched: Watched, name: str, offset_s: int) -> None:
    stop(name)(watched)
    run(*wrong_clock(offset_s), PLEDGER, "cluster", "start", watched.folder, "--only", name)


def put_two_clocks_forward(watched: Watched) -> None:
    for name in VALIDATORS[:2]:
        restart_with_clock(watched, name, 3600)


def trouble_a_host(watched: Watched) -> None:
    watched.host.await_all_asleep()
    (watched.host.folder / "data/members/m2/data/wallet.db").write_bytes(b"damaged")
    damaged, *others = watched.hosted
    damaged.refusal("showBalances")
    rows = "".join(f"INV-{number},draw,1\n" for number in range(4000))
    for member in others:
        member("beginImport", f"Reference,Operation,Amount\n{rows}".encode())


def leave_a_payment(watched: Watched) -> None:
    watched.admin(MILL)("drawAndPay", {"ref": "a", "amount": "1", "counterparty": BANK}, wait=60)
    restart_with_clock(watched, f"wallets/{BANK}", 2 * DAY_S)


def add_a_clerk_in_an_outage(watched: Watched) -> None:
    stop("relays/00")(watched)
    watched.admin(MILL)("addClerk", {"name": "anna", "roles": ["view"]})


def unmount_the_archive(watched: Watched) -> None:
    (watched.folder / "archives/00/objects").rename(watched.folder / "unmounted")
    watched.admin(MILL)("enterRequest", order("draw", "a"), wait=60)


def lose_the_only_copy_of_a_seal(watched: Watched) -> None:
    objects = watched.folder / "archives/00/objects"
    refs = itertools.count()
    eventually(lambda: watched.admin(MILL)("enterRequest", order("draw", f"a{next(refs)}"), wait=60)
               and len(list(objects.glob("seals/*/*/[0-9]*"))) > 1, "two objects")
    stop(*VALIDATORS, "archives/00")(watched)
    min(objects.glob("seals/*/*/[0-9]*")).unlink()
    config = watched.folder / "archives/00/archive.toml"
    archive = watched.enter_context(serve("archive", config, config.with_name("log")))
    watched.callback(archive.kill)


def overload_a_wallet(watched: Watched) -> None:
    mill = watched.admin(MILL)
    with ThreadPoolExecutor(8) as clerks:
        list(clerks.map(partial(mill, "enterRequest"), (order("draw", f"{n}") for n in range(900))))


def start_validator(watched: Watched, name: str) -> None:
    """`cluster start` would wait for parts that are not going to be ready."""
    config = watched.folder / name / "validator.toml"
    validator = watched.enter_context(serve("validator", config, config.with_name("log")))
    watched.callback(validator.terminate)


def bring_back_too_few(watched: Watched) -> None:
    stop(*VALIDATORS)(watched)
    for name in VALIDATORS[:2]:
        start_validator(watched, name)


def fork_the_ledger(watched: Watched) -> None:
    """Two histories grow from the same disks, each with one wallet, and then they meet."""
    def copy(name: str, source: str, target: str) -> None:
        shutil.rmtree(watched.folder / name / target, ignore_errors=True)
        shutil.copytree(watched.folder / name / source, watched.folder / name / target)

    watched.cluster.run("stop")
    for name in VALIDATORS:
        copy(name, "data", "image")
    for party, request in ((MILL, order("draw", "a")),
                           (BANK, order("grant", "b", counterparty=MILL))):
        for name in VALIDATORS:
            copy(name, "image", "data")
        watched.cluster.run("start", "--only", *VALIDATORS, "relays/00", f"wallets/{party}")
        watched.admin(party)("enterRequest", request, wait=60)
        watched.admin(party)("showBalances")  # It waits for the seal's certificate.
        if party == MILL:
            watched.cluster.run("stop")
            copy(VALIDATORS[0], "data", "first-history")
    stop(VALIDATORS[0])(watched)
    copy(VALIDATORS[0], "first-history", "data")
    start_validator(watched, VALIDATORS[0])


def fill_the_disks(watched: Watched) -> None:
    stop(*VALIDATORS)(watched)
    for name in VALIDATORS:
        configure(watched.folder / name / "validator.toml", disk_reserve_mib=2**30)
        start_validator(watched, name)
    watched.admin(MILL)("enterRequest", order("draw", "a"))


def renew_a_year_ago(folder: Path) -> None:
    for certificate, authority in [
            ("validators/00/keys/certificate.pem", "validators/00/keys/authority.pem"),
            ("relays/00/relay.pem", "office.pem"), (f"wallets/{MILL}/member.pem", "office.pem")]:
        run(*wrong_clock(-380 * DAY_S), PLEDGER, "certificate", "renew", folder / certificate,
            "--authority", folder / authority)


def expect_three_expiring(watched: Watched) -> None:
    eventually(lambda: len(watched.query('ALERTS{alertname=~".+Expiring"}')) == 3, "each alert")


def restore_a_wallet(watched: Watched) -> None:
    stop(f"wallets/{MILL}")(watched)
    pledger("wallet", "reset-admin", "--restored", "--config",
            watched.folder / "wallets" / MILL / "wallet.toml")
    watched.cluster.run("start")


def work_hard(watched: Watched) -> None:
    """Clerks draw and repay without pause beside a large file, and one request awaits approval."""
    ended, refs = Event(), itertools.count()
    watched.callback(ended.set)
    mill = watched.admin(MILL)
    mill("setPolicy", {"approval_above": "100"})
    mill("enterRequest", order("draw", "large") | {"amount": "101"})
    rows = "".join(f"row-{n},draw,1\n" for n in range(10_000))
    file = watched.folder / "rows.csv"
    file.write_text("reference,operation,amount\n" + rows)

    def clerk(party: str) -> None:
        wallet = watched.admin(party)
        while not ended.is_set():
            ref = f"{next(refs)}"
            for operation in ("draw", "repay"):
                answer = wallet("enterRequest", order(operation, ref), wait=60)
                assert answer["status"] == "committed", answer

    with ThreadPoolExecutor(2 * CLERKS + 1) as pool:
        jobs = [pool.submit(clerk, party) for party in [MILL, GROUP] * CLERKS]
        upload = pool.submit(pledger, "import", file, "--login", mill.login_file)
        time.sleep(WATCH_S)
        ended.set()
    upload.result()
    for job in jobs:
        job.result()
    for what, query in {
        "requests a second": "sum(rate(pledger_wallet_answers_total[5m]) "
                             "unless pledger_wallet_group_leads == 0)",
        "s at most for a clerk": "max(max_over_time(pledger_wallet_oldest_request_seconds[1h]))",
    }.items():
        print(f"healthy: {float(watched.samples(query)[0]['value'][1]):.1f} {what}")


def set_wallets(**settings: object) -> Callable[[Path], object]:
    def prepare(folder: Path) -> None:
        for config in folder.glob("wallets/*/wallet.toml"):
            configure(config, **settings)
    return prepare


VALIDATORS = [f"validators/0{number}" for number in range(3)]
NO_LEDGER = {"Down", "CannotCommit", "RelayCutOff", "WalletNotReady"}
STORIES = {
    "a troubled host": Story({"HostedWalletFailing", "HostTooSmall"}, trouble_a_host,
                             {"hosted": 10, "proving_ms": 1000}),
    "healthy": Story(set(), work_hard, {"group": True, "validators": 5, "proving_ms": 1000,
                                        "prepare": set_wallets(provers=3)}),
    "dead-cluster": Story(NO_LEDGER, stop(*VALIDATORS)),
    "no-quorum": Story(NO_LEDGER | {"ValidatorNotReady"}, stop(*VALIDATORS[1:])),
    "too-few-back": Story(NO_LEDGER | {"ValidatorNotReady", "NeedsRecovery"}, bring_back_too_few),
    "two-histories": Story(NO_LEDGER | {"ValidatorNotReady", "ValidatorDiverged", "NeedsRecovery"},
                           fork_the_ledger),
    "dead-validator": Story({"Down", "LittleMargin"}, stop(VALIDATORS[0])),
    "dead-relay": Story({"Down", "WalletNotReady"}, stop("relays/00")),
    "unmarked-change": Story({"Down", "WalletNotReady", "AccessUnrecorded"},
                             add_a_clerk_in_an_outage),
    "unmounted-archive": Story({"ArchiveBehind"}, unmount_the_archive, {"archives": 1}),
    "damaged-archive": Story(NO_LEDGER | {"ArchiveBehind", "ArchiveUnsound"},
                             lose_the_only_copy_of_a_seal, {"archives": 1}),
    "dead-wallet": Story({"Down"}, stop(f"wallets/{MILL}")),
    "restored-wallet": Story({"Down"}, restore_a_wallet),
    "dead-member": Story({"Down", "GroupHasNoMargin"}, stop(f"wallets/{GROUP}@1"), {"group": True}),
    "slow-wallet": Story({"ClerksWaiting"}, overload_a_wallet,
                         {"proving_ms": 4000, "prepare": set_wallets(provers=1)}),
    "full-disks": Story({"ValidatorDiskFilling", "ValidatorBusy", "WalletNotReady",
                         "ClerksWaiting", "CannotCommit", "ValidatorNotReady"}, fill_the_disks),
    "wrong-clock": Story({"ValidatorClockWrong"},
                         lambda watched: restart_with_clock(watched, VALIDATORS[2], 3600)),
    "wrong-clocks": Story({"ValidatorClockWrong", "ValidatorClocksWrong"},
                          put_two_clocks_forward, {"validators": 5}),
    "old-certificate": Story({"CertificateExpiring"}, expect_three_expiring,
                             {"prepare": renew_a_year_ago}),
    "no-backups": Story({"BackupOld"}, options={"prepare": set_wallets(backup_folder="")}),
    "old-payment": Story({"PaymentUndecided"}, leave_a_payment),
    "wrong-jobs": Story({"Unwatched"}, options={"job_prefix": "my-"}),
}


def tell(name: str) -> bool:
    story = STORIES[name]
    with Watched(**story.options) as watched:
        watched.await_all_up()
        started = time.monotonic()
        story.cause(watched)
        time.sleep(max(0.0, started + WATCH_S - time.monotonic()))
        fired = watched.fired()
    wanted = "" if fired == story.fires else f", BUT IT SHOULD BE {sorted(story.fires)}"
    print(f"{name}: {sorted(fired)} fired{wanted}", flush=True)
    return fired == story.fires


def main() -> int:
    assert set().union(*(story.fires for story in STORIES.values())) == ALERTS
    with ThreadPoolExecutor(len(STORIES)) as pool:
        return 0 if all(list(pool.map(tell, sys.argv[1:] or STORIES))) else 1


if __name__ == "__main__":
    sys.exit(main())
