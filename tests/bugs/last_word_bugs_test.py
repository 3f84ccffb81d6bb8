"""Which stop, resumption or terms has the last word, where a bank has two copies of its wallet."""

import time
import unittest

from bug_case import main, staged
from stage import FIRM, Party, Stage, call, need


def start_both(stage: Stage) -> tuple[Party, Party]:
    stage.start_all()
    stage.start(stage.make_wallet("copy", stage.keys_of_founder(0), "restore"))
    return stage.bank, stage.confirm_restore("copy")


class Bugs(unittest.TestCase):
    @staged()
    def test_ANSWER_15_terms_withdraw_no_later_ones_at_another_copy(self, stage: Stage) -> None:
        bank, copy = start_both(stage)
        held = []
        for party, rate in (bank, "1"), (copy, "9"):
            ann = party.hire("ann", "enter")
            party("setPolicy", {"approval_above": "100"})
            terms: dict[str, object] = {
                "operation": "terms", "ref": f"T-{rate}", "counterparty": FIRM}
            shown = ann("enterRequest", terms | {"details": {"rate": rate}})
            held.append({**terms, "details": shown["details"]})
            time.sleep(2)
        call(bank, "POST", "/v1/approvals/approve", {"requests": held[:1]})
        need(lambda: copy.outcome("terms", "T-1"), "the copy to read the first terms")
        call(copy, "POST", "/v1/approvals/approve", {"requests": held[1:]})
        status = copy.outcome("terms", "T-9")["status"]
        self.assertEqual(status, "committed")


if __name__ == "__main__":
    main()
