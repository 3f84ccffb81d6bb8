"""The office's lists of addresses, which go by id."""

import json
import unittest

from bug_case import main, staged
from known_bug import known_bug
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
        stage.kill(*lost)
        stage.recover(survivors)
        stage.await_status()
        stage.bank.await_readiness("recovered")
        need(lambda: stage.bank.attempt("wallet", "confirm-recovery", "--yes").returncode == 0,
             "the confirmation")
        stage.enact("validators", *second)
        stage.start(validator_name(6))
        stage.await_status("--ready=validator-06")
        # As the runbook says, each joiner is appended and no line is taken out.
        addresses = json.dumps([*stage.addresses, first[-1], second[-1]])
        stage.status_file = stage.write(
            f'charter = "{stage.folder}/charter"\nvalidators = {addresses}\n')
        status = stage.status()
        with known_bug("PEER-26"):
            self.assertIn("3 of 3 validators answer", status)


if __name__ == "__main__":
    main()
