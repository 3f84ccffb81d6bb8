"""Cases of bugs in certificates, governance and commands."""

import itertools
import json
import os
import subprocess
import time
import unittest
from collections.abc import Callable
from contextlib import closing, suppress
from functools import partial
from http.client import HTTPConnection
from pathlib import Path

from bug_case import main, staged
from described import Client, Refusal
from local_cluster import pledger
from local_host import DOMAIN
from promises.processes import wrong_clock
from promises.program import PLEDGER
from stage import BANK, FIRM, FIRMS_WALLET, RELAY, Stage, attempt, moment, need

LIFE_LEFT_S = 45  # A part must take the certificate up before it expires.


class Bugs(unittest.TestCase):
    @staged()
    def test_TOOL_2_a_relay_keeps_its_certificate_for_one_that_names_no_host(
            self, stage: Stage) -> None:
        stage.start_all()
        pledger("certificate", "issue", new := stage.new_path(), "--name=relay",
                "--authority", stage.folder / "office.pem")
        new.replace(stage.folder / RELAY / "relay.pem")
        need(lambda: "is not used" in stage.log(RELAY), "the relay to refuse it")
        stage.stop(FIRMS_WALLET)
        stage.start_all()

    @staged()
    def test_TOOL_2_a_relay_keeps_its_certificate_for_another_hosts(self, stage: Stage) -> None:
        stage.start_all()
        for looks, (host, words) in enumerate((("127.0.0.2", "is not used"),
                                               ("127.0.0.1", "now use"))):
            pledger("certificate", "issue", new := stage.new_path(), "--name=relay", "--host", host,
                    "--host=other.example", "--authority", stage.folder / "office.pem")
            new.replace(stage.folder / RELAY / "relay.pem")
            need(lambda: stage.log(RELAY).count("relay.pem") > looks, "the relay to look")
            self.assertIn(words, stage.log(RELAY))
            stage.stop(FIRMS_WALLET)
            stage.start_all()

    @staged("--wallets=1")
    def test_TOOL_2_a_host_whose_certificate_expires_is_not_ready(self, stage: Stage) -> None:
        host = stage.start_with_host()
        subprocess.run(
            [*wrong_clock(LIFE_LEFT_S - 397 * 86_400), PLEDGER, "certificate", "issue",
             new := stage.new_path(), "--name=host", f"--host={DOMAIN}", f"--host=*.{DOMAIN}",
             "--authority", stage.folder / "office.pem"], check=True)
        new.replace(host.folder / "server.pem")
        need(lambda: host.watch("/readyz") == "certificate_expired\n", "the host to say so")

    @staged()
    def test_TOOL_23_wallets_and_hosts_keep_their_certificates_for_another_hosts(
            self, stage: Stage) -> None:
        host = stage.start_with_host()

        def is_taken(folder: Path, log: Callable[[], str], *hosts: str) -> bool:
            def looks() -> list[str]:
                return [line for line in log().splitlines() if "server.pem" in line]

            before = len(looks())
            pledger("certificate", "issue", new := stage.new_path(), "--name=company",
                    *(f"--host={one}" for one in hosts), "--authority", stage.folder / "office.pem")
            new.replace(folder / "server.pem")
            need(lambda: len(looks()) > before, "a look at the new file")
            return "now use" in looks()[-1]

        at_wallet = partial(is_taken, stage.folder / FIRMS_WALLET, lambda: stage.log(FIRMS_WALLET))
        self.assertEqual([at_wallet("wallet.example"), at_wallet("mail.example"),
                          at_wallet("wallet.example", "www.example")], [True, False, True])
        at_host = partial(is_taken, host.folder, host.log)
        self.assertEqual([at_host("mail.example"), at_host(DOMAIN), at_host(f"*.{DOMAIN}"),
                          at_host(DOMAIN, f"*.{DOMAIN}")], [False, False, False, True])

    @staged()
    def test_TOOL_2_parts_keep_their_certificates_for_another_authoritys(
            self, stage: Stage) -> None:
        stage.start_all()
        pledger("certificate", "authority", other := stage.new_path(), "--name=other",
                "--public", stage.new_path())
        for part, file in ((FIRMS_WALLET, "member.pem"),
                           (stage.validators[0], "keys/certificate.pem")):
            pledger("certificate", "issue", new := stage.new_path(), "--name=mill",
                    "--host=127.0.0.1", "--authority", other)
            new.replace(stage.folder / part / file)
            need(lambda: "is not used" in stage.log(part), f"{part} to refuse it")
        stage.stop(RELAY)
        stage.start(RELAY)
        stage.firm.commit("draw", "INV-1", "10")

    @staged()
    def test_TOOL_2_parts_whose_certificates_expire_say_that_they_cannot_serve(
            self, stage: Stage) -> None:
        stage.start_all()
        keys = stage.folder / stage.validators[0] / "keys"
        for file, authority in ((keys / "certificate.pem", keys / "authority.pem"),
                                (stage.folder / RELAY / "relay.pem", stage.folder / "office.pem")):
            subprocess.run(
                [*wrong_clock(LIFE_LEFT_S - 397 * 86_400), PLEDGER, "certificate", "renew", file,
                 "--authority", authority], check=True)
        need(lambda: "cannot commit" in (said := stage.status()) and "expired certificates" in said,
             "the status to say so")

        def relays_health() -> bytes:
            with closing(HTTPConnection(stage.settings(RELAY)["metrics_listen"])) as link:
                link.request("GET", "/readyz")
                return link.getresponse().read()
        need(lambda: b"has expired" in relays_health(), "the relay to say so")

    @staged()
    def test_TOOL_3_a_bar_holds_whatever_is_unseen_in_a_name(self, stage: Stage) -> None:
        pledger("certificate", "issue", new := stage.new_path(), "--name=Cafe\u0301\ufe0f Ltd ",
                "--authority", stage.folder / "office.pem")
        new.replace(stage.folder / FIRMS_WALLET / "member.pem")
        stage.configure(RELAY, barred=["\ufeffCaf\u00e9\u00a0Ltd"])
        stage.start(*stage.validators, RELAY, FIRMS_WALLET)
        stage.firm.await_readiness("barred")

    @staged()
    def test_TOOL_5_a_bad_path_or_count_gets_a_message(self, stage: Stage) -> None:
        (loop := stage.new_path()).symlink_to(loop)
        done = attempt("certificate", "request", loop / "key", "--out", loop / "request")
        self.assertEqual(done.returncode, 1)
        self.assertIn("symbolic links", done.stdout)
        stage.configure(RELAY, threads=2**32 - 1)
        self.assertIn("from 0 to 1024",
                      attempt("relay", "run", "--config", stage.config(RELAY), "--check").stdout)

    @staged("--format=2", banks=3, exporters=0)
    def test_TOOL_5_a_posted_signature_outlasts_a_new_format(self, stage: Stage) -> None:
        stage.start_all()
        freeze = json.loads(stage.propose("freeze").read_text())
        name = stage.bank("postProposal", {"proposal": freeze})["hash"]
        stage.bank.command("govern", "approve", name)
        stage.enact("new-format", "3")
        second = stage.party("bank-02")
        for ref in ("INV-1", "INV-2"):  # The format changes at one of the next seals.
            second.commit("draw", ref, "1")
        need(lambda: second("showAgenda")["proposals"][0]["signed"], "the signature's renewal")
        second.command("govern", "approve", name)
        need(lambda: second("showBalances")["frozen"], "the freeze")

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
        self.assertEqual(check.returncode, 0, check.stdout)

    @staged()
    def test_TOOL_5_a_raise_that_cannot_pass_is_not_listed_as_sound(self, stage: Stage) -> None:
        stage.start_all()
        bank, proposal, opening = stage.bank, stage.propose("raise", "300000"), stage.new_path()
        bank.command("govern", "take-up", proposal, "--share=300000", "--out", opening)
        pledger("govern", "attach", proposal, opening)
        posted = bank("postProposal", {"proposal": json.loads(proposal.read_text())})
        stage.firm.command("member", "lock")
        need(lambda: FIRM in bank("showGovernance")["locked"], "the bank to read the lock")
        said = bank.attempt("govern", "approve", posted["hash"]).stdout
        sound = [each["hash"] for each in bank("showAgenda")["proposals"] if "problem" not in each]
        self.assertFalse(sound, said)

    @staged()
    def test_TOOL_7_an_interrupted_founding_step_can_be_run_again(self, stage: Stage) -> None:
        if subprocess.run(["strace", "true"], capture_output=True).returncode != 0:
            self.skipTest("this machine lets no process trace another")
        like = stage.folder / FIRMS_WALLET
        steps = {
            "member.json": "member keys --dir {0} --name=alder --role=bank",
            "a.crt": "certificate authority {0}/a.pem --public {0}/a.crt --name=office",
            "a.pem": "certificate request {0}/a.pem --out {0}/a.csr",
            "wallet.toml": f"wallet init {{0}} --passphrase-file {{0}}/p --charter {like}/charter "
                           f"--relay 127.0.0.1:1 --relay-authority {like}/office-certificate.pem"}
        for last, step in steps.items():
            for renames in itertools.count(1):
                words = step.format(folder := stage.new_path()).split()
                cut = f"inject=/^rename:error=ENOSPC:when={renames}"
                first = subprocess.run(
                    ["strace", "-o", stage.new_path(), "-e", cut, PLEDGER, *words],
                    env=os.environ | {"ASAN_OPTIONS": "detect_leaks=0"}, capture_output=True)
                if first.returncode == 0:
                    break
                self.assertIn(b"No space", first.stderr)
                pledger(*words)
                self.assertTrue((folder / last).exists(), step)
            self.assertGreater(renames, 2, step)
            self.assertEqual(attempt(*words).returncode, 1, step)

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
        self.assertEqual(len(geneses), 1)

    @staged(banks=3, exporters=0)
    def test_TOOL_9_a_stale_signature_does_not_block_a_majority(self, stage: Stage) -> None:
        stage.start_all()
        stale = stage.sign("bank-02", stage.propose("deploy", "pledge/2"))
        proposal = stage.propose("freeze")
        done = stage.bank.attempt("govern", "enact", proposal, stage.sign(BANK, proposal), stale,
                                  stage.sign("bank-03", proposal))
        self.assertEqual(done.returncode, 0, done.stdout)

    @staged()
    def test_TOOL_10_an_extract_does_not_vouch_for_a_cancelled_acceptance(
            self, stage: Stage) -> None:
        stage.start_all()
        bank, firm = stage.bank, stage.firm
        bank.accept(payment := firm.ask_for("INV-1", "5000"))
        bank.catch_up()
        until = moment(2)
        time.sleep(3)
        bank.command("wallet", "cancel", payment)
        need(lambda: firm("showBalances")["cash"] == "5000.00", "the cash to return")
        firm.command("disclose", "extract", "--until", until, "--out", file := stage.new_path())
        said = bank.command("disclose", "check-extract", file)
        self.assertIn("an acceptance may have been cancelled", said)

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
        self.assertRegex(audit.stdout, r"no sound shard of (\d+) of the \1 coded")

    @staged("--whole-history-mib=0", "--history-notes=100000", validators=7, exporters=0)
    def test_TOOL_11_the_audit_notices_a_peers_shard(self, stage: Stage) -> None:
        stage.start_all()
        data, peers = (stage.folder / part / "data" for part in stage.validators[:2])
        stage.draw_until_coded(*stage.validators[:2])
        stage.stop(stage.validators[0])

        def audit() -> str:
            return pledger("audit", data, "--genesis", stage.folder / "genesis",
                           "--validator", stage.addresses[1]).stdout
        self.assertNotIn("no sound shard", audit())
        first, *rest = shards = sorted(data.glob("shard-*"))
        need(lambda: all((peers / shard.name).exists() for shard in shards), "the peer's shards")
        first.write_bytes((peers / first.name).read_bytes())
        self.assertIn("no sound shard of 1 of", audit())
        owner = (data / "owner").rename(stage.new_path())  # Release 0.5 leaves none.
        self.assertIn("no sound shard of 1 of", audit())
        owner.rename(data / "owner")
        for shard in rest:
            shard.write_bytes((peers / shard.name).read_bytes())
        self.assertRegex(audit(), r"no sound shard of (\d+) of the \1 coded")

    @staged("--wallets=1")
    def test_CELL_7_a_count_and_an_error_code_are_not_invited(self, stage: Stage) -> None:
        host = stage.start_with_host()
        cells = {"Total: 3 firms", "Err:502"}
        for cell in cells:
            with suppress(Refusal):
                Client(host.folder / "operator.toml")("inviteFirms", f"Name\n{cell}\n".encode())
        names = {member["name"] for member in host.members().values()}
        self.assertFalse(cells & names)


if __name__ == "__main__":
    main()
