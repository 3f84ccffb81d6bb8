"""A day's business in which every private value is planted, with mistakes and faults."""

import os
import shutil
import signal
from itertools import permutations

from described import Client
from keys import member_keys, pair_keys, validator_keys
from local_cluster import eventually, pledger
from search import LEAST_CENTS, Planted
from tapped_cluster import PARTIES, TappedCluster, config_of

# These two are public.
RAISE = "900000000000.00"
INVOICE = "AUCTIONED" * 7


def order(operation: str, ref: str, amount: str, to: str | None = None) -> dict[str, str]:
    return {"operation": operation, "ref": ref, "amount": amount} | (
        {"counterparty": to} if to else {})


class Story:
    def __init__(self, cluster: TappedCluster) -> None:
        self.cluster = cluster
        self.planted = Planted()
        self.seeds = (cluster.folder / "seeds").read_text().split()
        self.keys = [member_keys(seed) for seed in self.seeds]
        self.bank, self.rival, self.exporter = (cluster.clerk(party) for party in PARTIES)
        self.complaints: list[bytes] = []

    def play(self) -> None:
        self.plant_keys()
        self.cluster.run("start")
        self.raise_capacity()
        self.trade()
        self.work_as_clerks()
        self.run_auction()
        self.disclose()
        self.lose_machines()
        self.plant_balances()
        self.monitoring = self.cluster.monitoring()
        self.exporter("backUp")
        self.cluster.run("stop")
        self.mistype_secrets()

    def plant_keys(self) -> None:
        for party, keys, wallet in zip(PARTIES, self.keys, self.cluster.wallets):
            for name, key in keys.items():
                self.planted.key(f"{party} {name}", key)
            login = self.cluster.login(party)
            self.planted.text("first password", login["password"])
            self.planted.key("first token", login["token"].encode(), bytes.fromhex(login["token"]))
            self.planted.text("passphrase", (wallet / "passphrase").read_text())
        exchange_keys = [keys["exchange key"] for keys in self.keys]
        for sender, receiver in permutations(range(len(PARTIES)), 2):
            for name, key in pair_keys(exchange_keys, sender, receiver).items():
                self.planted.key(f"pair {name}", key)
        for validator in self.cluster.validators:
            self.planted.key("validator's keys", *validator_keys(validator).values())

    def enact(self, proposal: object) -> None:
        signatures = [bank("sign", {"proposal": proposal})["signature"]
                      for bank in (self.bank, self.rival)]
        self.bank("enact", {"proposal": proposal, "signatures": signatures})

    def raise_capacity(self) -> None:
        proposal = self.bank("propose", {"action": "raise", "amount": RAISE})["proposal"]
        shares = {self.bank: "612837465019.37", self.rival: "287162534980.63"}
        proposal["openings"] = [
            bank("takeUp", {"proposal": proposal,
                            "share": self.planted.amount("share", share)})["opening"]
            for bank, share in shares.items()]
        self.enact(proposal)

    def enter(self, clerk: Client, operation: str, amount: str, to: str | None = None,
              status: str = "committed") -> None:
        name = f"{operation} that is {status}"
        ref = self.planted.text(f"ref of {name}", f"Kestrel-{operation}-{amount[-5:]}")
        body = order(operation, ref, self.planted.amount(name, amount), to)
        answer = clerk("enterRequest", body, wait=60)
        assert answer["status"] == status, answer

    def trade(self) -> None:
        self.enter(self.bank, "grant", "473829105647.21", "exporter-0001")
        self.enter(self.exporter, "draw", "195837260418.53")
        self.enter(self.exporter, "repay", "31746205938.17")
        self.enter(self.exporter, "pay", "27510983642.89", "bank-02")
        self.enter(self.exporter, "release", "46029183757.31", "bank-01")
        self.enter(self.exporter, "draw", "829461037582.43", status="refused")
        self.fill_transactions()

    def fill_transactions(self) -> None:
        """A file of more rows than two transactions hold."""
        refs = [f"Osprey-bulk-{row:03}" for row in range(150)]
        for ref in refs[::30]:
            self.planted.text("ref in a full transaction", ref)
        sheet = "ref,type,amount\n" + "".join(f"{ref},draw,1.00\n" for ref in refs)
        begun = self.exporter("beginImport", sheet.encode())
        eventually(lambda: self.exporter("showImport", id=begun["id"])["committed"] == len(refs),
                   "the file")

    def work_as_clerks(self) -> None:
        plant, exporter = self.planted, self.exporter
        name = plant.text("clerk's name", "wilhelmina.ostrander")
        password = plant.text("clerk's password", "Marmalade Turbine 5518")
        exporter("addClerk", {"name": name, "roles": ["approve"], "password": password})
        token = plant.text("clerk's token", exporter("issueToken", name=name)["token"])
        exporter("signIn", {"name": name, "password": password})
        wrong = plant.text("wrong password", "Marmalade Turbine 5581")
        assert exporter.refusal("signIn", {"name": name, "password": wrong})["code"]

        ref = plant.text("row's ref", "Heron-row-7731")
        amount = plant.amount("row", "18273645509.11")
        exporter("setPolicy", {"approval_above": plant.amount("threshold", "17364550918.27")})
        sheet = f"ref,type,amount\n{ref},draw,{amount}\n"
        assert exporter.refusal("beginImport", f"{sheet}{ref},lend,{amount}x\n".encode())["code"]
        begun = exporter("beginImport", sheet.encode())
        eventually(lambda: exporter("listApprovals")["count"] == 1, "the row to be held")
        Client(exporter.login_file, token)("approve", {"requests": [order("draw", ref, amount)]})
        eventually(lambda: exporter("showImport", id=begun["id"])["committed"] == 1, "the import")

        other = plant.amount("mistake", "64550918273.19")
        for mistake in (order("draw", ref, other), order("draw", ref * 9, other),
                        order("draw", ref, other + "5"), order("pay", ref, other, ref)):
            assert exporter.refusal("enterRequest", mistake)["code"]
        exporter("showHistory", search=ref)
        exporter("showStatement", format="csv")

    def run_auction(self) -> None:
        self.enact(self.bank("propose", {"action": "deploy", "contract": "auction/1"})["proposal"])
        lot = self.exporter("sell", {"invoice": INVOICE, "face_value": "9", "max_bids": 2})
        self.bank("bid", {"rate": "4.25"}, id=lot["id"])
        self.exporter("closeAuction", {"winner": "bank-01"}, id=lot["id"])

    def disclose(self) -> None:
        key = self.exporter("giveViewingKey")["viewing_key"]
        self.rival("makeFullStatement", {"viewing_key": key})
        assert self.rival.refusal("makeFullStatement", {"viewing_key": key[:-1]})["code"]
        made = self.exporter("makeReceipt", {"operation": "draw", "ref": "Heron-row-7731"})
        self.rival("checkReceipt", made["receipt"])

    def lose_machines(self) -> None:
        """The leader and a wallet are killed, and the leader comes back with an empty disk."""
        status = self.cluster.status()
        leader = next(one for one in status["validators"] if one.get("role") == "leader")
        for part in (leader, status["wallets"][0]):
            os.kill(part["pid"], signal.SIGKILL)
        self.enter(self.exporter, "repay", "12093847561.29")
        shutil.rmtree(f"{leader['folder']}/data")
        self.cluster.run("start")

    def plant_balances(self) -> None:
        for clerk in (self.bank, self.exporter):
            for entry in clerk("showHistory")["entries"]:
                for name, amount in entry["balances"].items():
                    if float(amount) * 100 > LEAST_CENTS:
                        self.planted.amount(f"balance {name}", amount)

    def mistype_secrets(self) -> None:
        wallet = self.cluster.wallets[0]
        scratch = self.cluster.folder.parent
        (scratch / "seed").write_text(self.seeds[0] + "0")
        (scratch / "login.toml").write_text(self.cluster.login_file(PARTIES[0]).read_text()
                                            .replace('token = "', "token = "))
        passphrase = (wallet / "passphrase").read_text()
        (wallet / "passphrase").write_text(passphrase + "!")
        for command in (["wallet", "run", "--config", config_of(wallet)],
                        ["wallet", "balances", "--login", scratch / "login.toml"],
                        ["wallet", "init", scratch / "new", "--seed-file", scratch / "seed",
                         "--passphrase-file", wallet / "passphrase",
                         "--charter", wallet / "charter"]):
            self.complaints.append(pledger(*map(str, command), exits=1).stderr.encode())
