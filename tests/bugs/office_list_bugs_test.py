"""The office's lists of addresses, which go by id."""

import json
import unittest

from bug_case import main, staged
from local_cluster import validator_name
from stage import Stage, need


class Bugs(unittest.TestCase):
    @staged(validators=5)
    def test_PEER_26_the_list_outlasts_a_lost_joiner(self, stage: Stage) -> None:
        stage.start_all()
        survivors, lost = stage.validators[:2], stage.validators[2:]
        stage.firm.commit("draw", "INV-1", "1")
        stage.await_status("--may-fail=2")
        need((stage.folder / survivors[0] / "data/certificate").exists, "a saved certificate")
        stage.kill(*survivors)
        first, second = stage.make_joiners(5), stage.make_joiners(6)
        stage.enact("validators", *first)
        need(lambda: stage.bank("listClosedProposals")["proposals"], "the bank to read the act")
        stage.kill(*lost)
        stage.recover(survivors)
        stage.await_status()
        stage.bank.await_readiness("recovered")
        self.assertIn("validator-05", stage.bank.command("wallet", "recovery"))
        need(lambda: stage.bank.attempt("wallet", "confirm-recovery", "--yes").returncode == 0,
             "the confirmation")
        stage.enact("validators", *second)
        stage.start(validator_name(6))
        stage.await_status("--ready=validator-06")
        # As the runbook says, the office takes the lost joiner out, and appends the next.
        addresses = json.dumps([*stage.addresses, second[-1]])
        stage.status_file = stage.write(
            f'charter = "{stage.folder}/charter"\nvalidators = {addresses}\n')
        need(lambda: "3 of 3 validators answer" in stage.status(), "the joiner to be seen")


if __name__ == "__main__":
    main()
