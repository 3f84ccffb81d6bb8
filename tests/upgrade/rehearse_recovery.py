"""A bank and its borrower run different releases through a recovery, and their loans must agree.

    rehearse_recovery.py BANKS_PLEDGER BORROWERS_PLEDGER SEED...

scripts/rehearse-upgrade runs it. The older program lays the cluster out. Each seed is one random
history, of which the recovery loses the middle third.
"""

import sys
from contextlib import ExitStack
from functools import partial
from unittest import mock

from loan_history import History, loans_of
from local_cluster import LocalCluster
from promises.program import run
from stage import BANKS_WALLET, FIRM, FIRMS_WALLET, Stage, call, need, within

STEPS = 14


def rehearse(bank: str, borrower: str, seed: int) -> None:
    older = min(bank, borrower, key=lambda program: run(program, "--version"))
    with ExitStack() as cleanup:
        with mock.patch("stage.LocalCluster", partial(LocalCluster, program=older)):
            stage = Stage(cleanup, [], validators=5)
        for part, program in ((BANKS_WALLET, bank), (FIRMS_WALLET, borrower)):
            stage.start(part, prefix=["sh", "-c", 'shift; exec "$0" "$@"', program])
        stage.start_all()
        history = History(stage.bank, stage.firm, FIRM, seed)
        history.play(STEPS)
        history.check_loans_agree("before the recovery")
        with stage.lost_in_a_recovery():
            history.play(STEPS)
            before = history.check_loans_agree("in what the recovery loses")
        for party in history.dice.sample([stage.bank, stage.firm], 2):
            party.await_readiness("recovered")
            need(lambda: call(party, "POST", "/v1/recovery/confirm", {
                "last": call(party, "GET", "/v1/recovery")[1].get("last")})[0] == 200,
                 "the confirmation")
            history.borrow()  # New work comes between what the two sides ask again.
        within(30, lambda: len(loans_of(stage.bank, FIRM)) >= before)
        history.play(STEPS)
        after = history.check_loans_agree("after the recovery")
        print(f"Seed {seed}: both sides agree on {before} loans, and then on {after}.", flush=True)


if __name__ == "__main__":
    for number in sys.argv[3:]:
        rehearse(sys.argv[1], sys.argv[2], int(number))
