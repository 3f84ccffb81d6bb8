"""Credits, waivers, write-offs, new rates and opened loans, by the command line."""

import json
import unittest

from lines_test import listed, wallet
from loans_test import BANK, Line, day, pick
from local_cluster import running_cluster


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


if __name__ == "__main__":
    unittest.main()
