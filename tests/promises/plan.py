"""Which promises a run is meant to try. It fails if one of them meets no case."""

from collections.abc import Collection

from promises import loan_checks, wire_checks
from promises.record import Plan, Tape
from promises.report import CHECKS

# The promises that meet a case only on some occasion. Every run must try all the others.
NEEDING = {
    "splits": ["minorities_refuse"],  # Of which the harness says who was cut off.
    "ended-tokens": ["ended_tokens_stay_ended"],
    "host-group": ["sessions_last"],
    "audits": ["audits_agree", "coded_history_is_served"],
    "coded-history": ["coded_history_is_served"],
    "acts": ["acts_pass_once", "acts_need_a_majority", "overtaken_proposals_stay_void",
             "posts_are_shown", "old_keys_read_nothing_new", "totals_open_to_the_cent"],
    "loans": [check.__name__ for check in loan_checks.CHECKS],
    "hub": [check.__name__ for check in wire_checks.CHECKS],
    "sign-on": ["sign_ons_last_until_removal"],
    "no-other-load": ["totals_open_to_the_cent"],
}


def state_plan(tape: Tape, occasions: Collection[str]) -> None:
    spared = {name for occasion, names in NEEDING.items() if occasion not in occasions
              for name in names}
    tape.add(Plan([check.__name__ for check in CHECKS if check.__name__ not in spared]))
    print("This run must try every promise but these:", ", ".join(sorted(spared)) or "none",
          flush=True)
