// The settings that say how to read a file.
import { field, h, input, select, show } from "./dom.js";

const encodings = [
  "UTF-8",
  "UTF-16",
  "windows-1252",
  "windows-1250",
  "windows-1251",
  "windows-1253",
  "windows-1254",
  "windows-1255",
  "windows-1256",
  "windows-1257",
  "windows-1258",
  "windows-874",
  "macintosh",
  "Shift_JIS",
  "GB18030",
  "Big5",
  "EUC-KR",
];
const formats = [
  ["", "Work it out"],
  ["point", "1,250.50"],
  ["comma", "1.250,50"],
];

const operations = [
  ["", "As its column says"],
  ["grant", "Grant"],
  ["draw", "Draw"],
  ["draw-and-pay", "Draw and pay"],
  ["repay", "Repay"],
  ["pay", "Pay"],
  ["pay-wired", "Book a wire that came"],
  ["release", "Release"],
  ["cut", "Cut"],
  ["set-terms", "Set terms"],
];

// Two files with the same columns may differ in these, and a wrong one can misread every amount.
const ofOneFile = ["decimal", "encoding", "sheet", "different_rows"];

export function readingSettings(onchange) {
  const headings = h("datalist", { id: "headings" });
  const named = (label, name) => field(label, input(name, { list: "headings" }));
  const form = h(
    "form",
    { class: "fields", onchange, onsubmit: (event) => event.preventDefault() },
    named("Reference column", "reference_column"),
    named("Operation column", "operation_column"),
    field("Every row's operation", select("operation", operations)),
    named("Amount column", "amount_column"),
    named("Counterparty column", "counterparty_column"),
    named("Due date column", "due_column"),
    named("Draws column", "draw_column"),
    named("Repayments column", "repay_column"),
    field("Word for a draw", input("draw_word", { placeholder: "draw" })),
    field("Word for a repayment", input("repay_word", { placeholder: "repay" })),
    field("Number format", select("decimal", formats)),
    field("Encoding", select("encoding", [["", "Not stated"], ...encodings.map((e) => [e, e])])),
    field("Sheet of a workbook", input("sheet")),
    field("Rows that only look like other requests", input("different_rows", { placeholder: "4,7-9" })),
    headings,
  );
  const element = h("details", {}, h("summary", {}, "How to read the file"), form);
  const values = () => Object.fromEntries(new FormData(form));
  const set = (settings) => {
    for (const [name, value] of Object.entries(settings)) form.elements[name].value = value;
    element.open ||= Object.values(values()).some((value) => value);
  };
  let lastName;

  // Only a file that is chosen again, once corrected, keeps its columns and words, and in view.
  // What was set before the first file was set for it.
  const startFile = (name) => {
    const isFirst = lastName === undefined;
    if (!isFirst && name !== lastName) form.reset();
    set(isFirst ? {} : Object.fromEntries(ofOneFile.map((setting) => [setting, ""])));
    lastName = name;
  };
  const suggest = (found = []) =>
    show(
      headings,
      found.map((value) => h("option", { value })),
    );
  const open = () => {
    element.open = true;
    form.elements[0].focus();
  };
  return { element, values, set, startFile, suggest, open, clear: () => form.reset() };
}
