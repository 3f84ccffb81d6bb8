"""Two followers that cannot reach each other, after a slip in setting them up."""

import subprocess
import tomllib
import unittest
from contextlib import closing
from pathlib import Path
from typing import Any

from local_cluster import (LocalCluster, eventually, group_status, pledger, reserve_address,
                           reserve_two_addresses, validator_name)
from promises.program import configure, serve

PARTY = "exporter-0001"


class MissingLinksTest(unittest.TestCase):
    def start(self, validators: int) -> LocalCluster:
        cluster = self.enterContext(closing(LocalCluster(1, validators=validators,
                                                         options=["--relays=1"])))
        cluster.run("start")
        return cluster

    def run_by_hand(self, kind: str, config: Path) -> subprocess.Popen[bytes]:
        process = self.enterContext(serve(kind, config, config.with_name("log")))
        self.addCleanup(process.kill)
        return process

    def test_no_validator_may_fail_while_a_peers_address_is_mistyped(self) -> None:
        cluster = self.start(3)
        cluster.run("stop")
        configs = [cluster.folder / validator_name(one) / "validator.toml" for one in range(3)]
        peers = tomllib.loads(configs[2].read_text())["peers"]
        configure(configs[2], peers=[peers[0], reserve_address(cluster.ports), peers[2]])

        def all_say(may_fail: int) -> bool:
            status = cluster.status()
            return status["can_commit"] and all(one.get("trusted") and one["may_fail"] == may_fail
                                                for one in status["validators"])

        # The first election after a whole stop needs all three, so validator 0 wins it.
        *_, mistyped = (self.run_by_hand("validator", config) for config in configs)
        eventually(lambda: all_say(0), "no margin")
        self.assertIn("it has no link to 1", cluster.run("status"))
        mistyped.kill()
        mistyped.wait()
        configure(configs[2], peers=peers)
        self.run_by_hand("validator", configs[2])
        eventually(lambda: all_say(1), "the margin")

    def test_members_on_each_others_machines_have_no_margin_and_are_not_replaced(self) -> None:
        cluster = self.start(1)
        cluster.run("stop", f"--only=wallets/{PARTY}")
        port = reserve_two_addresses(cluster.ports).partition(":")[2]
        addresses = [f"127.0.0.{host}:{port}" for host in (1, 2, 3)]
        folders = [cluster.login_file(PARTY).parent,
                   *(cluster.folder / f"member-{number}" for number in (1, 2))]

        def on_first(*words: str | Path, exits: int = 0) -> str:
            return pledger("wallet", "group", *words, "--config", folders[0] / "wallet.toml",
                           exits=exits).stderr

        def statuses() -> list[Any]:
            return [group_status(address, folders[0] / "authority.pem") for address in addresses]

        configure(folders[0] / "wallet.toml", listen=addresses[0])
        on_first("form", "--members", ",".join(addresses), "--host=localhost",
                 "--into", cluster.folder)
        for folder, address in zip(folders, (addresses[0], addresses[2], addresses[1])):
            configure(folder / "wallet.toml", listen=address)
            self.run_by_hand("wallet", folder / "wallet.toml")
        # Members 1 and 2 dial member 0 where it is, and member 2 dials itself for member 1.
        eventually(lambda: [(one.get("state"), one.get("may_fail"), one.get("no_link_to"))
                            for one in statuses()]
                   == [("trusted", 0, []), ("trusted", 0, [1]), ("trusted", 0, [2])], "no margin")
        self.assertIn(f"member 1 is running at {addresses[2]}", on_first(
            "replace", "--member=1", "--address", addresses[1], "--into", cluster.folder / "new",
            exits=1))


if __name__ == "__main__":
    unittest.main()
