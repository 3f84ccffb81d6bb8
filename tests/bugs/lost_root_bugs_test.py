"""A disclosure stays true for as long as the ledger has its rows."""

import unittest
from itertools import count

from bug_case import main, staged
from stage import FIRM, FIRMS_WALLET, Stage, confirm_recovery, need

NUMBERS = count()


def work_until(stage: Stage, seal: int) -> None:
    while stage.status_of(stage.validators[-1])["certified"] < seal:
        stage.bank.commit("draw", f"D{next(NUMBERS)}", "1")


class Bugs(unittest.TestCase):
    @staged("--light", validators=5)
    def test_REPLAY_3_an_extract_outlasts_the_seal_that_rooted_its_rows(self, stage: Stage) -> None:
        stage.start_all()
        work_until(stage, 5)
        need(lambda: "reads the light feed" in stage.log(FIRMS_WALLET), "the light feed")
        stage.stop(FIRMS_WALLET)
        work_until(stage, 64)  # So it catches up by summaries, each of which has many seals.
        stage.bank.commit("grant", "LINE", "5000", FIRM)
        with stage.lost_in_a_recovery():
            work_until(stage, stage.status_of(stage.validators[-1])["certified"] + 32)
            stage.start(FIRMS_WALLET)
            stage.firm.await_readiness("ready")
            stage.firm.command("disclose", "extract", "--out", file := stage.new_path())
        confirm_recovery(stage.bank)
        self.assertIn("LINE", stage.bank.command("disclose", "check-extract", file))


if __name__ == "__main__":
    main()
