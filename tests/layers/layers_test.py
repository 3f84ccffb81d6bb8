"""The folders of src/ against the table in docs/architecture.md."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "src"


def documented_order() -> list[str]:
    table = (ROOT / "docs/architecture.md").read_text().split("## Folders")[1]
    return re.findall(r"`([\w/*]+)`", "".join(re.findall(r"(?m)^\| (`.*?) \|", table)))


def layer_of(path: Path) -> str:
    """A contract's folders lie at several layers, and the list of contracts at another."""
    if path.parts[0] == "contracts" and len(path.parts) > 3:
        return f"contracts/*/{path.parts[2]}"
    if path.parts[0] in ("consortium", "disclosure") and path.parts[1] == "api":
        return f"{path.parts[0]}/api"
    return path.parts[0]


def product_files() -> list[Path]:
    files = [*SOURCE.rglob("*.h"), *SOURCE.rglob("*.cpp")]
    return [file.relative_to(SOURCE) for file in files
            if not file.stem.endswith("_test") and file.parent != SOURCE / "service/testing"]


class Layers(unittest.TestCase):
    def test_the_table_has_every_folder_once(self) -> None:
        self.assertCountEqual(documented_order(), {layer_of(file) for file in product_files()})

    def test_the_product_includes_only_from_earlier_folders(self) -> None:
        order = documented_order()
        backwards = []
        for path in product_files():
            later = order[order.index(layer_of(path)) + 1:]
            included = re.findall(r'#include "(.+)"', (SOURCE / path).read_text())
            backwards += [f"{path} includes {name}" for name in included
                          if layer_of(Path(name)) in later]
        self.assertEqual(backwards, [])

    def test_the_validators_jobs_include_only_from_earlier_ones(self) -> None:
        order = re.findall(r"FOLDERS (.*)", (SOURCE / "validator/CMakeLists.txt").read_text())[0]
        folders = order.split()
        backwards = []
        for path in product_files():
            if path.parts[0] != "validator" or path.parts[1] not in folders:
                continue
            later = folders[folders.index(path.parts[1]) + 1:]
            included = re.findall(r'#include "validator/(\w+)/', (SOURCE / path).read_text())
            backwards += [f"{path} includes from {name}" for name in included if name in later]
        self.assertEqual(backwards, [])


if __name__ == "__main__":
    unittest.main()
