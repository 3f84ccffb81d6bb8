"""A founder holds a draft against the fingerprints that the others gave it by another channel."""

import json
import re
import tempfile
import unittest
from pathlib import Path

from local_cluster import pledger

MEMBERS = {"alder": "bank", "Mill & Söhne": "exporter"}


class FoundingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.lines = [self.make_keys(name, role, name) for name, role in MEMBERS.items()]
        self.lines.append(self.make_keys("alder-1", "validator", "alder-1"))
        self.list = self.folder / "founders.txt"
        self.list.write_text("\n".join(self.lines))
        self.opening = self.folder / "opening"

    def make_keys(self, name: str, role: str, folder: str) -> str:
        """Gives its line of the list."""
        verb = (["validator", "keys", "--operator=alder"] if role == "validator"
                else ["member", "keys", "--role", role])
        said = pledger(*verb, "--name", name, "--dir", self.folder / folder).stdout
        return f"{re.findall(r'fingerprint is ([-0-9a-f]+)', said)[0]} {role} {name}"

    def draft(self, *members: str, validator: str = "alder-1") -> Path:
        draft = self.folder / "draft.json"
        pledger("genesis", "draft", "--name=tessaly", "--capacity=100", "--verifiers=1",
                "--out", draft, "--validators", self.folder / validator / "validator.json",
                "--members", *(self.folder / one / "member.json" for one in members))
        return draft

    def open(self, draft: Path, *options: str | Path, exits: int = 0) -> str:
        done = pledger("genesis", "open", draft, "--keys", self.folder / "alder", "--share=100",
                       "--out", self.opening, *options, exits=exits)
        return done.stdout + done.stderr

    def expect_refusal(self, draft: Path, cause: str) -> None:
        self.assertIn(cause, self.open(draft, "--expect", self.list, exits=1))
        self.assertFalse(self.opening.exists())

    def test_a_founder_sees_every_name_with_its_fingerprint(self) -> None:
        shown = re.sub(" +", " ", self.open(self.draft(*MEMBERS))).splitlines()
        self.assertLessEqual(set(self.lines), set(shown))

    def test_a_founder_sees_how_many_operators_check_a_proof(self) -> None:
        self.assertIn("Only one operator checks", self.open(self.draft(*MEMBERS)))

    def test_the_founders_choose_the_bound_on_old_disks(self) -> None:
        for name in ("alder-2", "alder-3"):
            self.make_keys(name, "validator", name)
        draft = self.folder / "draft.json"
        drafting: list[str | Path] = [
            "genesis", "draft", "--name=tessaly", "--capacity=100", "--verifiers=1", "--out", draft,
            "--members", self.folder / "alder/member.json",
            "--validators", *self.folder.glob("*/validator.json")]
        self.assertIn("at most 1 old", pledger(*drafting, "--old-disks=2", exits=1).stderr)
        pledger(*drafting, "--old-disks=0")
        self.assertIn("old disks is 0, so a start after a power cut needs 2", self.open(draft))
        pledger("genesis", "assemble", draft, self.opening, "--dir", self.folder)
        draft.write_text(json.dumps(json.loads(draft.read_text()) | {"old_disks": 1}))
        pledger("genesis", "assemble", draft, self.opening, "--dir", self.folder, exits=1)

    def test_validators_are_shown_in_the_order_of_the_genesis(self) -> None:
        self.make_keys("alder", "validator", "second")
        shown = pledger("genesis", "draft", "--name=tessaly", "--capacity=100", "--verifiers=1",
                        "--out", self.folder / "draft.json", "--members",
                        self.folder / "alder/member.json", "--validators",
                        *(self.folder / one / "validator.json" for one in ("alder-1", "second")))
        self.assertEqual(re.findall(r" validator +(.*)", shown.stdout), ["alder-1", "alder"])

    def test_a_list_is_read_as_people_save_it(self) -> None:
        typed = ["\t".join([mark.upper(), role.title(), name]) + " "
                 for mark, role, name in (line.split(" ", 2) for line in reversed(self.lines))]
        self.list.write_text("\r\n".join(["# By telephone", "", *typed]), encoding="utf-8-sig")
        draft = self.draft(*MEMBERS)
        self.assertIn("are just those of", self.open(draft, "--expect", self.list))
        pledger("genesis", "assemble", draft, self.opening, "--dir", self.folder,
                "--expect", self.list)

    def test_a_list_that_cannot_be_read_passes_no_draft(self) -> None:
        draft = self.draft(*MEMBERS)
        self.list.write_text("\n".join(self.lines), encoding="utf-16")
        self.expect_refusal(draft, "is not UTF-8 text")
        self.list.write_text("")
        self.expect_refusal(draft, "the bank alder is not on the list")

    def test_another_key_under_a_members_name_is_refused(self) -> None:
        self.make_keys("Mill & Söhne", "exporter", "false")
        draft = self.draft("alder", "false")
        self.expect_refusal(draft, "the exporter Mill & Söhne has another fingerprint")
        self.open(draft)
        self.assertIn("another fingerprint", pledger(
            "genesis", "assemble", draft, self.opening, "--dir", self.folder,
            "--expect", self.list, exits=1).stderr)

    def test_any_other_key_or_operator_of_a_validator_is_refused(self) -> None:
        self.make_keys("alder-1", "validator", "false")
        true, false = (self.folder / one / "validator.json" for one in ("alder-1", "false"))
        other = json.loads(false.read_text()) | {"operator": "birch"}
        for field in ("signer", "envelope", "authority", "operator"):
            false.write_text(json.dumps(json.loads(true.read_text()) | {field: other[field]}))
            self.expect_refusal(self.draft(*MEMBERS, validator="false"),
                                "the validator alder-1 has another fingerprint")

    def test_a_member_that_was_slipped_in_or_left_out_is_refused(self) -> None:
        self.make_keys("sham", "bank", "sham")
        self.expect_refusal(self.draft(*MEMBERS, "sham"), "the bank sham is not on the list")
        self.expect_refusal(self.draft("alder"), "Mill & Söhne is not in the draft")

    def test_a_name_cannot_add_a_line_to_what_a_founder_sees(self) -> None:
        draft = self.draft(*MEMBERS)
        draft.write_text(draft.read_text().replace('"alder-1"', r'"alder-1\nsecond line"'))
        self.assertIn("control character", self.open(draft, exits=1))


if __name__ == "__main__":
    unittest.main()
