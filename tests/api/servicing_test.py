"""Credits, waivers, write-offs, new rates and opened loans, by the command line."""

import json
import random
import unittest
from itertools import pairwise

import QuantLib as ql

from lines_test import listed, wallet
from loans_test import BANK, OFFSET, Line, day, pick
from local_cluster import running_cluster


def coupon(principal: float, percent: float, first: int, end: int, basis: ql.DayCounter) -> float:
    start, stop = (ql.DateParser.parseISO(day(each)) for each in (first, end))
    return float(ql.FixedRateCoupon(stop, principal, percent / 100, basis, start, stop).amount())


class ServicingTest(unittest.TestCase):
    def test_each_command_of_the_manual(self) -> None:
        line = Line(self.enterContext(running_cluster(exporters=1)), 1)
        for number, ref in enumerate(("INV-7", "INV-9", "INV-12", "BAD")):
            line.lend(ref, "3600", 30 + number, paid_out=-10)  # Each owes 6.50 of interest.

        line.by_bank(*"pay WIRE --wired 7300 --invoice INV-9 --invoice INV-7".split(),
                     "--hold-surplus")
        self.assertEqual(listed(line.bank, "lines")[0]["credit"], "87.00")
        line.by_bank(*"apply-credit CREDIT 86.50 --invoice INV-12".split())
        line.by_bank(*"wire-back TOO-MUCH 0.51".split(), exits=2)
        line.by_bank(*"wire-back BACK 0.50".split())
        self.assertNotIn("credit", line.bank("listLines")["lines"][0])
        line.by_bank(*"waive INTEREST --invoice BAD --interest 1.50".split())
        line.by_bank(*"waive RESIDUE 0.03 --invoice INV-12".split())
        line.by_bank(*"reprice RATE --invoice BAD --new-rate 10 --value-date".split(), day(-4))

        asked = wallet(line.mill, "draw-and-pay", "OLD", "360", "--to", BANK, "--json")
        opened = json.loads(asked)["pay"]["payment"]["id"]
        self.assertIn("Do not wire", wallet(line.bank, "open-loan", opened, "--value-date",
                                            day(-400)))
        loans = line.loans()
        self.assertEqual({ref: loan["owed"] for ref, loan in loans.items()}, {
            "INV-7": "0.00", "INV-9": "0.00", "INV-12": "3519.97", "BAD": "3606.40",
            "OLD": "386.00"})

        line.by_bank(*"write-off LOSS --invoice BAD".split())
        bad = line.bank("showLoan", id=loans["BAD"]["id"])
        self.assertEqual(pick(bad, "status", "first_rate", "rate", "interest_waived"),
                         ["written_off", "6.5", "10", "1.50"])
        statement = line.bank("showLineStatement", member=line.name)
        self.assertEqual(statement["waived"], {"interest": "1.50", "fees": "0.00"})
        self.assertEqual(len(line.bank("listPaybacks")["paybacks"]), 5)

    def test_interest_across_repricings_is_what_quantlib_gives(self) -> None:
        cluster, dice = self.enterContext(running_cluster(exporters=2)), random.Random(71)
        for number, name, basis in (1, "act/360", ql.Actual360()), (2, "act/365f",
                                                                    ql.Actual365Fixed()):
            line, principal = Line(cluster, number), dice.randrange(10**6, 10**7) / 100
            line.by_bank("terms", name, "--rate=6.5", "--late-margin=2", "--basis", name,
                         f"--utc-offset={OFFSET}")
            line.lend("LOAN", f"{principal:.2f}", 20, paid_out=-300)
            rates, repaid = {-300: 6.5}, {}
            for first in sorted(dice.sample(range(-299, 0), 3)):
                rates[first], repaid[first + 1] = dice.randrange(200_000) / 10**4, 1234.56
                line.by_bank("reprice", f"R{number}{first}", f"--new-rate={rates[first]}",
                             "--value-date", day(first))
                line.by_bank("pay", f"W{number}{first}", "1234.56", "--different",
                             "--value-date", day(first + 1))
            for on in dice.sample(range(-299, 900), 40):
                days = sorted(each for each in {*rates, *repaid, 20, on} if each <= on)
                interest = sum(coupon(
                    principal - sum(sum_ for when, sum_ in repaid.items() if when <= first),
                    rates[max(when for when in rates if when <= first)] + 2 * (first >= 20),
                    first, end, basis) for first, end in pairwise(days))
                (loan,) = line.bank("listLoans", member=line.name, on=day(on))["loans"]
                self.assertEqual(loan["interest"], f"{interest:.2f}", day(on))


if __name__ == "__main__":
    unittest.main()
