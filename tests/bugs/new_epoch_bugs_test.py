"""Validators that come late to the epoch that a recovery has begun."""

import unittest

from bug_case import main, staged
from local_cluster import validator_name
from stage import Stage, need


class Bugs(unittest.TestCase):
    @staged(validators=6)
    def test_EPOCH_1_a_sound_act_outlasts_a_change_of_the_voters(self, stage: Stage) -> None:
        stage.start_all()
        *prompt, late = survivors = stage.validators[:4]
        stage.firm.commit("draw", "INV-1", "1")
        need((stage.folder / prompt[0] / "data/certificate").exists, "a saved certificate")
        stage.kill(*stage.validators)
        stage.install_a_recovery(survivors)
        stage.start(*prompt)
        need(lambda: stage.bank("showRecovery")["epoch"] == 1, "the wallet to learn of the act")
        stage.enact("old-disks", "1")  # Or the growth would wait for the late one.
        stage.enact("validators", *stage.make_joiners(6))
        stage.start(validator_name(6))
        stage.await_status("--ready=validator-06", "--settled")
        stage.start(late)
        process = stage.processes[late]
        need(lambda: process.poll() or stage.status_of(late)["ready"], "the late one")
        self.assertIsNone(process.poll(), stage.log(late))


if __name__ == "__main__":
    main()
