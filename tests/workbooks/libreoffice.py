"""What LibreOffice shows of a workbook. Its HTML has each cell's text as shown, with merges and
conditional formatting applied, and leaves out hidden rows, columns and sheets."""
import subprocess
from dataclasses import dataclass
from html.parser import HTMLParser
from pathlib import Path

# Excel runs the formulas of a file whose writer asks it to. LibreOffice must be told.
SETTINGS = """<oor:items xmlns:oor="http://openoffice.org/2001/registry">
<item oor:path="/org.openoffice.Office.Calc/Formula/Load">
<prop oor:name="OOXMLRecalcMode"><value>0</value></prop></item></oor:items>"""


def convert(files: list[Path], suffix: str, folder: Path) -> list[Path]:
    profile = folder / "profile"
    (profile / "user").mkdir(parents=True, exist_ok=True)
    (profile / "user" / "registrymodifications.xcu").write_text(SETTINGS)
    subprocess.run(["soffice", f"-env:UserInstallation={profile.as_uri()}", "--headless",
                    "--convert-to", suffix, "--outdir", folder, *files],
                   env={"PATH": "/usr/bin:/bin", "HOME": str(folder), "LC_ALL": "C.UTF-8"},
                   check=True, capture_output=True)
    return [folder / f"{file.stem}.{suffix}" for file in files]


@dataclass(eq=False)
class Shown:
    """A merged cell is the same object in each place that it covers."""
    fill: str = "#FFFFFF"
    text: str = ""
    is_legible: bool = True


class Grid(HTMLParser):
    def __init__(self, page: Path) -> None:
        super().__init__()
        self.rows: list[dict[int, Shown]] = []
        self.row = -1
        self.cell: Shown | None = None
        self.in_comment = False
        self.feed(page.read_text())

    def handle_starttag(self, tag: str, attrs: list[tuple[str, str | None]]) -> None:
        stated = {name: value or "" for name, value in attrs}
        self.in_comment |= tag == "comment"
        if tag == "tr":
            self.row += 1
        elif tag == "td":
            self.cell = Shown(stated.get("bgcolor", "#FFFFFF"))
            self.place(self.cell, int(stated.get("rowspan", 1)), int(stated.get("colspan", 1)))
        elif self.cell and (tag == "s" or stated.get("color") == self.cell.fill):
            self.cell.is_legible = False

    def place(self, cell: Shown, height: int, width: int) -> None:
        self.rows += [{} for _ in range(self.row + height - len(self.rows))]
        taken = self.rows[self.row]
        left = min(set(range(len(taken) + 1)) - set(taken))
        for row in self.rows[self.row:self.row + height]:
            row.update({column: cell for column in range(left, left + width)})

    def handle_endtag(self, tag: str) -> None:
        self.in_comment &= tag != "comment"
        if tag == "td":
            self.cell = None

    def handle_data(self, data: str) -> None:
        if self.cell and not self.in_comment:
            self.cell.text += data
