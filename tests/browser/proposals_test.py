"""What becomes of proposals, as a bank's approver sees it."""

import json
import unittest
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timedelta, timezone
from typing import Any

from clerk_case import ClerkCase
from promises.processes import wrong_clock
from promises.program import PLEDGER, run

ALDER, BIRCH = "bank-01", "bank-02"


class ProposalsTest(ClerkCase):
    exporters = 2
    banks = 2

    def post(self, bank: str = ALDER, **measure: str) -> Any:
        return self.api(bank)("postProposal", self.api(bank)("propose", measure))

    def restart(self, prefix: Sequence[str] = ()) -> None:
        self.cluster.run("stop", "--only", f"wallets/{ALDER}")
        run(*prefix, PLEDGER, "cluster", "start", self.cluster.folder)

    def test_a_voided_proposal_says_so_and_goes_again(self) -> None:
        page = self.page
        first, _ = (self.post(action="suspend", member=f"exporter-000{n}") for n in (1, 2))
        self.api(BIRCH)("signPosted", id=first["hash"])
        self.start_as(ALDER)
        page.go("Governance")
        page.expect("Nobody is suspended", "#barred")
        page.click(f"Sign: {first['description']}")
        page.agree()
        page.expect("Suspended: exporter-0001$", "#barred")
        page.expect(r"exporter-0001\s+Enacted", "#closed")
        page.expect(r"exporter-0002\s+Voided\s*Another act", "#closed")
        page.look("closed-proposals")

        page.click("Propose again", "#closed")
        page.agree()
        page.expect("(?s)exporter-0002.*Signed by nobody yet", "#agenda")
        page.persist(lambda: "Propose again" not in page.text("#closed"), "the offer to go")
        [again] = (one for one in self.api()("showAgenda")["proposals"]
                   if "exporter-0002" in one["description"])
        for bank in (ALDER, BIRCH):
            self.api(bank)("signPosted", id=again["hash"])
        page.expect("Suspended: exporter-0001, exporter-0002", "#barred")

        # The posts' slots have been used again, so this comes from the wallet's store.
        before = self.api()("listClosedProposals")
        self.restart()
        self.assertEqual(self.api()("listClosedProposals"), before)

    def test_of_two_posts_of_one_measure_every_bank_is_offered_the_same(self) -> None:
        twins = [self.post(bank, action="deploy", contract="twin/1") for bank in (ALDER, BIRCH)]
        for bank in (BIRCH, ALDER):
            self.start_as(bank)
            self.page.go("Governance")
            self.page.expect("twin/1", "#agenda")
            self.assertEqual(self.page.text("#agenda").count("twin/1"), 1)
            self.page.click(f"Sign: {twins[0]['description']}")
            self.page.agree()
            self.page.persist(lambda: "Sending" not in self.page.text("#agenda"), "the signature")
        self.page.expect(r"twin/1\s+Enacted", "#closed")

    def test_a_voided_admission_goes_again_without_those_who_are_members(self) -> None:
        self.party = ALDER
        for name in ("loom", "kiln"):
            run(PLEDGER, "member", "keys", "--dir", self.folder / name, f"--name={name}",
                "--role=exporter")
        posted = []
        for names in (["loom", "kiln"], ["loom"]):
            file = self.folder / f"admit-{len(names)}.json"
            self.command("govern", "propose", "admit",
                         *(self.folder / name / "member.json" for name in names), "--out", file)
            posted.append(json.loads(self.command("govern", "post", file, "--json")))
        for bank in (ALDER, BIRCH):
            self.api(bank)("signPosted", id=posted[1]["hash"])
        self.start_as(ALDER)
        self.page.go("Governance")
        self.page.click("Propose again: Admit kiln")
        self.page.agree()
        self.page.expect("Admit exporter kiln", "#agenda")
        self.assertNotIn("loom", self.page.text("#agenda"))
        self.page.persist(lambda: "Propose again" not in self.page.text("#closed"), "no offer")
        [again] = self.api()("showAgenda")["proposals"]
        for bank in (ALDER, BIRCH):
            self.api(bank)("signPosted", id=again["hash"])

    def test_an_expired_proposal_says_so(self) -> None:
        soon = datetime.now(timezone.utc) + timedelta(hours=1)
        self.post(action="deploy", contract="late/1", expires=soon.isoformat())
        self.restart(wrong_clock(2 * 3600))
        self.addCleanup(self.restart)
        self.start_as(ALDER)
        self.page.go("Governance")
        self.page.expect(r"late/1\s+Expired", "#closed")

    def test_signatures_that_are_given_at_once_are_all_posted(self) -> None:
        posted = [self.post(action="deploy", contract=f"both/{n}") for n in range(4)]
        with ThreadPoolExecutor() as approvers:
            signed = [approvers.submit(self.api(ALDER), "signPosted", id=one["hash"])
                      for one in posted]
        self.assertEqual([one.result()["signed"] for one in signed], [[ALDER]] * 4)

        self.start_as(BIRCH)
        self.page.go("Governance")
        for one in posted:
            self.page.click(f"Sign: {one['description']}")
            self.page.agree()
        for n in range(4):
            self.page.expect(rf"both/{n}\s+Enacted", "#closed")

    def test_without_its_bank_a_proposal_lapses(self) -> None:
        """It runs last, since it locks a bank."""
        posted = self.post(BIRCH, action="freeze")
        self.api(BIRCH)("lockSelf")
        self.start_as(ALDER)
        self.page.go("Governance")
        self.page.expect(rf"{posted['description']}\s+Lapsed", "#closed")
        self.page.expect(f"Locked: {BIRCH}", "#barred")


if __name__ == "__main__":
    unittest.main()
