"""Statements part a party's entries at the clerk's own midnights, which are not those of UTC."""

import csv
import os
import tempfile
import time
import unittest
from contextlib import closing
from datetime import date, datetime, timedelta, timezone
from pathlib import Path
from unittest import mock

from browser import Browser
from clerk_case import ClerkCase
from described import Client
from local_cluster import LocalCluster, eventually
from promises.processes import wrong_clock

PARTY = "exporter-0001"
ZONE_NAME, ZONE = "Asia/Tokyo", timezone(timedelta(hours=9))
DAY, MOMENT = timedelta(days=1), timedelta(minutes=5)
MONTH_END = datetime(*(date.today() + 35 * DAY).timetuple()[:2], 1, tzinfo=ZONE)
DRAWS = {"EVE": (MONTH_END - DAY - MOMENT, "1"), "LAST-DAY": (MONTH_END - DAY, "20"),
         "LAST-MINUTES": (MONTH_END - MOMENT, "300"), "NEW-MONTH": (MONTH_END, "4000")}
TODAY = MONTH_END + 2 * DAY
SET_CLOCK = """
    const today = arguments[0];
    window.Date = class extends Date {
      constructor(...given) { super(...(given.length ? given : [today])); }
    };"""


def start_at(cluster: LocalCluster, moment: datetime) -> None:
    """Only the validator's clock dates an entry."""
    _env, *settings = wrong_clock(int(moment.timestamp() - time.time()) + 1)
    with mock.patch.dict(os.environ, dict(each.split("=", 1) for each in settings)):
        cluster.run("start", "--only", "validators/00")
    cluster.run("start")


class MonthEndTest(ClerkCase):
    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(closing(LocalCluster(1, validators=1)))
        for ref, (moment, amount) in DRAWS.items():
            start_at(cls.cluster, moment)
            wallet = Client(cls.cluster.login_file(PARTY))
            wallet("enterRequest", {"operation": "draw", "ref": ref, "amount": amount}, wait=60)
            wallet("showBalances")  # It waits for the seal, which dates the entry.
            cls.cluster.run("stop")
        start_at(cls.cluster, TODAY)
        cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory()))
        with mock.patch.dict(os.environ, TZ=ZONE_NAME):
            cls.page = Browser(cls.folder)
        cls.addClassCleanup(cls.page.driver.quit)

    def expect_statement(self, first: date, last: date, refs: list[str], opening: int) -> None:
        """Both on the screen and in the file."""
        page = self.page
        closing_debt = opening + sum(int(DRAWS[ref][1]) for ref in refs)
        page.pick(first=str(first), last=str(last))
        page.click("Show")
        page.expect("Closing balance", "#statement")
        shown = page.text("#statement")
        self.assertEqual([ref for ref in DRAWS if ref in shown], refs)
        self.assertRegex(shown, rf"Opening balance \S+ \${opening:,}.00")
        self.assertRegex(shown, rf"Closing balance \S+ \${closing_debt:,}.00")
        self.assertNotIn("has not ended", shown)
        page.look(f"statement-{first}-to-{last}")

        page.click("Download CSV")
        file = page.downloads / f"statement-{PARTY}-{first}-to-{last}.csv"
        eventually(lambda: file.exists() and "closing" in file.read_text(), file.name)
        rows = list(csv.DictReader(file.read_text("utf-8-sig").splitlines()))
        self.assertEqual([row["reference"] for row in rows if row["reference"]], refs)
        self.assertEqual([rows[0]["drawn"], rows[-1]["drawn"]],
                         [f"{opening}.00", f"{closing_debt}.00"])

    def test_each_entry_is_in_the_statement_of_its_own_day_and_month(self) -> None:
        self.start_as(PARTY)
        self.page.driver.execute_script(SET_CLOCK, TODAY.isoformat())
        self.page.go("Statements")
        eve, last, first = ((MONTH_END - days * DAY).date() for days in (2, 1, 0))
        self.page.click("Last month")
        self.assertEqual([self.page.find(f"[name={name}]").get_attribute("value")
                          for name in ("first", "last")], [str(last.replace(day=1)), str(last)])
        self.expect_statement(eve, eve, ["EVE"], 0)
        self.expect_statement(last, last, ["LAST-DAY", "LAST-MINUTES"], 1)
        self.expect_statement(first, first, ["NEW-MONTH"], 321)
        self.expect_statement(last.replace(day=1), last, ["EVE", "LAST-DAY", "LAST-MINUTES"], 0)
        self.expect_statement(last, first, ["LAST-DAY", "LAST-MINUTES", "NEW-MONTH"], 1)


if __name__ == "__main__":
    unittest.main()
