"""The lists of promises and known faults name what exists, and so does every link of a page."""

import re
import subprocess
import unittest
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import yaml

from faults.schedules import FAULTS
from promises.plan import NEEDING
from promises.report import CHECKS

SOURCE = Path(__file__).parents[2]
PROMISES = (SOURCE / "tests/promises/README.md").read_text()
TESTING = "".join(
    (SOURCE / page).read_text() for page in ("docs/developers/testing.md", "tests/known-faults.md"))
CHECK_NAMES = {check.__name__ for check in CHECKS}
PAGES = [*SOURCE.glob("*.md"), *SOURCE.glob("docs/**/*.md"), *SOURCE.glob("journal/*.md"),
         *SOURCE.glob("tests/**/*.md")]
PATCHES = [*SOURCE.glob("tests/*/planted/*.patch")]


def places_for(patch: Path) -> Iterator[int]:
    """For each hunk, how often its file has the lines that it expects."""
    for change in patch.read_text().split("\n--- a/")[1:]:
        head, *hunks = change.split("\n@@")
        code = "\n" + (SOURCE / head.splitlines()[0]).read_text()
        for hunk in hunks:
            old = [line[1:] for line in hunk.splitlines()[1:] if not line.startswith("+")]
            yield code.count("\n".join(["", *old, ""]))


def links_of(page: Path) -> list[str]:
    return re.findall(r"\]\((?!https?:)([^)\s]+)\)", page.read_text())


def leads_somewhere(page: Path, link: str) -> bool:
    file, _, anchor = link.partition("#")
    target = page.parent / file if file else page
    if not anchor or not target.exists():
        return target.exists()
    headings = re.findall(r"(?m)^#+ (.*)", target.read_text().lower())
    anchors = Counter(re.sub(r"[^\w -]", "", heading).replace(" ", "-") for heading in headings)
    # Later headings with the same words are numbered from 1.
    name, _, number = anchor.rpartition("-")
    return anchor in anchors or (number.isdigit() and 0 < int(number) < anchors[name])


class Documents(unittest.TestCase):
    def test_each_check_has_its_promise(self) -> None:
        self.assertEqual(set(re.findall(r"\| `([a-z_]+)` \|", PROMISES)), CHECK_NAMES)

    def test_the_named_checks_and_faults_exist(self) -> None:
        named = set(re.findall(r"(?:checks?|fault|`,) `([a-z_]+)`", TESTING))
        self.assertLessEqual(named, CHECK_NAMES | {fault.name for fault in FAULTS})

    def test_the_plan_names_checks_and_faults_name_its_occasions(self) -> None:
        self.assertLessEqual({name for names in NEEDING.values() for name in names}, CHECK_NAMES)
        self.assertLessEqual({fault.brings for fault in FAULTS}, {"", *NEEDING})

    def test_the_named_tests_exist(self) -> None:
        code = "".join(file.read_text() for file in SOURCE.glob("src/**/*_test.cpp"))
        named = set(re.findall(r"`([A-Z]\w+)\.([A-Z]\w+)`", PROMISES + TESTING))
        self.assertTrue(named)
        self.assertEqual(named - set(re.findall(r"\((\w+),\s+(\w+)[,)]", code)), set())
        suites = re.findall(r"`(\w+)\.\*`", PROMISES + TESTING)
        self.assertEqual([suite for suite in suites if f"({suite}," not in code], [])
        paths = re.findall(r"`((?:src|tests|bench)/[^` ]+)`", PROMISES + TESTING)
        self.assertEqual([path for path in paths if not any(SOURCE.glob(path))], [])

    def test_every_planted_bug_still_applies(self) -> None:
        self.assertTrue(PATCHES)
        self.assertEqual([patch.name for patch in PATCHES if subprocess.run(
            ["git", "apply", "--check", "--unidiff-zero", patch], cwd=SOURCE).returncode], [])

    def test_every_planted_bug_fits_only_one_place(self) -> None:
        """Otherwise it takes the nearest, and becomes another bug as the code moves."""
        self.assertEqual([patch.name for patch in PATCHES if set(places_for(patch)) != {1}], [])

    def test_every_link_leads_to_a_file_and_a_heading(self) -> None:
        broken = [f"{page.relative_to(SOURCE)}: {link}" for page in PAGES
                  for link in links_of(page) if not leads_somewhere(page, link)]
        self.assertEqual(broken, [], "\n".join(broken))

    def test_the_indexes_list_every_page_and_every_entry(self) -> None:
        for index, folder in (("docs/README.md", "docs/**"), ("journal/README.md", "journal")):
            listed = {(SOURCE / index).parent / link for link in links_of(SOURCE / index)}
            pages = set(SOURCE.glob(f"{folder}/*.md")) - {SOURCE / index}
            self.assertEqual(pages - listed, set())

    def test_every_code_of_the_api_has_its_remedy(self) -> None:
        description = yaml.safe_load((SOURCE / "docs/openapi.yaml").read_text())
        schemas = description["components"]["schemas"]
        codes = {*schemas["ErrorCode"]["enum"], *schemas["Reason"]["properties"]["code"]["enum"]}
        explained = re.findall(r"`(\w+)`", (SOURCE / "docs/errors.md").read_text())
        self.assertEqual(codes - set(explained), set(), "docs/errors.md lacks these")


if __name__ == "__main__":
    unittest.main()
