"""What a majority of wrong clocks, or too much growth, could do to the ledger."""

import unittest
from datetime import datetime, timezone

from bug_case import main, staged
from promises.processes import wrong_clock
from stage import Stage, need

DAY_S = 86_400


class Bugs(unittest.TestCase):
    @staged(validators=3)
    def test_PEER_27_a_brief_jump_of_every_clock_dates_no_entry(self, stage: Stage) -> None:
        stage.start_all()
        offset = stage.write("+0")
        by_file = [word for word in wrong_clock(0) if not word.startswith("FAKETIME=")]
        by_file += [f"FAKETIME_TIMESTAMP_FILE={offset}", "FAKETIME_CACHE_DURATION=1"]
        stage.stop(*stage.validators)
        stage.start(*stage.validators, prefix=by_file)
        stage.firm.commit("draw", "BEFORE", "1")

        stage.write(f"+{20 * DAY_S}").replace(offset)
        need(lambda: all("has jumped" in stage.log(part) for part in stage.validators)
             or self.days_ahead(stage) > 1, "the clocks to jump")
        self.assertLess(self.days_ahead(stage), 1)
        need(lambda: "ahead of the majority's" in stage.status(), "the status to say so")
        stage.write("+0").replace(offset)
        need(lambda: "ahead of the majority's" not in stage.status(), "the clocks to be right")
        self.assertLess(self.days_ahead(stage), 1)

    def days_ahead(self, stage: Stage) -> float:
        """How far the date of a new entry is ahead of the true one."""
        stage.firm.commit("draw", stage.new_path().parent.name, "1")
        stage.firm.catch_up()
        dated = datetime.fromisoformat(stage.firm("showHistory")["entries"][0]["time"])
        return (dated - datetime.now(timezone.utc)).total_seconds() / DAY_S

    @staged(validators=3)
    def test_PEER_4_three_founders_may_grow_to_six_and_no_further(self, stage: Stage) -> None:
        stage.start_all()
        three, fourth = stage.make_joiners(3, 4, 5), stage.make_joiners(6)
        self.assertRaisesRegex(Exception, "at most 6 validators, and not 7", stage.propose,
                               "validators", *three, *fourth)
        stage.enact("validators", *three)
        self.assertRaisesRegex(Exception, "at most 6 validators, and not 7", stage.propose,
                               "validators", *fourth)
        stage.enact("validators", *fourth, "--remove=validator-05")


if __name__ == "__main__":
    main()
