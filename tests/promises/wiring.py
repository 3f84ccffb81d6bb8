"""A bank's payment hub, the administrator who keeps it set up, and the bank that debits its wires.

Nobody here has an order sent again, so no payment may ever be in two files.
"""

import json
import threading
from typing import Any
from xml.etree import ElementTree

from promises.parties import PARTIES, to_cents, to_text
from promises.record import WireFile, WiresRead
from promises.wallets import FOR_A_MARK_S, IN_FORCE, Wallet

IBAN = "DE89370400440532013000"
SETTINGS = {"accounts": [{"holder": "Bank", "iban": IBAN}], "doubts_since": "2020-01-01"}
ROLES = ["view", "enter", "approve", "administer", "settle"]
PROPOSER = "account-keeper"
BANKS = ["check-bank-1", "check-bank-2"]  # The first has a second copy, whose clerks wire.


def transfers_in(xml: str) -> list[dict[str, Any]]:
    return [{"order": one.findtext(".//{*}EndToEndId"),
             "borrower": one.findtext("{*}CdtrAcct//{*}Othr/{*}Id", "").lower(),
             "ref": one.findtext(".//{*}Ustrd", "").lower(),
             "amount": to_cents(one.findtext(".//{*}InstdAmt", ""))}
            for one in ElementTree.fromstring(xml).iterfind(".//{*}CdtTrfTxInf")]


class PaymentHub:
    def __init__(self, wallet: Wallet) -> None:
        self.wallet = wallet
        self.files = 0  # That have had a final answer.
        self.wired: dict[str, int] = {}  # Cents, by the order's id.
        self.set_up_at = -1  # The store.
        self.working = threading.Lock()  # A fault holds it to let orders gather.
        self.accounts = {"changes": [
            {"member": one.name,
             "accounts": [{"holder": one.name, "number": one.name, "bic": "CHASUS33"}]}
            for one in PARTIES if one != wallet.party]}

    def ask(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        return self.wallet.ask(method, path, body, timeout_s=FOR_A_MARK_S)

    def propose_accounts(self) -> bool:
        self.ask("POST", "/v1/clerks", {"name": PROPOSER, "roles": ["enter"]})
        status, issued = self.ask("POST", f"/v1/clerks/{PROPOSER}/token")
        return status in IN_FORCE and self.wallet.server.ask(
            "POST", "/v1/accounts/propose", json.dumps(self.accounts).encode(), FOR_A_MARK_S,
            {"Authorization": f"Bearer {issued['token']}"})[0] in IN_FORCE

    def set_up(self) -> bool:
        """Again after each restore, which may have lost any of this."""
        store = self.wallet.store
        if store != self.set_up_at and (
                self.ask("PATCH", "/v1/clerks/admin", {"roles": ROLES})[0] in IN_FORCE
                and self.ask("PUT", "/v1/hub", SETTINGS)[0] in IN_FORCE
                and self.propose_accounts()
                and self.ask("POST", "/v1/accounts/approve", self.accounts)[0] in IN_FORCE):
            self.set_up_at = store
        return self.is_set_up()

    def is_set_up(self) -> bool:
        return self.set_up_at == self.wallet.store

    def take(self, number: int) -> bool:
        """Whether the answer is final."""
        store = self.wallet.store
        status, view = self.ask("POST", "/v1/wire-files", {"ref": f"F-{number}"})
        if status == 200:
            transfers = transfers_in(view["xml"]) if view["xml"] else []
            self.wired |= {one["order"]: one["amount"] for one in transfers}
            self.wallet.tape.add(WireFile(self.wallet.party.name, self.wallet.store_since(store),
                                          view["ref"], view["message_id"], transfers))
        return status == 200 or view.get("error", {}).get("code") == "undone"

    def send_statement(self) -> bool:
        """It has every debit so far, so all but the newest are repeats."""
        debits = "".join(
            f"<Ntry><Amt Ccy='USD'>{to_text(amount)}</Amt><CdtDbtInd>DBIT</CdtDbtInd>"
            f"<Sts>BOOK</Sts><AcctSvcrRef>B{order}</AcctSvcrRef><NtryDtls><TxDtls><Refs>"
            f"<EndToEndId>{order}</EndToEndId></Refs></TxDtls></NtryDtls></Ntry>"
            for order, amount in self.wired.items())
        return self.ask("POST", "/v1/bank-files",
                        f"<Document><BkToCstmrStmt><Stmt><Acct><Id><IBAN>{IBAN}</IBAN></Id></Acct>"
                        f"{debits}</Stmt></BkToCstmrStmt></Document>")[0] == 200

    def poll(self) -> bool:
        """It asks for each file a second time, as if the first answer had been lost."""
        with self.working:
            is_final = self.take(self.files) and self.take(self.files)
            self.files += is_final
            return is_final

    def work(self) -> None:
        """It does not wait to be set up: a store that has been put back must hold its own."""
        self.poll()
        if self.set_up() and self.files % 4 == 0:
            self.send_statement()

    def has_ready_orders(self) -> bool:
        orders = self.ask("GET", "/v1/wires?status=ready")[1].get("orders", [])
        return any(not one["attention"] for one in orders)

    def close_books(self) -> bool:
        if not (self.set_up() and self.poll() and self.send_statement()) or self.has_ready_orders():
            return False
        orders: list[Any] = []
        status, page = self.ask("GET", path := "/v1/wires?limit=1000")
        while page.get("next_before"):
            orders += page["orders"]
            status, page = self.ask("GET", f"{path}&before={page['next_before']}")
        if status == 200:
            self.wallet.tape.add(WiresRead(self.wallet.party.name, orders + page["orders"]))
        return status == 200
