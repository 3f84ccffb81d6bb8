"""The folders of src/ against the table in docs/architecture.md."""

import re
import unittest
from pathlib import Path

from layers.sources import FILES, ROOT

# test_genesis.h is the product's own: `pledger-lab` founds its clusters with it.
HELPER = re.compile(r"(^|/)testing/|/test_(?!genesis)\w+\.h$|_test\.h$")
# All that any helper of tests takes from a later folder, to found a whole ledger or service.
FOUNDING_INCLUDES = {
    "wallet/testing/fake_network.h": "consortium/testing/test_ledger.h",
    "contracts/pool/wallet/test_party.h": "consortium/act_check.h",
    "contracts/pool/wallet/test_viewer.h": "consortium/act_check.h",
    "service/testing/test_service.cpp": "plugins/plugins.h"}
OLD_STORE_WRITER = "wallet/testing/old_draws.h"


def documented_order() -> list[str]:
    table = (ROOT / "docs/architecture.md").read_text().split("## Folders")[1]
    return re.findall(r"`([\w/*]+)`", "".join(re.findall(r"(?m)^\| (`.*?) \|", table)))


def layer_of(path: Path) -> str:
    """A contract's folders lie at several layers, and the list of contracts at another."""
    if path.parts[0] == "contracts" and len(path.parts) > 3:
        return f"contracts/*/{path.parts[2]}"
    return path.parts[0]


def files_but_tests() -> list[Path]:
    return [path for path in FILES
            if path.suffix in (".h", ".cpp") and not path.name.endswith("_test.cpp")]


def includes_of(path: Path) -> list[str]:
    return re.findall(r'#include "(.+)"', FILES[path].read_text())


class Layers(unittest.TestCase):
    def test_the_table_has_every_folder_once(self) -> None:
        self.assertCountEqual(documented_order(), {layer_of(file) for file in files_but_tests()})

    def test_the_product_includes_only_from_earlier_folders(self) -> None:
        order = documented_order()
        backwards = []
        for path in files_but_tests():
            later = order[order.index(layer_of(path)) + 1:]
            backwards += [(str(path), name) for name in includes_of(path)
                          if layer_of(Path(name)) in later]
        self.assertCountEqual(backwards, FOUNDING_INCLUDES.items())

    def test_the_product_reaches_nothing_through_a_helper_of_tests(self) -> None:
        self.assertEqual([f"{path} includes {name}" for path in files_but_tests()
                          for name in includes_of(path)
                          if HELPER.search(name) and not HELPER.search(str(path))], [])

    def test_every_part_of_a_contract_lies_below_the_consortium(self) -> None:
        order = documented_order()
        later = order[order.index("consortium"):]
        self.assertEqual([layer for layer in later if layer.startswith("contracts")], [])

    def test_only_upgrades_read_the_rows_of_the_first_release(self) -> None:
        readers = [str(path) for path in files_but_tests()
                   if re.search(r'#include ".*/version1\.h"', FILES[path].read_text())]
        self.assertEqual([name for name in readers if not re.search("upgrade|version1", name)],
                         [OLD_STORE_WRITER])

    def test_the_validators_jobs_include_only_from_earlier_ones(self) -> None:
        order = re.findall(r"FOLDERS (.*)", FILES[Path("validator/CMakeLists.txt")].read_text())[0]
        folders = order.split()
        backwards = []
        for path in files_but_tests():
            if path.parts[0] != "validator" or path.parts[1] not in folders:
                continue
            later = folders[folders.index(path.parts[1]) + 1:]
            included = re.findall(r'#include "validator/(\w+)/', FILES[path].read_text())
            backwards += [f"{path} includes from {name}" for name in included if name in later]
        self.assertEqual(backwards, [])


if __name__ == "__main__":
    unittest.main()
