"""The folders of src/ against the table in docs/architecture.md."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "src"


def documented_order() -> list[str]:
    table = (ROOT / "docs/architecture.md").read_text().split("## Folders")[1]
    return re.findall(r"`(\w+)", "".join(re.findall(r"(?m)^\| (`.*?) \|", table)))


class Layers(unittest.TestCase):
    def test_the_table_has_every_folder_once(self) -> None:
        self.assertCountEqual(documented_order(), [folder.name for folder in SOURCE.iterdir()])

    def test_the_product_includes_only_from_earlier_folders(self) -> None:
        order = documented_order()
        backwards = []
        for file in [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cpp")]:
            path = file.relative_to(SOURCE)
            if path.stem.endswith("_test"):
                continue
            later = order[order.index(path.parts[0]) + 1:]
            included = re.findall(r'#include "(\w+)/', file.read_text())
            backwards += [f"{path} includes {folder}" for folder in included if folder in later]
        self.assertEqual(backwards, [])


if __name__ == "__main__":
    unittest.main()
