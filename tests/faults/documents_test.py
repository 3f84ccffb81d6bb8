"""The lists of promises and known faults name what exists."""

import re
import unittest
from pathlib import Path

from faults.schedules import FAULTS
from promises.plan import NEEDING
from promises.report import CHECKS

SOURCE = Path(__file__).parents[2]
PROMISES = (SOURCE / "tests/promises/README.md").read_text()
TESTING = (SOURCE / "docs/testing.md").read_text()
CHECK_NAMES = {check.__name__ for check in CHECKS}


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


if __name__ == "__main__":
    unittest.main()
