"""Each recipe of the manual does what it shows, and so do the examples of the API."""

import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

from api_examples import ExampleCaller
from local_cluster import SOURCE, LocalCluster
from manual_pages import keep_clear_of_midnight
from recipes import Reader

DOCS = SOURCE / "docs"
# Each of these needs only a bank and an exporter of its own.
SIDE_BY_SIDE = ["recipes/book-loans.md", "recipes/finance-invoices.md", "recipes/manage-a-line.md",
                "recipes/second-clerk.md", "clerks/spreadsheets.md", "integrators/api.md"]
# These need the test ledger's two banks, and the auction needs the act of the page before it.
IN_TURN = ["recipes/show-an-auditor.md", "recipes/admit-a-member.md", "clerks/auction.md"]
WITH_FAILURES = "recipes/rehearse-failures.md"


class RecipesTest(unittest.TestCase):
    def start(self, pairs: int, validators: int = 3) -> LocalCluster:
        cluster = self.enterContext(closing(LocalCluster(
            exporters=pairs, banks=pairs, validators=validators,
            options=[f"--wallets={2 * pairs}"])))
        cluster.run("start")
        keep_clear_of_midnight()
        return cluster

    def test_the_recipes_of_one_bank_and_its_borrower(self) -> None:
        pairs = len(SIDE_BY_SIDE) + 1
        cluster = self.start(pairs)
        with ThreadPoolExecutor(pairs) as threads:
            readings = {page: threads.submit(Reader(cluster, pair).follow, DOCS / page)
                        for pair, page in enumerate(SIDE_BY_SIDE, start=1)}
            readings["openapi.yaml"] = threads.submit(ExampleCaller(cluster, pairs).check_all)
        for page, reading in readings.items():
            with self.subTest(page):
                reading.result()

    def test_the_recipes_of_a_consortium(self) -> None:
        cluster = self.start(2, validators=5)
        for page in IN_TURN:
            Reader(cluster).follow(DOCS / page)
        Reader(cluster, pair=2).follow(DOCS / WITH_FAILURES)

    def test_no_recipe_is_left_out(self) -> None:
        with_commands = {str(page.relative_to(DOCS)) for page in DOCS.glob("recipes/*.md")
                         if "```console" in page.read_text()}
        self.assertLessEqual(with_commands, {*SIDE_BY_SIDE, *IN_TURN, WITH_FAILURES})


if __name__ == "__main__":
    unittest.main()
