"""A workbook described apart from the library that writes it, and two libraries' ways to write it.

Rows and columns count from 1.
"""
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import openpyxl
import xlsxwriter
from openpyxl.formatting.rule import Rule as OpenpyxlRule
from openpyxl.styles import Font, PatternFill
from openpyxl.styles.differential import DifferentialStyle
from openpyxl.styles.numbers import NumberFormat
from openpyxl.utils import get_column_letter


@dataclass
class Style:
    code: str = ""
    is_bold: bool = False
    is_struck: bool = False
    colour: str = ""
    fill: str = ""


@dataclass
class Cell:
    value: str | float | None = None
    style: Style = field(default_factory=Style)
    formula: str = ""
    has_result: bool = True  # Only XlsxWriter can save one.


@dataclass
class Rule:
    cells: str
    formula: str
    style: Style


@dataclass
class Draft:
    cells: dict[tuple[int, int], Cell] = field(default_factory=dict)
    merges: list[tuple[int, int, int, int]] = field(default_factory=list)
    hidden_rows: set[int] = field(default_factory=set)
    hidden_columns: set[int] = field(default_factory=set)
    row_styles: dict[int, Style] = field(default_factory=dict)
    column_styles: dict[int, Style] = field(default_factory=dict)
    rules: list[Rule] = field(default_factory=list)
    filtered: str = ""  # A range that has a filter, and panes frozen above it.
    has_other_sheets: bool = False


WIDTH = 40
COLUMNS = range(1, 12)


def name_of(row: int, column: int) -> str:
    return f"{get_column_letter(column)}{row}"


def write_with_openpyxl(draft: Draft, file: Path) -> None:
    def font(style: Style) -> Font:
        return Font(b=style.is_bold, strike=style.is_struck, color=style.colour or None)

    def fill(style: Style) -> PatternFill:
        return PatternFill("solid", style.fill, style.fill) if style.fill else PatternFill()

    def apply(style: Style, target: Any) -> None:
        if style != Style():
            target.font, target.fill = font(style), fill(style)
            target.number_format = style.code or "General"

    book = openpyxl.Workbook()
    sheet: Any = book.worksheets[0]
    for top, left, bottom, right in draft.merges:
        sheet.merged_cells.add(f"{name_of(top, left)}:{name_of(bottom, right)}")
    for (row, column), cell in draft.cells.items():
        apply(cell.style, sheet.cell(row, column, cell.formula or cell.value))
    for row in draft.hidden_rows:
        sheet.row_dimensions[row].hidden = True
    for row, style in draft.row_styles.items():
        apply(style, sheet.row_dimensions[row])
    for column in COLUMNS:
        described = sheet.column_dimensions[get_column_letter(column)]
        described.width, described.hidden = WIDTH, column in draft.hidden_columns
        apply(draft.column_styles.get(column, Style()), described)
    for index, rule in enumerate(draft.rules):
        style = rule.style
        overlay = DifferentialStyle(
            font=font(style), fill=fill(style) if style.fill else None,
            numFmt=NumberFormat(300 + index, style.code) if style.code else None)
        sheet.conditional_formatting.add(
            rule.cells, OpenpyxlRule("expression", formula=[rule.formula], dxf=overlay))
    if draft.filtered:
        sheet.auto_filter.ref, sheet.freeze_panes = draft.filtered, "B2"
    if draft.has_other_sheets:
        book.create_sheet("Last month").sheet_state = "hidden"
        book["Last month"].append(["Reference", "Operation", "Amount"])
    book.save(file)


def write_with_xlsxwriter(draft: Draft, file: Path) -> None:
    def format_of(style: Style | None) -> Any:
        if style is None or style == Style():
            return None
        stated = {"num_format": style.code, "bold": style.is_bold,
                  "font_strikeout": style.is_struck,
                  "font_color": style.colour and "#" + style.colour,
                  "bg_color": style.fill and "#" + style.fill}
        return book.add_format({name: value for name, value in stated.items() if value})

    with xlsxwriter.Workbook(file) as book:
        sheet = book.add_worksheet()
        for top, left, bottom, right in draft.merges:
            sheet.merge_range(top - 1, left - 1, bottom - 1, right - 1, "", None)
        for (row, column), cell in draft.cells.items():
            if cell.formula:
                sheet.write_formula(row - 1, column - 1, cell.formula, format_of(cell.style),
                                    cell.value if cell.has_result else 0)
            else:
                sheet.write(row - 1, column - 1, cell.value, format_of(cell.style))
        for row in draft.hidden_rows | set(draft.row_styles):
            sheet.set_row(row - 1, None, format_of(draft.row_styles.get(row)),
                          {"hidden": row in draft.hidden_rows})
        for column in COLUMNS:
            sheet.set_column(column - 1, column - 1, WIDTH,
                             format_of(draft.column_styles.get(column)),
                             {"hidden": column in draft.hidden_columns})
        for rule in draft.rules:
            sheet.conditional_format(rule.cells, {"type": "formula", "criteria": rule.formula,
                                                  "format": format_of(rule.style)})
        if draft.filtered:
            sheet.autofilter(draft.filtered)
            sheet.freeze_panes(1, 1)
            sheet.data_validation("K90:K99", {"validate": "list", "source": ["yes", "no"]})
            sheet.conditional_format(draft.filtered, {"type": "data_bar", "data_bar_2010": True})
            sheet.write_comment("K1", "Checked")
        if draft.has_other_sheets:
            other = book.add_worksheet("Last month")
            other.write_row(0, 0, ["Reference", "Operation", "Amount"])
            other.hide()
