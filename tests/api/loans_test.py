"""Loans, terms and corrections, by the command line and the API, on a running cluster."""

import io
import json
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from functools import partial
from typing import Any

import openpyxl
from openpyxl.utils.datetime import CALENDAR_MAC_1904

from described import Client, Refusal
from lines_test import listed, rows_in, wallet
from local_cluster import LocalCluster, eventually, pledger, running_cluster

BANK = "bank-01"
# The lines have a calendar in which it is about noon, so that no test runs past midnight.
HOURS_AHEAD = 12 - datetime.now(UTC).hour
OFFSET = f"{HOURS_AHEAD:+03}:00"
TODAY: date = (datetime.now(UTC) + timedelta(hours=HOURS_AHEAD)).date()


def day(later: int) -> str:
    return str(TODAY + timedelta(days=later))


def pick(view: Any, *names: str) -> list[Any]:
    return [view[name] for name in names]


def workbook(row: dict[str, object], last_format: str) -> bytes:
    book = openpyxl.Workbook()
    book.epoch = CALENDAR_MAC_1904
    book.active.append([*row])
    book.active.append([*row.values()])
    book.active.cell(2, len(row)).number_format = last_format
    book.save(saved := io.BytesIO())
    return saved.getvalue()


class Line:
    """A new borrower's line at the bank, at 6.5% a year."""

    def __init__(self, cluster: LocalCluster, number: int, *terms: str) -> None:
        self.name = f"exporter-{number:04}"
        self.bank, self.mill = (Client(cluster.login_file(party)) for party in (BANK, self.name))
        self.by_bank("terms", f"T-{number}", "--rate", "6.5", "--basis", "act/360",
                     f"--utc-offset={OFFSET}", *terms)
        eventually(lambda: "terms" in self.mill("listLines")["borrowed"][0], "the terms")

    def by_bank(self, *words: str, exits: int = 0) -> str:
        return wallet(self.bank, *words, "--to", self.name, exits=exits)

    def payback(self, ref: str, **details: str) -> dict[str, object]:
        return {"operation": "pay", "ref": ref, "counterparty": self.name, "details": details}

    def lend(self, ref: str, amount: str, due: int, paid_out: int = 0) -> str:
        asked = wallet(self.mill, "draw-and-pay", ref, amount, "--to", BANK, "--due", day(due),
                       "--json")
        payment = str(json.loads(asked)["pay"]["payment"]["id"])
        wallet(self.bank, "accept", payment, "--value-date", day(paid_out))
        return payment

    def loans(self, *options: str) -> dict[str, Any]:
        """By reference, once both sides have the same. Only the bank knows of a write-off."""
        def seen(side: Client, other: str) -> dict[str, Any]:
            return {loan["ref"]: {**loan, "member": None, "written_off": None}
                    for loan in listed(side, "loans", "--member", other, *options)}
        eventually(lambda: seen(self.bank, self.name) == seen(self.mill, BANK), "agreement")
        return seen(self.mill, BANK)

    def close_period(self) -> str:
        return str(self.bank("showBalances", until="2148-01-01")["until"])

    def reports(self, until: str) -> list[Any]:
        sides = ((self.bank, self.name), (self.mill, BANK))
        return [answer for side, other in sides for answer in (
            side("showLineStatement", member=other, until=until),
            *(side(report, until=until) for report in (
                "listLoans", "listLines", "showAgeing", "showBalances", "showStatement",
                "showJournal")))]


class LoansTest(unittest.TestCase):
    def setUp(self) -> None:
        self.cluster = self.enterContext(running_cluster(exporters=2))

    def test_the_commands_that_outside_scripts_use(self) -> None:
        bank, mill = (Client(self.cluster.login_file(party)) for party in (BANK, "exporter-0001"))
        wallet(bank, *"terms T --to exporter-0001 --rate 6.5 --basis act/360".split())
        wallet(mill, *f"draw-and-pay INV 10000 --to {BANK} --due 2027-04-08".split())
        wallet(bank, "accept", listed(mill, "payments")[0]["id"])
        [loan] = listed(bank, "loans")
        self.assertEqual(pick(loan, "ref", "principal", "outstanding", "due"),
                         ["INV", "10000.00", "10000.00", "2027-04-08"])
        later = date.fromisoformat(loan["value_date"]) + timedelta(days=180)
        eventually(lambda: listed(mill, "loans"), "the acceptance")
        for side in (bank, mill):
            [loan] = listed(side, "loans", "--on", str(later))
            self.assertEqual(pick(loan, "days_overdue", "interest"),
                             [max(0, (later - date(2027, 4, 8)).days), "325.00"])

    def test_a_loan_from_its_terms_to_its_last_instalment(self) -> None:
        line = Line(self.cluster, 1, "--late-margin", "2.5", "--fee", "0.1")
        wallet(line.mill, "repay-unasked", "on")
        loan = line.lend("INV-1", "10000", due=60, paid_out=-30)
        figures = ("principal", "outstanding", "due", "days_overdue", "interest")
        self.assertEqual(pick(line.loans("--on", day(60))["INV-1"], *figures),
                         ["10000.00", "10000.00", day(60), 0, "162.50"])
        self.assertEqual(pick(line.loans("--on", day(70))["INV-1"], *figures)[3:], [10, "187.50"])

        first = line.payback("W-1", wired="30", invoice="inv-1")
        answer = line.bank("enterRequest", first, wait=60)
        self.assertEqual(pick(answer, "amount", "details"), ["0.00", {
            "loan": loan, "value_date": day(0), "fees": "10.00", "interest": "20.00"}])
        with ThreadPoolExecutor() as clerks:
            both = list(clerks.map(partial(line.bank, "enterRequest", wait=60),
                                   [line.payback(ref, wired="2017.09") for ref in ("W-2", "W-3")]))
        self.assertCountEqual([one["amount"] for one in both], ["1982.92", "2017.09"])
        self.assertEqual(line.loans("--on", day(60))["INV-1"]["interest"], "119.17")
        self.assertEqual(line.loans("--on", day(-1))["INV-1"]["outstanding"], "10000.00")

        self.assertIn("do not owe", line.by_bank("pay", "W-4", "--wired", "6000", exits=2))
        line.by_bank("pay", "W-4", "--wired", "5999.99", "--loan", loan, "--try-again")
        self.assertEqual(pick(line.loans()["INV-1"], "status", "owed"), ["repaid", "0.00"])
        self.assertEqual(line.bank("enterRequest", first), {**answer, "repeat": True})
        self.assertEqual(line.bank.refusal("enterRequest", first | {"ref": "W-5"})["code"],
                         "not_found")
        self.assertEqual(len(line.mill("showLoan", id=loan)["instalments"]), 4)
        eventually(lambda: line.mill("showBalances")["drawn"] == "0.00", "the repayments")

    def test_what_the_terms_and_the_calendar_do_not_allow(self) -> None:
        line = Line(self.cluster, 2, "--tenor", "90")
        asked = {"ref": "LONG", "amount": "5", "counterparty": BANK, "details": {"due": day(91)}}
        self.assertIn(day(90), line.mill.refusal("drawAndPay", asked)["message"])
        wallet(line.mill, "draw", "CASH", "10")
        self.assertIn("tenor", wallet(line.mill, "pay", "LONG", "5", "--to", BANK, "--due", day(91),
                                      exits=2))
        loan = line.lend("FITS", "5", due=90)
        self.assertEqual(line.mill.refusal("drawAndPay", asked | {"ref": "FITS"})["code"],
                         "conflict")
        for details in ({"value_date": day(3)}, {"value_date": day(-400)}, {"due": day(1)},
                        {"value_date": "2027-02-30"}, {"wired": "2"}, {"rate": "1"}, {"x": "1"},
                        {"interest": "100000000000000"}, {"loan": loan, "invoice": "FITS"}):
            order = line.payback("X", **details) | {"amount": "1"}
            refusal = line.bank.refusal("enterRequest", order)
            self.assertEqual(refusal["code"], "bad_request", details)
        line.by_bank("extend", "SOONER", "--loan", loan, "--due", day(89), exits=1)

        line.by_bank("terms", "END", "--rate", "7", "--expiry", day(-2))
        self.assertIn("expired", wallet(line.mill, "pay", "LATE", "5", "--to", BANK, exits=2))
        eventually(lambda: len(listed(line.mill, "payments", "--status=returned")) == 2, "returns")
        self.assertEqual(pick(line.mill("listLines")["borrowed"][0], "expired", "available"),
                         [True, "0.00"])
        self.assertEqual(line.loans()["FITS"]["rate"], "6.5")

    def test_corrections_need_a_second_clerk_and_change_no_closed_report(self) -> None:
        line = Line(self.cluster, 1, "--late-margin", "2.5")
        line.lend("KEPT", "3600", due=-10, paid_out=-40)
        unwired = line.lend("UNWIRED", "50", due=5)
        line.by_bank("pay", "ASTRAY", "--wired", "1028.50")
        line.by_bank("write-off", "LOSS", "70")
        line.loans()
        wallet(line.mill, "repay", "KEPT", "1000")
        closed = line.close_period()
        reports = line.reports(closed)

        second = line.bank.hire("second", "view", "approve")
        line.bank("setPolicy", {"approval_above": "9999999999999999.99"})
        for words in (("reverse", "astray"), ("cancel", unwired), ("write-back", "LOSS"),
                      ("extend", "E-1", "--invoice", "KEPT", "--due", day(9), "--to", line.name)):
            wallet(line.bank, *words, exits=3)
        self.assertEqual(line.bank("showRequest", operation="accept", ref=unwired)["wire"]["by"],
                         "unknown")
        for held in second("listApprovals")["requests"]:
            content = {name: held[name] for name in (
                "operation", "ref", "amount", "counterparty", "details") if name in held}
            second("approve", {"requests": [content]})
            answer = line.bank("enterRequest", content, wait=60)
            self.assertEqual((answer["status"], "wire" in answer), ("committed", False))
        eventually(lambda: line.bank("showRequest", operation="reverse", ref="ASTRAY")[
            "reversal"]["status"] == "done", "the refund")

        self.assertEqual(line.bank("showRequest", operation="accept", ref=unwired)["wire"]["by"],
                         "nobody")
        wallet(line.bank, "accept", unwired, exits=1)
        loans = line.loans()
        self.assertEqual(loans["UNWIRED"]["status"], "cancelled")
        self.assertEqual(pick(loans["KEPT"], "status", "owed"), ["open", "3626.00"])
        self.assertEqual(pick(line.mill("showBalances"), "drawn", "cash"), ["3650.00", "50.00"])
        self.assertEqual(line.reports(closed), reports)

        periods = [reports[0], line.bank("showLineStatement", member=line.name, **{"from": closed})]
        self.assertEqual([one["charged"]["interest"] for one in periods], ["28.50", "-2.50"])
        self.assertEqual(periods[0]["closing"], periods[1]["opening"])
        self.assertEqual(pick(periods[1]["closing"], "paid_out", "exposure"), ["3600.00"] * 2)
        payments = rows_in(line.bank("listPayments", member=line.name, format="csv"))
        self.assertEqual(sum(Decimal(row["paid out change"] or 0) for row in payments), 3600)
        accounts: Counter[str] = Counter()
        for period in ({"until": closed}, {"from": closed}):
            for row in rows_in(line.bank("showJournal", member=line.name, **period)):
                for total in (row["account"], row["entry"]):
                    accounts[total] += int(100 * Decimal(row["debit"] or "-" + row["credit"]))
        self.assertEqual({name: cents for name, cents in accounts.items() if cents}, {
            "loans receivable": 360000, "bank": -360000,
            "interest receivable": 2600, "interest income": -2600})

    def test_a_slip_in_a_loans_id_or_a_value_date_books_nothing(self) -> None:
        line = Line(self.cluster, 1)
        unwired = line.lend("UNWIRED", "50", due=5)
        kept = line.lend("KEPT", "100", due=9, paid_out=-30)
        earlier = ("pay", "W-1", "1", "--loan", unwired)
        line.by_bank(*earlier)
        line.by_bank("pay", "W-2", "1", "--value-date", day(-30))
        wallet(line.bank, "cancel", unwired)
        line.loans()
        self.assertIn("entered before", line.by_bank(*earlier))
        for order, why in (
                (line.payback("X", wired="5", loan=unwired), "is no loan"),
                (line.payback("X", due=day(9), loan=unwired) | {"operation": "extend"}, "no loan"),
                (line.payback("X", wired="5", loan=kept, value_date=day(-31)), day(-30)),
                (line.payback("X", value_date=day(-365)) | {"amount": "5"}, day(-30))):
            with self.subTest(order):
                self.assertIn(why, str(line.bank.refusal("enterRequest", order)))
        self.assertEqual(line.loans()["KEPT"]["outstanding"], "98.00")

    def test_a_second_clerk_approves_a_payback_by_its_whole_wire(self) -> None:
        line = Line(self.cluster, 1)
        line.lend("INV", "10000", due=9, paid_out=-300)
        second = line.bank.hire("second", "view", "approve")
        line.bank("setPolicy", {"approval_above": "100"})
        line.by_bank("pay", "W-1", "1", "--interest", "50", "--fees", "49")
        line.by_bank("pay", "W-2", "1", "--interest", "50", "--fees", "49.01", exits=3)
        misstated = {"requests": [line.payback("W-2") | {"amount": "1"}]}
        self.assertIn("other details", second.refusal("approve", misstated)["message"])

    def test_a_report_says_that_its_time_has_not_come(self) -> None:
        login = self.cluster.login_file(BANK)
        for report in ("loans", "ageing", "lines"):
            for until, is_early in (("2148-01-01", True), ("2020-01-01", False)):
                said = pledger("wallet", report, "--until", until, "--login", login).stderr
                self.assertEqual("not come" in said, is_early, report)

    def import_file(self, party: Client, file: bytes, answer: str = "yes") -> str:
        """Gives the result, once every row has committed."""
        asked = party.refusal("previewImport", file)
        answers = ",".join(f"{number}={choice}"
                           for number, question in enumerate(asked.get("questions", []), 1)
                           for choice in {answer, "enter"} & {*question["choices"]})
        upload = party("beginImport", file, confirm=asked.get("confirm", ""), answers=answers)
        eventually(lambda: party("showImport", id=upload["id"])["committed"] == upload["rows"],
                   "the rows")
        return str(party("downloadImportResult", id=upload["id"], format="csv"))

    def test_files(self) -> None:
        line = Line(self.cluster, 1)
        self.import_file(line.bank, workbook(
            {"Ref": "T-9", "Type": "set-terms", "To": line.name, "Amount": None, "Tenor": 9999,
             "UTC offset": OFFSET, "Rate": 0.0725}, "0.00%"))
        self.import_file(line.mill, workbook(
            {"Invoice No": "A", "Type": "draw-and-pay", "To": BANK, "Amount": 100,
             "Due Date": date(2031, 4, 8)}, "dd/mm/yyyy"))
        unclear = f"Ref,Type,To,Amount,Maturity\nB,draw-and-pay,{BANK},200,04/08/2031".encode()
        self.assertEqual(line.mill.refusal("beginImport", unclear)["code"], "needs_confirmation")
        result = self.import_file(line.mill, unclear, "day-first")
        self.assertEqual(self.import_file(line.mill, result.encode()), result)
        ids = {one["ref"]: one["id"] for one in listed(line.mill, "payments")}
        wallet(line.bank, "accept", *ids.values())
        self.assertEqual([pick(line.loans()[ref], "due", "rate") for ref in "AB"],
                         [["2031-04-08", "7.25"], ["2031-08-04", "7.25"]])

        wires = (f"Ref,Type,To,Amount,Invoice,Interest\nW-1,pay,{line.name},200.00,b,1.50\n"
                 f"W-2,pay,{line.name},30.00,a,0.00").encode()
        result = self.import_file(line.bank, wires)
        self.assertEqual(pick(line.loans()["B"], "status", "interest_paid"), ["repaid", "1.50"])
        for again in (wires, result.encode()):
            self.assertEqual(self.import_file(line.bank, again), result)
        corrections = (f"Ref,Type,To,Amount,Loan,Due\nW-1,reverse-payback,{line.name},200,,\n"
                       f"{ids['B']},cancel-acceptance,{line.name},200,,\n"
                       f"E-1,extend-loan,{line.name},,{ids['A']},2032-01-01").encode()
        wallet(line.bank, "draw", "WHILE THE REFUND IS PENDING", "200")
        result = self.import_file(line.bank, corrections)
        self.assertEqual(self.import_file(line.bank, result.encode()), result)
        self.assertEqual([pick(loan, "ref", "outstanding", "due")
                          for loan in line.loans("--status=open").values()],
                         [["A", "70.00", "2032-01-01"]])

    def test_a_file_of_wires_is_split_row_by_row(self) -> None:
        line = Line(self.cluster, 1, "--fee", "0.1")
        line.lend("INV", "10000", due=60, paid_out=-30)
        wires = "Ref,Type,To,Amount,Invoice\n" + "".join(
            f"W-00{ref},pay-wired,{line.name},{amount},INV\n"
            for ref, amount in ((71, "30.00"), (72, "1034.17"), (73, "3000.00")))
        result = self.import_file(line.bank, wires.encode())
        self.assertEqual(
            [[cell.lstrip("'") for cell in pick(row, "amount", "fees", "interest", "principal")]
             for row in rows_in(result)],
            [["30.00", "10.00", "20.00", "0.00"], ["1034.17", "", "34.17", "1000.00"],
             ["3000.00", "", "", "3000.00"]])
        self.assertEqual(self.import_file(line.bank, wires.encode()), result)
        # The result states the wires' days, so it is another file of the same requests.
        again = rows_in(self.import_file(line.bank, result.encode()))
        self.assertEqual([row | {"invoice": ""} for row in again], list(rows_in(result)))
        line.bank("previewImport", wires.encode(), expect_total="4064.17")
        respelt = line.bank.refusal("beginImport", wires.replace("W-00", "W-").encode())
        self.assertEqual(str(respelt).count("may repeat"), 3)
        self.assertEqual(line.loans()["INV"]["owed"], "6000.00")

    def test_a_file_books_and_reverses_a_wire_of_only_interest(self) -> None:
        line = Line(self.cluster, 1)
        line.by_bank("terms", "T", "--rate=7.3%", "--basis=Actual/365 Fixed",
                     f"--utc-offset={OFFSET}")
        line.lend("INV", "10000", due=60, paid_out=-30)
        for row, owed in (("pay,0.00,60.00", "10000.00"), ("reverse-payback,0.00,", "10060.00")):
            file = f"Ref,Type,Amount,Interest,To\nW,{row},{line.name}\n"
            result = self.import_file(line.bank, file.encode())
            self.assertEqual(line.loans()["INV"]["owed"], owed)
            self.assertEqual(self.import_file(line.bank, result.encode()), result)
        line.by_bank("pay", "LARGE", "9000")
        self.assertEqual(line.loans()["INV"]["outstanding"], "1000.00")  # So it is in a seal.
        with self.assertRaisesRegex(Refusal, "cannot be read"):
            line.bank("previewImport",
                      f"Ref,Type,Amount,To\nLARGE,reverse-payback,0.00,{line.name}\n".encode())

    def test_searches_find_closed_loans_as_they_stood(self) -> None:
        line = Line(self.cluster, 1)
        unwired = [line.lend(ref, "5", due=9) for ref in ("A", "AB", "B")][-1]
        line.by_bank("pay", "W", "5", "--invoice", "A")
        closed = line.close_period()
        wallet(line.bank, "cancel", unwired)
        wallet(line.bank, "reverse", "W")
        for query, now, then in (({"status": "repaid"}, [], ["A"]), ({"ref": "A"}, ["A"], ["A"]),
                                 ({"status": "cancelled"}, ["B"], [])):
            for refs, asked in ((now, query), (then, {**query, "until": closed})):
                found = line.bank("listLoans", limit=9, **asked)["loans"]
                self.assertEqual([loan["ref"] for loan in found], refs)

    def test_pages_and_searches(self) -> None:
        lines = [Line(self.cluster, number) for number in (1, 2)]
        with ThreadPoolExecutor() as clerks:
            for lent in [clerks.submit(lines[days % 2].lend, f'=L"{days}', "1", due=-days)
                         for days in range(200, 205)]:
                lent.result()
        bank = lines[0].bank

        def pages(**query: str) -> list[str]:
            page = bank("listLoans", limit=2, due_until=day(-199), **query)
            return [loan["ref"][3:] for loan in page["loans"]] + (
                pages(**{**query, "after": page["next_after"]}) if page["next_after"] else [])
        self.assertEqual(pages(status="overdue"), ["204", "203", "202", "201", "200"])
        self.assertCountEqual(pages(), pages(status="open", age="over-90"))
        self.assertEqual(pages(status="open", ref='=l"203'), ["203"])
        self.assertCountEqual(pages(member=lines[1].name), ["201", "203"])
        self.assertNotIn('"=L""', wallet(bank, "loans", "--csv"))
        ageing = bank("showAgeing", limit=1)
        self.assertEqual(pick(ageing["lines"][0], "member", "overdue"), [lines[0].name, "3.00"])
        closed = lines[0].close_period()
        self.assertEqual(bank("showAgeing", until=closed)["totals"], ageing["totals"])
        self.assertRegex(wallet(bank, "ageing"), r"in all .* 5\.00\n")

        page = bank("listLines", search="PORTER-000", limit=1, offset=1)
        self.assertEqual([page["count"], *(one["member"] for one in page["lines"])],
                         [2, lines[1].name])
        self.assertEqual(page["totals"], bank("listLines")["totals"])
        self.assertEqual(bank("listLines", until=closed)["lines"], bank("listLines")["lines"])


class BeforeTheBanksActTest(unittest.TestCase):
    def test_loans_are_kept_and_what_is_new_is_refused(self) -> None:
        cluster = self.enterContext(closing(LocalCluster(exporters=1, options=["--format=2"])))
        cluster.run("start")
        bank, mill = (Client(cluster.login_file(party)) for party in (BANK, "exporter-0001"))
        asked = {"ref": "INV", "amount": "50", "counterparty": BANK}
        refusal = mill.refusal("drawAndPay", asked | {"details": {"due": day(9)}})
        self.assertRegex("{code}: {message}".format(**refusal), "^old_format: .*`new-format`")
        wallet(bank, "accept", mill("drawAndPay", asked, wait=60)["pay"]["payment"]["id"])
        wallet(bank, "pay", "W", "20", "--to", "exporter-0001")
        for operation, details in (("reverse", None), ("terms", {"rate": "1"}),
                                   ("pay", {"wired": "1"})):
            refusal = bank.refusal("enterRequest", {
                "operation": operation, "ref": "W", "counterparty": "exporter-0001",
                "details": details})
            self.assertEqual(refusal["code"], "old_format")
        [loan] = listed(bank, "loans", "--on", day(999))
        self.assertEqual(pick(loan, "outstanding", "due", "days_overdue", "interest"),
                         ["30.00", None, 0, "0.00"])


if __name__ == "__main__":
    unittest.main()
