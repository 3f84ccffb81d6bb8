"""How much of the ledger a test cluster's wallets have read."""

import re
import tomllib
from urllib.request import urlopen

from local_cluster import LocalCluster


def feed_bytes(cluster: LocalCluster) -> float:
    """All that its first relay has served since it started."""
    settings = tomllib.loads((cluster.folder / "relays/00/relay.toml").read_text())
    with urlopen(f"http://{settings['metrics_listen']}/metrics") as reply:
        (count,) = re.findall(r"(?m)^pledger_relay_feed_bytes_total (\S+)", reply.read().decode())
    return float(count)
