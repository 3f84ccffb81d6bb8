"""A local cluster, and a real Prometheus that watches it with the shipped example and rules."""

import json
import subprocess
import tomllib
from collections.abc import Callable
from contextlib import ExitStack, closing
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import yaml

from described import Client
from local_cluster import SOURCE, LocalCluster, eventually, reserve_address
from local_host import LocalHost
from promises.program import configure

RULES = SOURCE / "packaging/alerts.yml"
ALERTS = {rule["alert"].removeprefix("Pledger")
          for group in yaml.safe_load(RULES.read_text())["groups"] for rule in group["rules"]}
BANK, MILL, GROUP = "bank-01", "exporter-0001", "exporter-0002"


def setting(folder: Path, name: str) -> str:
    return str(tomllib.loads((folder / f"{folder.parent.name[:-1]}.toml").read_text())[name])


class Watched(ExitStack):
    """It has a bank, an exporter and, if asked, a group and a host. `prepare` runs first."""

    def __init__(self, group: bool = False, validators: int = 3, proving_ms: int = 20,
                 prepare: Callable[[Path], object] = lambda _: None,
                 scrape_interval: str | None = None, job_prefix: str = "",
                 hosted: int = 0, archives: int = 0) -> None:
        super().__init__()
        with ExitStack() as cleanup:
            options = ["--relays=1", f"--wallets={2 + group}", f"--archives={archives}",
                       *([f"--group={GROUP}"] if group else [])]
            self.cluster = cleanup.enter_context(closing(
                LocalCluster(1 + group + hosted, proving_ms, validators=validators,
                             options=options)))
            self.folder = self.cluster.folder
            for party in (BANK, MILL):
                (self.folder / "wallets" / party / "backups").mkdir()
                configure(self.folder / "wallets" / party / "wallet.toml", backup_folder="backups")
            if hosted:
                self.host = cleanup.enter_context(closing(
                    LocalHost(self.cluster, provers=1, proving_ms=proving_ms)))
            prepare(self.folder)
            self.cluster.run("start")
            if hosted:
                self.host.start()
            self.hosted = [self.host.add(f"m{member}", self.host.seed_of_founder(member))
                           for member in range(2 + group, 2 + group + hosted)]
            self.address = reserve_address(cleanup)
            config = self.write_config(scrape_interval, job_prefix)
            prometheus = cleanup.enter_context(subprocess.Popen(
                ["prometheus", f"--config.file={config}", f"--web.listen-address={self.address}",
                 f"--storage.tsdb.path={self.folder / 'prometheus'}", "--log.level=error"]))
            cleanup.callback(prometheus.terminate)
            eventually(self.is_serving, "Prometheus to start")
            self.push(cleanup.pop_all())

    def admin(self, party: str) -> Client:
        return Client(self.cluster.login_file(party))

    def write_config(self, scrape_interval: str | None, job_prefix: str) -> Path:
        """Fills in the example's files and targets. Each wallet has a token, and so a job."""
        config = yaml.safe_load((SOURCE / "packaging/prometheus.yml").read_text())
        config["rule_files"] = [str(RULES.with_name(name)) for name in config["rule_files"]]
        if scrape_interval:
            config["global"]["scrape_interval"] = scrape_interval
        validators, relays, wallets, hosts, archives = config["scrape_configs"]

        def aim(job: Any, pattern: str, address: str, **more: object) -> Any:
            targets = [setting(folder, address) for folder in self.folder.glob(pattern)]
            return job | more | {"static_configs": [
                {"targets": targets, "labels": {"job": job_prefix + job["job_name"]}}]}

        (self.folder / validators["tls_config"]["ca_file"]).write_text("".join(
            json.loads(file.read_text())["authority"]
            for file in self.folder.glob("validators/*/keys/validator.json")))
        jobs = [aim(validators, "validators/*", "client_listen"),
                aim(relays, "relays/*", "metrics_listen")]
        if (self.folder / "archives").exists():
            jobs.append(aim(archives, "archives/*", "metrics_listen"))
        if self.hosted:
            jobs.append(hosts | {"static_configs": [{"targets": [self.host.metrics_listen]}]})
        for party in {folder.name.partition("@")[0] for folder in self.folder.glob("wallets/*")}:
            folder = self.folder / "wallets" / party
            monitor = self.admin(party).hire("monitor")
            (folder / "token").write_text(monitor.headers["Authorization"].split()[1])
            jobs.append(aim(wallets, f"wallets/{party}*", "listen", job_name=party,
                            tls_config={"ca_file": str(folder / "authority.pem")},
                            authorization={"credentials_file": str(folder / "token")}))
        file = self.folder / "prometheus.yml"
        file.write_text(yaml.dump(config | {"scrape_configs": jobs}))
        return file

    def get(self, target: str) -> tuple[int, bytes]:
        with closing(HTTPConnection(self.address)) as connection:
            connection.request("GET", target)
            response = connection.getresponse()
            return response.status, response.read()

    def is_serving(self) -> bool:
        try:
            return self.get("/-/ready")[0] == 200
        except OSError:
            return False

    def samples(self, expression: str) -> Any:
        body = self.get(f"/api/v1/query?{urlencode({'query': expression})}")[1]
        return json.loads(body)["data"]["result"]

    def query(self, expression: str) -> list[dict[str, str]]:
        """The labels of each series that matches."""
        return [sample["metric"] for sample in self.samples(expression)]

    def await_all_up(self) -> None:
        processes = len(list(self.folder.glob("*/*/log")))
        eventually(lambda: len(self.query("up == 1")) == processes, "every process to be scraped")

    def fired(self) -> set[str]:
        """The alerts that have fired at any time."""
        return {one["alertname"].removeprefix("Pledger")
                for one in self.query('last_over_time(ALERTS{alertstate="firing"}[1h])')}
