"""A folder's sources are compiled together, so one's private name must not hide a shared one.

The compiler reports two private things of one name. It says nothing when a source that meant a
header's constant or function gets its neighbour's instead.
"""

import re
import unittest
from functools import cache
from pathlib import Path

from layers.sources import ROOT, TOPS

# Formatting leaves only what belongs to a namespace at the start of a line.
DECLARED = re.compile(r"(?m)^(?:(?:struct|class|enum class|using) (\w+) [{=:f]"
                      r"|(?!namespace|using|template|static_assert)\w[^(=\n{]* (\w+)(?:[({]| =))")


def declared_in(text: str) -> set[str]:
    return {kind or value for kind, value in DECLARED.findall(text)}


def without_prose(code: str) -> str:
    return re.sub(r'//.*|"(?:\\.|[^"\\\n])*"', "", code)


def private_code_of(source: Path) -> str:
    blocks = re.findall(r"(?ms)^namespace \{$(.*?)^\}  // namespace$", source.read_text())
    nested = r"(?ms)^namespace (\w+) \{$.*?^\}  // namespace \1$"
    return without_prose(re.sub(nested, "", "".join(blocks)))


@cache
def headers_of(file: Path) -> frozenset[Path]:
    names = re.findall(r'#include "(.+)"', file.read_text())
    direct = [path for name in names for top in (*TOPS, ROOT / "tests")
              if (path := top / name).exists()]
    return frozenset(direct).union(*map(headers_of, direct))


@cache
def shared_by(header: Path) -> set[str]:
    return declared_in(without_prose(header.read_text()))


def hidden_in(sources: list[Path]) -> list[str]:
    private = {source: declared_in(private_code_of(source)) for source in sources}
    hidden = []
    for user in sources:
        used = set(re.findall(r"(?<![\w.:])(?<!->)(k[A-Z]\w*|[A-Z]\w*|\w+(?=\())",
                              private_code_of(user)))
        shared = set().union(*map(shared_by, headers_of(user))) & used - private[user]
        hidden += [f"{name} of {owner.name} hides the one that {user.relative_to(ROOT)} means"
                   for owner in sources for name in sorted(shared & private[owner])]
    return hidden


class PrivateNames(unittest.TestCase):
    maxDiff = None

    def test_none_hides_a_name_that_a_neighbour_takes_from_a_header(self) -> None:
        units: dict[tuple[Path, bool], list[Path]] = {}
        for source in [*ROOT.glob("src/**/*.cpp"), *ROOT.glob("tests/sim/*.cpp")]:
            if not source.stem.endswith("_main"):
                units.setdefault((source.parent, source.stem.endswith("_test")), []).append(source)
        known = ROOT / "src/member/service/clerks/provenance.cpp"
        self.assertIn("kProvenanceTable", declared_in(private_code_of(known)))
        self.assertEqual([line for unit in units.values() for line in hidden_in(unit)], [])


if __name__ == "__main__":
    unittest.main()
