"""The API of real wallets on a real cluster, held against its description."""

import json
import subprocess
import sys
import unittest
from decimal import Decimal

from described import DESCRIPTION, HOSTS_TAGS, OPERATIONS, Client, validate
from local_cluster import SOURCE, LocalCluster, eventually, pledger, running_cluster
from promises.program import PATIENCE_S

PASSWORD = "a long enough password"


def draw(ref: str, amount: str) -> dict[str, str]:
    return {"operation": "draw", "ref": ref, "amount": amount}


class ApiTest(unittest.TestCase):
    cluster: LocalCluster

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(running_cluster(exporters=3))

    def admin(self, party: str) -> Client:
        return Client(self.cluster.login_file(party))

    def test_every_described_operation_answers_as_described(self) -> None:
        Client.succeeded.clear()
        admin = self.admin("exporter-0001")
        for part in (self.enter_requests, self.deal_with_a_bank, self.import_and_approve,
                     self.read_reports, self.manage_clerks, self.enter_many):
            part(admin)
        for operation_id in ("showLive", "showReady", "showMetrics", "backUp", "showBackups",
                             "listAuditTrail", "listPaybacks", "listUnconfirmed", "showLastKnown",
                             "downloadBackup", "showAgeing", "showJournal"):
            admin(operation_id)
        admin("setLoanPolicy", admin("showLoanPolicy"))
        admin("confirmRecovery", {"last": admin("showRecovery")["last"]})
        # tests/consortium, tests/hosting, tests/hub, tests/security and wallet_group_test.py
        # call the others.
        self.assertEqual(admin("showSession")["release"], pledger("--version").stdout.split()[1])
        self.assertEqual(Client.succeeded, {
            name for name, operation in OPERATIONS.items()
            if not {"consortium", "group", "hub", "sign-on", *HOSTS_TAGS}
            & {*operation.get("tags", [])}})

    def enter_many(self, admin: Client) -> None:
        orders = [{"operation": "draw", "ref": "MANY", "amount": amount} for amount in "12"]
        answers = admin("enterRequests", {"requests": orders}, wait=60)
        self.assertEqual([(one["index"], one["status"]) for one in answers], [(1, 409), (0, 200)])

    def enter_requests(self, admin: Client) -> None:
        first = admin("enterRequest", draw("inv-1", "400.5"), wait=60)
        self.assertEqual((first["status"], first["amount"]), ("committed", "400.50"))
        self.assertEqual(admin("enterRequest", draw("INV-1", "400.50")), {**first, "repeat": True})
        self.assertEqual(admin.refusal("enterRequest", draw("inv-1", "4"))["code"], "conflict")
        admin("enterRequest", draw("huge", "2000000"))
        refused = admin("showRequest", operation="draw", ref="huge", wait=60)
        self.assertEqual(refused["reason"]["code"], "no_room")
        grant = {**draw("g", "10"), "operation": "grant", "counterparty": "exporter-0001"}
        self.admin("bank-01")("enterRequest", grant, wait=60)
        eventually(lambda: admin("showBalances")["limit"] == "1000010.00", "the grant")
        self.assertEqual(admin("listPending")["count"], 0)
        self.assertEqual(admin("listMembers")["members"][0]["name"], "bank-01")
        found = admin("listMembers", search=" PORTER-000", limit=2)
        self.assertEqual([one["name"] for one in found["members"]],
                         ["exporter-0001", "exporter-0002"])
        rest = admin("listMembers", after=found["next_after"])
        self.assertEqual(found["members"] + rest["members"],
                         admin("listMembers", role="exporter")["members"])
        self.assertIsNone(rest["next_after"])
        self.assertEqual(admin("listMembers", search="exporter", role="bank")["members"], [])

    def deal_with_a_bank(self, _: Client) -> None:
        """lines_test.py tells the whole story."""
        mill, bank = self.admin("exporter-0003"), self.admin("bank-01")
        for ref, answer in (("P-1", "acceptPayments"), ("P-2", "returnPayments")):
            mill("drawAndPay", {"ref": ref, "amount": "5", "counterparty": "bank-01"}, wait=60)
            payment = mill("listPayments")["payments"][0]["id"]
            bank(answer, {"ids": [payment]}, wait=60)
        self.assertEqual(bank("showPayment", id=payment)["status"], "returned")
        self.assertEqual(bank("listLines")["totals"]["paid_out"], "5.00")
        bank("listUnpaidCharges")
        loan = bank("showLoan", id=bank("listLoans")["loans"][0]["id"])
        bank("showLineStatement", member=loan["member"])

    def import_and_approve(self, admin: Client) -> None:
        early = admin("beginImport", b"ref,type,amount\nE,repay,9999\n")["id"]
        eventually(lambda: admin("showImport", id=early)["refused"] == 1, "the refusal")
        retry = admin("retryImport", id=early)["id"]
        eventually(lambda: admin("showImport", id=retry)["refused"] == 1, "the second refusal")
        admin("setPolicy", {"approval_above": "1000"})
        admin("setImportPolicy", admin("showImportPolicy"))
        self.assertEqual(admin("showPolicy"), {"approval_above": "1000.00"})
        sheet = b"ref,type,amount\nA,draw,5\nB,draw,2000\nC,draw,3000\ninv-1,draw,9\n"
        self.assertEqual(admin.refusal("beginImport", sheet + b"D,draw,x\n")["rows"][0]["row"], 6)
        self.assertEqual(admin("previewImport", sheet)["need_approval"], 2)
        begun = admin("beginImport", sheet, name="today.csv")
        eventually(lambda: admin("listApprovals")["count"] == 2, "rows to be held")
        second = admin.hire("second", "approve")
        waiting = second("listImportApprovals", id=begun["id"])["rows"]
        self.assertEqual([row["ref"] for row in waiting], ["B", "C"])
        second("approve", {"requests": [draw("B", "2000")]})
        second("reject", {"requests": [draw("C", "3000")]})
        eventually(lambda: admin("showImport", id=begun["id"])["committed"] == 2, "the import")
        rows = admin("listSetbacks", id=begun["id"])["rows"]
        self.assertEqual([(row["row"], row["reason"]["code"]) for row in rows],
                         [(4, "rejected"), (5, "conflict")])
        self.assertTrue(admin("beginImport", sheet)["repeat"])
        self.assertEqual(len(admin("listImports")["imports"]), 3)
        self.assertIn('"5","draw","INV-1","","9.00","conflict"',
                      admin("downloadImportResult", id=begun["id"]))
        admin("enterRequest", draw("W", "4000"))
        self.assertTrue(admin("withdraw", {"requests": [draw("W", "4000")]})["final"])
        no_policy = {"approval_above": None}
        self.assertEqual(admin.refusal("setPolicy", no_policy)["code"], "needs_consent")
        second("decline", second("listChanges")["changes"][0])
        for why in ("second declined", "must consent"):
            self.assertIn(why, admin.refusal("setPolicy", no_policy)["message"])
        second("consent", second("listChanges")["changes"][0])
        admin("setPolicy", no_policy)

    def read_reports(self, admin: Client) -> None:
        entries = admin("showHistory")["entries"]
        self.assertEqual(entries[0]["balances"]["drawn"], "2405.50")
        self.assertEqual(admin("showSeries", points=2)["points"][0]["drawn"], "0.00")
        statement = admin("showStatement")
        self.assertEqual(sum(Decimal(entry["change"]["drawn"]) for entry in statement["entries"]),
                         Decimal(statement["closing"]["drawn"]))
        self.assertIn('"closing balance"', admin("showStatement", format="csv"))
        event = admin("streamEvents", after=entries[1]["sequence"]).splitlines()
        self.assertEqual(event[0], f"id: {entries[0]['event_id']}")
        validate(json.loads(event[1][5:]), DESCRIPTION["components"]["schemas"]["Entry"])

    def manage_clerks(self, admin: Client) -> None:
        clerk = admin.hire("third")
        admin("changeClerk", {"roles": ["enter"], "password": PASSWORD}, name="third")
        self.assertEqual(clerk("showSession")["roles"], ["view", "enter"])
        clerk("changePassword", {"password": PASSWORD, "new_password": PASSWORD + "!"})
        clerk("signIn", {"name": "Third", "password": PASSWORD + "!"})
        clerk("signOut")
        admin("revokeToken", name="third")
        self.assertEqual(clerk.refusal("showSession")["code"], "not_signed_in")
        admin("removeClerk", name="third")
        events = admin.hire("siem", "audit")("listSecurityEvents", limit=1000)["events"]
        self.assertLessEqual({"sign_in.succeeded", "clerk.removed", "data.exported"},
                             {event["type"] for event in events})
        admin("removeClerk", name="siem")
        clerks = [{"name": c["name"], "roles": c["roles"]} for c in admin("listClerks")["clerks"]]
        admin("confirmRestore", {"clerks": clerks, **admin("showPolicy")})
        self.assertEqual([c["name"] for c in admin("listClerks")["clerks"]], ["admin", "second"])

    def test_the_sample_client_draws_once_however_often_it_runs(self) -> None:
        command = [sys.executable, str(SOURCE / "examples/client.py"),
                   str(self.cluster.login_file("exporter-0002")), "order 7", "12.50"]
        for _ in range(2):
            self.assertEqual(subprocess.check_output(command, text=True, timeout=PATIENCE_S),
                             "committed\ndrawn: 12.50\n")

    def test_an_oversized_upload_is_refused_before_it_is_sent(self) -> None:
        admin = self.admin("exporter-0002")
        connection = admin.connect()
        self.addCleanup(connection.close)
        connection.request("POST", "/v1/imports", None,
                           {**admin.headers, "Content-Length": str((16 << 20) + 1)})
        response = connection.getresponse()
        self.assertEqual((response.status, json.load(response)["error"]["code"]),
                         (413, "body_too_large"))

    def test_no_private_value_reaches_the_metrics_or_the_wallets_files(self) -> None:
        admin = self.admin("exporter-0003")
        admin("addClerk", {"name": "planted-clerk", "password": "planted-password"})
        admin("enterRequest", draw("PLANTED-REF", "73195.11"), wait=60)
        admin.refusal("enterRequest", draw("PLANTED-REF", "73195.12"))
        admin("backUp")
        places = {str(path): path.read_bytes() for path in self.cluster.folder.glob("wallets/**/*")
                  if path.is_file()}
        places["metrics"] = admin("showMetrics").encode()
        self.assertTrue(any(name.endswith("wallet.db") for name in places))
        for name, content in places.items():
            for planted in (b"planted-", b"PLANTED-", b"73195.1", (7319511).to_bytes(8, "little")):
                self.assertFalse(planted in content, f"{planted!r} is in {name}")


if __name__ == "__main__":
    unittest.main()
