"""The shipped alerts on made-up series, and against the metrics that real processes give.

scripts/alerts shows them firing on running clusters, which takes too long for every change.
"""

import re
import tempfile
import unittest
from dataclasses import dataclass
from pathlib import Path

import yaml

from local_cluster import eventually, pledger
from promises.program import run
from watched import ALERTS, RULES, Watched

DAY = 86400
Metrics = dict[str, object]
VALIDATOR: Metrics = {
    "leading": 0, "ready": 1, "may_fail": 0, "voters": 60, "clock_error_seconds": 0,
    "disk_free_bytes": 10**11, "disk_reserve_bytes": 2**30, "needs_recovery": 0, "diverged": 0,
    'answers_total{answer="judged"}': "0+1000x", 'answers_total{answer="busy"}': "0+10x"}
WALLET: Metrics = {"ready": 1, "oldest_request_seconds": 3, "oldest_payment_seconds": 3600,
                   "backup_age_seconds": 900, "access_recorded": 1}
HEALTHY: dict[tuple[str, str], Metrics] = {
    ("validator", "leader"): VALIDATOR | {"leading": 1, "may_fail": 29},
    ("validator", "follower"): VALIDATOR,
    ("relay", "relay"): {"validators": 60, "ready_validators": 60},
    ("archive", "archive"): {"lag_seconds": 1, "refuses_history": 0, "seals_lost": 0},
    ("wallet", "wallet"): WALLET,
    ("wallet", "member"): WALLET | {"backup_age_seconds": "+Inf", "group_leads": 0,
                                    "group_may_fail": 1},
    ("host", "host"): {"ready": 1, "members_failing": 0, "backup_lag_seconds": 900,
                       "backup_failing": 0, "provers": 8, "wallets_awaiting_prover": 20,
                       "disk_free_bytes": 10**11, "mail_bytes": 10**10},
}
DOWN = None


@dataclass
class Case:
    """`changes` has each instance's metrics that differ from HEALTHY, in promtool's notation."""
    fires: set[str]
    changes: dict[str, Metrics | None]
    minutes: int = 10
    step_s: int = 15


def cases() -> dict[str, Case]:
    expiry = 'certificate_expiry_seconds{certificate="server"}'
    days = {"minutes": 25 * 60, "step_s": 60}
    return {
        "a busy day": Case(set(), {}),
        "an election": Case(set(), {"leader": {"leading": "1x38 0 0", "ready": "1x38 0 0"},
                                    "follower": {"ready": "1x38 0 0"}}),
        "a lost site": Case({"Down"}, {"follower": DOWN, "leader": {"may_fail": 9},
                                       "relay": {"ready_validators": 40}}),
        "a leader that is not scraped": Case({"Down"}, {"leader": DOWN}),
        "every validator dead": Case({"Down", "CannotCommit"}, {"leader": DOWN, "follower": DOWN}),
        "no quorum": Case({"Down", "CannotCommit", "ValidatorNotReady"},
                          {"leader": DOWN, "follower": {"ready": 0}}),
        "too few after a power cut": Case({"CannotCommit", "ValidatorNotReady", "NeedsRecovery"}, {
            instance: {"leading": 0, "ready": 0, "needs_recovery": 1}
            for instance in ("leader", "follower")}),
        "one that asks for a recovery": Case(set(), {"follower": {"needs_recovery": 1}}),
        "another history": Case({"ValidatorDiverged"},
                                {"follower": {"diverged": 1, "disk_free_bytes": 0}}),
        "a dead wallet": Case({"Down"}, {"wallet": DOWN}),
        "a dead relay": Case({"Down"}, {"relay": DOWN}),
        "sixty with little margin": Case({"LittleMargin"}, {"leader": {"may_fail": 7}}),
        "three with none": Case({"LittleMargin"}, {"leader": {"voters": 3, "may_fail": 0}}),
        "three that are whole": Case(set(), {"leader": {"voters": 3, "may_fail": 1}}),
        "a lone validator": Case(set(), {"leader": {"voters": 1, "may_fail": 0}}),
        "overload": Case({"ValidatorBusy"},
                         {"follower": {'answers_total{answer="busy"}': "0+500x"}}),
        "a small disk": Case({"ValidatorDiskFilling"}, {"leader": {"disk_free_bytes": 2**31}}),
        "one full disk": Case({"ValidatorDiskFilling"}, {"leader": {"disk_free_bytes": 2**20}}),
        "every disk full": Case({"ValidatorDiskFilling", "CannotCommit"}, {
            instance: {"disk_free_bytes": 2**20} for instance in ("leader", "follower")}),
        "a busy hour": Case(set(), {"leader": {"disk_free_bytes": "1e11-1e8x"}}, minutes=60),
        "days to full": Case({"ValidatorDiskFilling"},
                             {"leader": {"disk_free_bytes": "1e11-2e7x"}}, **days),
        "weeks to full": Case(set(), {"leader": {"disk_free_bytes": "1e11-2e6x"}}, **days),
        "a slow clock": Case({"ValidatorClockWrong"}, {"follower": {"clock_error_seconds": -90}}),
        "a bad time server": Case({"ValidatorClockWrong", "ValidatorClocksWrong"}, {
            instance: {"clock_error_seconds": DAY} for instance in ("leader", "follower")}),
        "a relay with half": Case({"RelayCutOff"}, {"relay": {"ready_validators": 30}}),
        "a stalled archive": Case({"ArchiveBehind"}, {"archive": {"lag_seconds": "0+15x"}}),
        "an object that is mended": Case(set(), {"archive": {"seals_lost": "0x38 4 4"}}),
        "an object that nobody has": Case({"ArchiveUnsound"}, {"archive": {"seals_lost": 4}}),
        "a certified forgery": Case({"ArchiveUnsound"}, {"archive": {"refuses_history": 1}}),
        "one wait of 53 s": Case({"ClerksWaiting"},
                                 {"wallet": {"oldest_request_seconds": "0x35 0 15 30 45 0"}}),
        "a wallet at fault": Case({"WalletNotReady"}, {"wallet": {"ready": 0}}),
        "a group of two": Case({"GroupHasNoMargin"}, {"member": {"group_may_fail": 0}}),
        "a host's group of two": Case({"GroupHasNoMargin"}, {"host": {"group_may_fail": 0}}),
        "a mark under way": Case(set(), {"wallet": {"access_recorded": "1x37 0 0 0"}}),
        "an unmarked change": Case({"AccessUnrecorded"}, {"wallet": {"access_recorded": 0}}),
        "no backups": Case({"BackupOld"}, {"wallet": {"backup_age_seconds": "+Inf"}}),
        "a group with no backups": Case({"BackupOld"}, {"member": {"group_leads": 1}}),
        "an old payment": Case({"PaymentUndecided"}, {"wallet": {"oldest_payment_seconds": 1e5}}),
        "a host that is cut off": Case({"WalletNotReady"}, {"host": {"ready": 0}}),
        "a damaged member": Case({"HostedWalletFailing"}, {"host": {"members_failing": 1}}),
        "a host with no backups": Case({"BackupOld"}, {"host": {"backup_lag_seconds": "+Inf"}}),
        "a long queue": Case({"HostTooSmall"}, {"host": {"wallets_awaiting_prover": 90}}),
        "no room to back up": Case({"HostTooSmall"}, {"host": {"disk_free_bytes": 10**10}}),
        "a month to renew": Case(set(), {"relay": {expiry: 31 * DAY}}),
        "days to renew": Case({"CertificateExpiring"}, {
            instance: {expiry: 29 * DAY} for instance in ("leader", "relay", "wallet")}),
    }


def series_of(case: Case) -> list[dict[str, str]]:
    steps = case.minutes * 60 // case.step_s
    series = []
    for (part, instance), healthy in HEALTHY.items():
        changes = case.changes.get(instance, {})
        metrics: Metrics = {"up": 0} if changes is None else {"up": 1} | {
            f"pledger_{part}_{name}": value for name, value in {**healthy, **changes}.items()}
        for metric, value in metrics.items():
            name, _, labels = metric.rstrip("}").partition("{")
            values = (f"{value}{steps}" if str(value).endswith("x")
                      else str(value) if " " in str(value) else f"{value} " * (steps + 1))
            series.append({"series": f'{name}{{job="pledger-{part}",instance="{instance}",'
                                     f"{labels}}}", "values": values})
    return series


class RulesTest(unittest.TestCase):
    def expect(self, case: Case, series: list[dict[str, str]]) -> None:
        firing = [{"labels": f'{{alertname="Pledger{name}"}}', "value": 1} for name in case.fires]
        test = {"interval": f"{case.step_s}s", "input_series": series,
                "promql_expr_test": [{"expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
                                      "eval_time": f"{case.minutes}m", "exp_samples": firing}]}
        with tempfile.NamedTemporaryFile("w", suffix=".yml") as file:
            yaml.dump({"rule_files": [str(RULES)], "evaluation_interval": f"{case.step_s}s",
                       "tests": [test]}, file)
            run("promtool", "test", "rules", Path(file.name))

    def test_each_trouble_fires_its_alerts_and_no_others(self) -> None:
        for name, case in cases().items():
            with self.subTest(name):
                self.expect(case, series_of(case))
        self.expect(Case({"Unwatched"}, {}), [{"series": 'up{job="ledger"}', "values": "1x40"}])
        self.assertEqual({"Unwatched"}.union(*(case.fires for case in cases().values())), ALERTS)

    def test_one_job_that_is_misnamed_or_has_gone_is_noticed(self) -> None:
        def beside_a_relay(fires: set[str], series: dict[str, str]) -> None:
            series['up{job="pledger-relay"}'] = "1x40"
            self.expect(Case(fires, {}), [{"series": name, "values": values}
                                          for name, values in series.items()])
        info = 'pledger_wallet_release_info{job="pledger_wallet"}'
        beside_a_relay(set(), {'up{job="another-product"}': "1x40"})
        beside_a_relay({"Unwatched"}, {'up{job="pledger-wallet"}': "1x4 stale"})
        beside_a_relay({"Unwatched"}, {'up{job="pledger_wallet"}': "1x4 0x35", info: "1x4 stale"})
        beside_a_relay(set(), {'up{job="pledger_wallet"}': "1x4 stale", info: "1x4 stale"})

    def test_the_example_scrapes_every_metric_that_a_rule_names(self) -> None:
        with Watched(group=True, hosted=1, archives=1, scrape_interval="1s") as watched:
            for metric in set(re.findall(r"pledger_[a-z]\w+", RULES.read_text())):
                eventually(lambda: watched.query(metric), metric)
            watched.await_all_up()
            certificates = watched.query('{__name__=~".+_expiry_seconds"} - time() > 390 * 86400')
            self.assertEqual({(one["job"], one["certificate"]) for one in certificates}, {
                ("pledger-validator", "server"), ("pledger-relay", "server"),
                ("pledger-relay", "office"), ("pledger-wallet", "server"),
                ("pledger-wallet", "member"), ("pledger-wallet", "office"),
                *(("pledger-host", use) for use in ("server", "member", "office"))})
            releases = [one["release"] for one in watched.query('{__name__=~".+_release_info"}')]
            release = pledger("--version").stdout.split()[1]
            self.assertEqual(releases, [release] * len(watched.query("up")))
            self.assertIn(f"run release {release}.", watched.cluster.run("status"))


if __name__ == "__main__":
    unittest.main()
