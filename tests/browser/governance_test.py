"""The banks admit a customer from their pages, with no signature passed by hand."""

import json
import unittest

from clerk_case import ClerkCase
from local_cluster import pledger


class GovernanceTest(ClerkCase):
    exporters = 3

    def test_approvers_see_whose_keys_it_names_and_the_last_signature_enacts_it(self) -> None:
        page, keys, proposal = self.page, self.folder / "loom", self.folder / "proposal.json"
        said = pledger("member", "keys", "--dir", keys, "--name=loom", "--role=exporter").stdout
        fingerprint = said.split("fingerprint is ")[1].split(".")[0]
        self.party = "exporter-0001"
        before = json.loads(self.command("govern", "show", "--json"))
        self.command("govern", "propose", "admit", keys / "member.json", "--out", proposal)
        self.command("govern", "post", proposal, exits=1)
        self.party = before["banks"][0]
        self.command("govern", "post", proposal)

        majority = before["banks"][:len(before["banks"]) // 2 + 1]
        for count, bank in enumerate(majority):
            self.start_as(bank)
            page.expect(r"Governance\s*1", "nav")
            page.go("Governance")
            signers = ", ".join(majority[:count]) or "nobody yet"
            page.expect(f"(?s)Admit exporter loom.*{fingerprint}.*Signed by {signers}", "#agenda")
            page.look("governance")
            page.click("Sign", "#agenda")
            self.assertEqual(page.agree(), "Admit exporter loom?")
            page.expect(f"Signed by .*{bank}|No proposal is open", "#agenda")
        page.expect("No proposal is open", "#agenda")
        after = json.loads(self.command("govern", "show", "--json"))
        self.assertEqual(after["members"], before["members"] + 1)

    def test_an_open_page_follows_a_suspension_and_its_end(self) -> None:
        page, party, bank = self.page, "exporter-0003", self.api("bank-01")

        def enact(measure: str) -> None:
            proposal = self.folder / f"{measure}.json"
            self.party = "bank-01"
            self.command("govern", "propose", measure, party, "--out", proposal)
            self.command("govern", "post", proposal)
            [posted] = bank("showAgenda")["proposals"]
            bank("signPosted", id=posted["hash"])

        self.start_as(party)
        page.fill("#entry", ref="inv-1", amount="12")
        enact("suspend")
        page.expect("This party is suspended")
        page.look("suspended")
        enact("reinstate")
        page.persist(lambda: "suspended" not in page.text(), "the banner to go")
        page.type("50\n")
        self.expect_answer(r"INV-1\s.*\$1,250.00.*Committed")

    def test_clerks_see_that_their_party_is_locked(self) -> None:
        self.start_as("exporter-0002")
        self.command("member", "lock")
        self.page.expect("key is locked", ".banner.trouble")
        self.page.expect(r"Available\s+\$0.00", ".tiles")
        self.enter("INV-1", "5")
        self.expect_answer("Not entered.*locked")
        self.page.look("locked")


if __name__ == "__main__":
    unittest.main()
