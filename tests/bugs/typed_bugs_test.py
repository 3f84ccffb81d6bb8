"""Bugs of what a wallet takes from a file or a command."""

import unittest
from pathlib import Path

from bug_case import main, staged
from promises.program import PATIENCE_S, PLEDGER
from stage import FIRM, Stage, need


def file_with(stage: Stage, *rows: str) -> Path:
    (file := stage.new_path().with_suffix(".csv")).write_text(
        "\n".join(("Reference,Operation,Amount,Counterparty", *rows)), "utf-8")
    return file


class Bugs(unittest.TestCase):
    @staged()
    def test_ANSWER_25_a_locked_wallet_takes_no_new_file(self, stage: Stage) -> None:
        stage.start_all()
        firm = stage.firm
        firm.command("import", earlier := file_with(stage, "INV-7,draw,5,"))
        firm.command("member", "lock")
        firm.await_readiness("locked")
        self.assertIn("1 of 1 committed", firm.command("import", earlier))
        new = stage.spawn(PLEDGER, "import", file_with(stage, "INV-8,draw,5,"),
                          "--login", firm.login_file)
        self.assertEqual(new.wait(PATIENCE_S), 1)
        self.assertIn("locked", new.communicate()[0])
        self.assertEqual(len(firm("listImports")["imports"]), 1)

    @staged()
    def test_ANSWER_25_an_import_ends_if_its_party_is_locked_meanwhile(self, stage: Stage) -> None:
        stage.configure(f"wallets/{FIRM}", proving_ms=1000, provers=1)
        stage.start_all()
        firm = stage.firm
        rows = (f"INV-{number},draw,0.01," for number in range(20_000))
        command = stage.spawn(PLEDGER, "import", file_with(stage, *rows),
                              "--login", firm.login_file)
        need(lambda: firm("listImports")["imports"], "the file")
        stage.enact("lock", FIRM)
        self.assertIn("the party is locked", command.communicate(timeout=PATIENCE_S)[0])
        self.assertEqual(command.returncode, 3)

    @staged()
    def test_ANSWER_26_a_payments_id_is_read_as_any_reference_is(self, stage: Stage) -> None:
        stage.start_all()
        bank = stage.bank
        ids = [stage.firm.ask_for(f"INV-{number}", "10") for number in range(3)]
        need(lambda: bank("showPayment", id=ids[-1]), "the payments")
        typed = ["'" + each.lower().replace("-", "\N{EN DASH}") for each in ids]
        bank.command("wallet", "accept", typed[0])
        bank.commit("accept", typed[1])
        bank.command("import", file_with(stage, f"{typed[2]},accept,10,{FIRM}"))
        bank.commit("pay", "WIRE-88", "10", FIRM, loan=typed[2])
        bank.commit("cancel", typed[0])
        self.assertEqual([bank("showPayment", id=each)["status"] for each in ids],
                         ["returned", "accepted", "accepted"])
        self.assertEqual([loan["id"] for loan in bank("listLoans", status="open")["loans"]],
                         [ids[1]])


if __name__ == "__main__":
    main()
