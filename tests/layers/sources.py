"""The files of src/, by the names under which they are included."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
TOPS = [ROOT / top for top in re.findall(r"set\(PLEDGER_INCLUDE_ROOTS (.*)\)",
                                         (ROOT / "cmake/parts.cmake").read_text())[0].split()]
FILES = {file.relative_to(next(top for top in file.parents if top in TOPS)): file
         for file in ROOT.glob("src/**/*.*")}
