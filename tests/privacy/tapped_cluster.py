"""A real cluster that logs everything, with a tap on every link between its parts."""

import os
import tomllib
from http.client import HTTPConnection, HTTPSConnection
from pathlib import Path
from typing import Any

from described import Client
from local_cluster import LocalCluster
from promises.program import configure
from taps import Taps, client_tls

PARTIES = ["bank-01", "bank-02", "exporter-0001"]
PACKETS = "packets"


def settings_of(folder: Path) -> Any:
    return tomllib.loads(config_of(folder).read_text())


def config_of(folder: Path) -> Path:
    return folder / f"{folder.parent.name[:-1]}.toml"


class TappedCluster(LocalCluster):
    def __init__(self) -> None:
        os.environ["PLEDGER_LOG_LEVEL"] = "trace"
        super().__init__(exporters=1, banks=2)
        self.taps = Taps()
        self.validators, self.relays = (sorted(self.folder.glob(f"{kind}/*"))
                                        for kind in ("validators", "relays"))
        self.wallets = [self.folder / "wallets" / party for party in PARTIES]
        for validator in self.validators:
            self.tap_peers(validator)
        for relay in self.relays:
            self.tap_validators(relay)
        for wallet in self.wallets:
            self.tap_relays(wallet)

    def tap(self, name: str, target: str, server: Path, client: Path | None = None) -> str:
        """Both real ends' packets are recorded too, one on each side of the tap that opens TLS."""
        inner = self.taps.open(name, self.taps.open(PACKETS, target), server, client)
        return self.taps.open(PACKETS, inner)

    def tap_peers(self, validator: Path) -> None:
        configure(config_of(validator), peers=[
            self.tap("peers", settings_of(peer)["peer_listen"], peer / "keys/certificate.pem",
                     validator / "keys/certificate.pem") for peer in self.validators])

    def tap_validators(self, relay: Path) -> None:
        configure(config_of(relay), validators=[
            self.tap(f"to {one.name}", settings_of(one)["client_listen"],
                     one / "keys/certificate.pem") for one in self.validators])

    def tap_relays(self, wallet: Path) -> None:
        configure(config_of(wallet), relays=[
            self.tap("members", settings_of(relay)["listen"],
                     relay / settings_of(relay)["certificate"], wallet / "member.pem")
            for relay in self.relays])

    def clerk(self, party: str) -> Client:
        client = Client(self.login_file(party))
        client.address = self.tap("clerks", client.address,
                                  self.folder / "wallets" / party / "server.pem")
        return client

    def monitoring(self) -> dict[str, bytes]:
        """What each part tells those who watch it."""
        pages = {}
        for validator in self.validators:
            for path in ("/metrics", "/v1/status"):
                pages[validator.name + path] = get(HTTPSConnection(
                    settings_of(validator)["client_listen"], context=client_tls(None, None)), path)
        for relay in self.relays:
            pages[f"relay {relay.name}"] = get(
                HTTPConnection(settings_of(relay)["metrics_listen"]), "/metrics")
        for party in PARTIES:
            pages[party] = Client(self.login_file(party))("showMetrics").encode()
        return pages

    def close(self) -> None:
        super().close()
        self.taps.close()


def get(connection: HTTPConnection, path: str) -> bytes:
    connection.request("GET", path)
    response = connection.getresponse()
    assert response.status == 200, f"{path} answered {response.status}"
    page = response.read()
    connection.close()
    return page
