"""Seeded workbooks of requests. A third are ordinary, and the rest have one odd thing each."""
import random
from typing import Callable

from openpyxl.utils import get_column_letter

from drafts import Cell, Draft, Rule, Style, name_of

AMOUNT_CODES = [
    "", "", "0.00", "#,##0.00", '"$"#,##0.00', "$#,##0.00", "[$$-409]#,##0.00", "#,##0.##", "@",
    "[$USD] #,##0.00", '#,##0.00\\ "USD"', "#,##0.00;[Red]-#,##0.00", "#,##0.00_);(#,##0.00)",
    '_("$"* #,##0.00_);_("$"* \\(#,##0.00\\);_("$"* "-"??_);_(@_)', "#,##0.0000",
    '_-* #,##0.00_-;\\-* #,##0.00_-;_-* "-"??_-;_-@_-', "[$-10409]#,##0.00;\\(#,##0.00\\)",
    "[>=10000000]##\\,##\\,##\\,##0.00;[>=100000]##\\,##\\,##0.00;##,##0.00",
    "#\\ ###\\ ##0.00", '"US$"#,##0.00', "#,##0.00;-#,##0.00;;@"]
REFERENCE_CODES = ["", "0", "00000000", '"INV-"000000', "000-0000", "\\P\\O0", '0"/27"', "@"]
ODD_CODES = [
    "0", "#,##0", "0.0", "0.00", "#,##0,", '0.0,,"m"', "0%", "0.00E+00", "# ?/?", "d-mmm", ";;;",
    "[h]:mm", '"-"', "[White]0.00", "[$$-1009]#,##0.00", "[$$-C09]#,##0.00", "[$€-407]#,##0.00",
    '0\\.00', "#\\.##0", '0"000"', "0.00;0.00", '[<500]"low";0.00', '"X-"@', ';;;"n/a"', "#.##0,00"]
FORMAT_PIECES = ["0", "0", "00", "#", "#", "?", ",", ".", ".00", "#,##0", '"A"', "\\-", "-", " ",
                 "$", "_)", "* ", "*0", ";", "[Red]", "[>1000]", "@", "General", "%", "(", '"7"']


class Table:
    """An ordinary table, and the changes that make it odd."""

    def __init__(self, seed: int) -> None:
        self.dice = dice = random.Random(seed)
        self.draft = Draft(has_other_sheets=dice.random() < 0.2)
        self.saves_results = dice.random() < 0.5
        headings = ["Reference", *dice.choice([["Operation", "Amount"], ["Drawdown", "Repayment"]])]
        self.used = list(headings)
        headings += ["Invoiced", "Prepaid", "Date", "Status", "Desk"]
        dice.shuffle(headings)
        self.columns = {name: index for index, name in enumerate(headings, dice.randint(1, 2))}
        self.top = dice.choice([1, 1, 3])
        self.rows = range(self.top + 1, self.top + dice.randint(4, 8))
        self.amount_code = dice.choice(AMOUNT_CODES)
        self.reference_code = dice.choice(REFERENCE_CODES)
        for heading, column in self.columns.items():
            style = dice.choice([Style(), Style(is_bold=True, colour="FFFFFF", fill="1F4E78")])
            self.draft.cells[self.top, column] = Cell(heading, style)
        self.amounts = {row: self.add_request(row) for row in self.rows}
        self.decorate()
        self.oddity = ODDITIES[seed // 3 % len(ODDITIES)] if seed % 3 else None
        if self.oddity:
            self.oddity(self, dice.choice(self.rows[:-1]))

    def put(self, row: int, heading: str, cell: Cell) -> Cell:
        self.draft.cells[row, self.columns[heading]] = cell
        return cell

    def at(self, row: int, heading: str) -> Cell:
        return self.draft.cells.setdefault((row, self.columns[heading]), Cell())

    def add_request(self, row: int) -> str:
        """Returns the heading that its amount is under."""
        dice = self.dice
        number = dice.randrange(1, 9000) * 100 + row
        text = dice.choice(["TX-{}", "00{}", " Ü_x{} ", "R&D <{}>", "{}\r\n"]).format(number)
        if not self.saves_results:
            text = text.strip("\r\n")  # openpyxl does not escape a carriage return.
        self.put(row, "Reference", dice.choice([Cell(text), Cell(text, Style("@")),
                                                Cell(number, Style(self.reference_code))]))
        cents = dice.randrange(100, 10 ** dice.randint(3, 10))
        prepaid = dice.randrange(10 ** dice.randint(3, 10)) / 100
        invoiced = round(prepaid + cents / 100, 2)
        self.put(row, "Invoiced", Cell(invoiced, Style(dice.choice(["0", "0.0%", "0.00E+00"]))))
        self.put(row, "Prepaid", Cell(prepaid))
        self.put(row, "Date", Cell(46000 + row, Style("dd/mm/yyyy")))
        self.put(row, "Status", Cell(dice.choice(["open", "agreed", None])))
        amount = Cell(cents / 100, Style(self.amount_code, fill=dice.choice(["", "FFF2CC"])))
        if self.saves_results and dice.random() < 0.5:
            # LibreOffice gives a formula that has no format the format of what it refers to.
            self.at(row, "Invoiced").style = Style(self.amount_code)
            amount.value = invoiced - prepaid
            amount.formula = "={}-{}".format(*(name_of(row, self.columns[heading])
                                               for heading in ("Invoiced", "Prepaid")))
        elif dice.random() < 0.1:
            amount = Cell(f"{cents / 100:,.2f}")
        heading, other = dice.sample(["Drawdown", "Repayment"], 2)
        if "Amount" in self.columns:
            self.put(row, "Operation", Cell(heading))
            heading = "Amount"
        elif dice.random() < 0.3:
            self.put(row, other, Cell(0, Style(self.amount_code)))
        self.put(row, heading, amount)
        return heading

    def body(self) -> str:
        return f"{name_of(self.rows[0], 1)}:{name_of(self.rows[-1], 10)}"

    def first_of(self, heading: str) -> str:
        return f"${get_column_letter(self.columns[heading])}{self.rows[0]}"

    def decorate(self) -> None:
        dice, draft = self.dice, self.draft
        if self.top > 1:
            draft.cells[1, 1] = Cell("Requests for March", Style(is_bold=True))
            draft.merges.append((1, 1, dice.randint(1, 2), 5))
        if dice.random() < 0.3:
            draft.filtered = f"{name_of(self.top, 1)}:{name_of(self.rows[-1], 10)}"
        if dice.random() < 0.3:
            draft.hidden_columns.add(self.columns["Prepaid"])
        if dice.random() < 0.3:
            self.put(self.rows[0], "Desk", Cell("North", formula='="No"&"rth"', has_result=False))
            self.merge(self.rows[0], "Desk", 1, 0)
        if dice.random() < 0.2:
            draft.column_styles[self.columns["Reference"]] = Style(is_bold=True)
        draft.rules += dice.choice([
            [],
            [Rule(self.body(), "MOD(ROW(),2)=0", Style(fill="DDEBF7"))],
            [Rule(self.body(), f"{self.first_of('Prepaid')}>900", Style(colour="9C0006"))],
            [Rule(self.body(), f'{self.first_of("Status")}="paid"', Style(is_struck=True))]])

    def merge(self, row: int, heading: str, down: int, across: int) -> None:
        column = self.columns[heading]
        self.draft.merges.append((row, column, row + down, column + across))

    def some_heading(self, row: int) -> str:
        """One that the row's request is read from."""
        joint = ["Operation"] if "Operation" in self.columns else []
        return self.dice.choice(["Reference", self.amounts[row], *joint])

    def some_number(self, row: int) -> Cell:
        heading = self.dice.choice(["Reference", self.amounts[row]])
        value = self.dice.choice([7, 4417, 1250.5, 2027.1, 0.25, 1066.666667, 730002000000, -40])
        return self.put(row, heading, Cell(value))

    def with_odd_format(self, row: int) -> None:
        cell = self.dice.choice([self.some_number(row), self.at(row, self.some_heading(row))])
        cell.style = Style(self.dice.choice(ODD_CODES))

    def with_random_format(self, row: int) -> None:
        code = "".join(self.dice.choices(FORMAT_PIECES, k=self.dice.randint(1, 5)))
        self.some_number(row).style = Style(code)

    def with_cell_out_of_sight(self, row: int) -> None:
        self.at(row, self.some_heading(row)).style = self.dice.choice([
            Style(is_struck=True), Style(colour="FFFFFF"), Style(colour="C00000", fill="C00000")])

    def with_styled_row_or_column(self, row: int) -> None:
        style = self.dice.choice([Style(is_struck=True), Style("000000000")])
        if self.dice.random() < 0.5:
            self.draft.row_styles[row] = style
        else:
            self.draft.column_styles[self.columns[self.some_heading(row)]] = style

    def with_hidden_part(self, row: int) -> None:
        if self.dice.random() < 0.5:
            self.draft.hidden_rows.add(row)
        else:
            self.draft.hidden_columns.add(self.columns[self.some_heading(row)])

    def with_merge(self, row: int) -> None:
        self.draft.merges = [merge for merge in self.draft.merges if merge[0] < self.top]
        # LibreOffice's HTML counts hidden columns in a merge's width, and so shifts the next cells.
        self.draft.hidden_columns.clear()
        if self.dice.random() < 0.2:
            for heading in self.used:
                self.merge(row, heading, 1, 0)
        else:
            self.merge(row, self.some_heading(row), *self.dice.choice([(1, 0), (0, 1), (1, 1)]))

    def with_formula_not_run(self, row: int) -> None:
        for heading in self.dice.choice([self.used, [self.some_heading(row)]]):
            cell = self.at(row, heading)
            if cell.value and not cell.formula:
                cell.formula = "=" + (f'"{cell.value.strip()}"' if isinstance(cell.value, str)
                                      else str(cell.value))
            cell.has_result = False

    def with_rule(self, row: int) -> None:
        status, prepaid = self.first_of("Status"), self.first_of("Prepaid")
        marks: list[str | float | None] = ["Paid", "paid ", 1, None]
        self.at(row, "Status").value = self.dice.choice(marks)
        formula = self.dice.choice([
            f'{status}="paid"', f'{status}<>""', f'{status}=""', f"{status}=1", status,
            f'{status[1:]}="paid"', f"{prepaid}<20", f"{prepaid}>=5000000", f"ROW()={row}",
            f'LEFT({status},1)="p"'])
        style = self.dice.choice([Style(is_struck=True), Style(";;;"), Style("#,##0,"),
                                  Style(colour="FFFFFF")])
        self.draft.rules = [Rule(self.body(), formula, style)]


ODDITIES: list[Callable[[Table, int], None]] = [
    Table.with_odd_format, Table.with_odd_format, Table.with_random_format,
    Table.with_random_format, Table.with_cell_out_of_sight, Table.with_styled_row_or_column,
    Table.with_hidden_part, Table.with_merge, Table.with_merge, Table.with_formula_not_run,
    Table.with_rule, Table.with_rule]
