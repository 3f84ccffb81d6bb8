"""Open bugs of certificates, governance and commands."""

import json
import time
import unittest

from bug_case import main, staged
from known_bug import known_bug
from local_cluster import pledger
from stage import BANK, FIRMS_WALLET, RELAY, Stage, attempt, moment, need, within


class Bugs(unittest.TestCase):
    @staged()
    def test_TOOL_2_a_relay_keeps_its_certificate_for_one_that_names_no_host(
            self, stage: Stage) -> None:
        stage.start_all()
        pledger("certificate", "issue", new := stage.new_path(), "--name=relay",
                "--authority", stage.folder / "office.pem")
        new.replace(stage.folder / RELAY / "relay.pem")
        time.sleep(5)
        stage.stop(FIRMS_WALLET)
        stage.start(FIRMS_WALLET)
        firm = stage.firm
        need(firm.readiness, "the wallet to start")
        within(15, lambda: firm.readiness() == "ready")
        with known_bug("TOOL-2"):
            self.assertEqual(firm.readiness(), "ready")

    @staged(banks=2, exporters=0)
    def test_TOOL_3_a_locked_bank_loses_its_vote_once_another_has_one(self, stage: Stage) -> None:
        stage.start_all()
        first, second = stage.bank, stage.party("bank-02")
        old_key, keys, proposal = stage.new_path(), stage.new_path(), stage.new_path()
        first.command("disclose", "key", "--out", old_key)
        pledger("member", "keys", "--dir", keys, "--name", BANK, "--role=bank",
                "--replaces", old_key)
        stage.enact("lock", BANK)
        for measure in (["lock", "bank-02"], ["new-key", f"{keys}/new-key.json"]):
            second.command("govern", "propose", *measure, "--out", proposal)
            if "new-key" in measure:
                first.command("govern", "consent", proposal)
            second.command("govern", "enact", proposal, stage.sign("bank-02", proposal))
        stage.start(stage.make_wallet("renewed", keys))
        stage.party("renewed").catch_up()
        standing = stage.party("renewed")("showGovernance")
        self.assertEqual(standing["locked"], ["bank-02"])
        with known_bug("TOOL-3"):
            self.assertEqual(standing["banks"], [BANK])

    @staged("--wallets=3", exporters=4100)
    def test_TOOL_4_an_exporter_checks_a_statement_among_many_members(self, stage: Stage) -> None:
        stage.start_all()
        firm, key, statement = stage.firm, stage.new_path(), stage.new_path()
        firm.commit("draw", "INV-1", "10")
        firm.command("disclose", "key", "--out", key)
        firm.command("disclose", "statement", "--out", statement)
        words = ("disclose", "check-statement", str(statement), f"--viewing-key={key}")
        stage.bank.command(*words)
        check = stage.party("exporter-0002").attempt(*words)
        with known_bug("TOOL-4"):
            self.assertEqual(check.returncode, 0, check.stdout)

    @staged()
    def test_TOOL_5_a_raise_that_cannot_pass_is_not_listed_as_sound(self, stage: Stage) -> None:
        stage.start_all()
        bank, proposal, opening = stage.bank, stage.propose("raise", "300000"), stage.new_path()
        bank.command("govern", "take-up", proposal, "--share=300000", "--out", opening)
        pledger("govern", "attach", proposal, opening)
        posted = bank("postProposal", {"proposal": json.loads(proposal.read_text())})
        stage.firm.command("member", "lock")
        bank.catch_up()
        said = bank.attempt("govern", "approve", posted["hash"]).stdout
        sound = [each["hash"] for each in bank("showAgenda")["proposals"] if "problem" not in each]
        with known_bug("TOOL-5"):
            self.assertFalse(sound, said)

    @staged()
    def test_TOOL_7_an_interrupted_founding_step_can_be_run_again(self, stage: Stage) -> None:
        keys = stage.new_path()
        step = ("member", "keys", f"--dir={keys}", "--name=alder", "--role=bank")
        pledger(*step)
        (keys / "member.json").unlink()  # The file that it writes last.
        said = attempt(*step).stdout
        with known_bug("TOOL-7"):
            self.assertTrue((keys / "member.json").exists(), said)

    @staged(validators=3)
    def test_TOOL_8_opening_a_share_twice_gives_one_genesis(self, stage: Stage) -> None:
        keys, draft, opening, first, second = (stage.new_path() for _ in range(5))
        pledger("member", "keys", "--dir", keys, "--name=alder", "--role=bank")
        pledger("genesis", "draft", "--name=tessaly", "--capacity=100", "--out", draft,
                "--members", keys / "member.json",
                "--validators", *stage.folder.glob("validators/*/keys/validator.json"))
        for folder in (first, second):
            attempt("genesis", "open", draft, "--keys", keys, "--share=100", "--out", opening)
            pledger("genesis", "assemble", draft, opening, "--dir", folder)
        geneses = {(folder / "genesis").read_bytes() for folder in (first, second)}
        with known_bug("TOOL-8"):
            self.assertEqual(len(geneses), 1)

    @staged(banks=3, exporters=0)
    def test_TOOL_9_a_stale_signature_does_not_block_a_majority(self, stage: Stage) -> None:
        stage.start_all()
        stale = stage.sign("bank-02", stage.propose("deploy", "pledge/2"))
        proposal = stage.propose("freeze")
        done = stage.bank.attempt("govern", "enact", proposal, stage.sign(BANK, proposal), stale,
                                  stage.sign("bank-03", proposal))
        with known_bug("TOOL-9"):
            self.assertEqual(done.returncode, 0, done.stdout)

    @staged()
    def test_TOOL_10_an_extract_does_not_vouch_for_a_cancelled_acceptance(
            self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.accept(payment := firm.ask_for("INV-1", "5000"))
        firm.catch_up()
        until = moment(2)
        time.sleep(3)
        bank.command("wallet", "cancel", payment)
        need(lambda: firm("showBalances")["cash"] == "5000.00", "the cash to return")
        firm.command("disclose", "extract", "--until", until, "--out", file := stage.new_path())
        said = bank.command("disclose", "check-extract", file)
        with known_bug("TOOL-10"):
            self.assertTrue("unless an acceptance" not in said or "cancel" in said, said)

    @staged("--whole-history-mib=0", "--history-notes=100000", validators=7, exporters=0)
    def test_TOOL_11_the_audit_notices_a_folder_with_no_shards(self, stage: Stage) -> None:
        stage.start_all()
        data = stage.folder / stage.validators[0] / "data"
        stage.draw_until_coded(stage.validators[0])
        stage.stop(stage.validators[0])
        for shard in data.glob("shard-*"):
            shard.unlink()
        audit = attempt("audit", data, "--genesis", stage.folder / "genesis",
                        "--validator", stage.addresses[1])
        with known_bug("TOOL-11"):
            self.assertTrue(audit.returncode != 0 or "shard" in audit.stdout, audit.stdout)


if __name__ == "__main__":
    main()
