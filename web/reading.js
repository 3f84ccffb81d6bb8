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

export const unitLabels = {
  dollars: "US dollars",
  thousands: "Thousands of dollars",
  millions: "Millions of dollars",
  cents: "Cents",
};

const operations = [
  ["", "As its column says"],
  ["grant", "Grant"],
  ["draw", "Draw"],
  ["draw-and-pay", "Draw and pay"],
  ["repay", "Repay"],
  ["pay", "Pay"],
  ["pay-wired", "Book a wire that came"],
  ["pay-wired-and-hold", "Book a wire, and hold its surplus"],
  ["release", "Release"],
  ["cut", "Cut"],
  ["set-terms", "Set terms"],
];

// Two files with the same columns may differ in these, and a wrong one can misread every amount.
const ofOneFile = ["unit", "decimal", "encoding", "sheet", "different_rows"];

export function labelOfOperation(name) {
  return operations.find(([value]) => value === name)?.[1] ?? name;
}

// `onchange` returns whether a file is chosen.
export function readingSettings(onchange) {
  // For each setting that the clerk has changed, whether a file was chosen at the time.
  const changed = new Map();
  const noteChange = (event) => changed.set(event.target.name, onchange(event));
  const headings = h("datalist", { id: "headings" });
  const named = (label, name) => field(label, input(name, { list: "headings" }));
  const form = h(
    "form",
    { class: "fields", onchange: noteChange, onsubmit: (event) => event.preventDefault() },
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
    field("The amounts count", select("unit", [["", "Not stated"], ...Object.entries(unitLabels)])),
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

  // What was set with no file chosen is for this one, and an operation stays until it is entered.
  // Only a file that is chosen again, once corrected, keeps its columns and words. Returns the
  // labels of the clerk's own settings that it has cleared.
  const startFile = (name) => {
    const holds = (setting) =>
      changed.has(setting) &&
      (!changed.get(setting) || setting === "operation" || (name === lastName && !ofOneFile.includes(setting)));
    const stale = [...form.elements].filter((each) => each.value && !holds(each.name));
    const cleared = stale.filter((each) => changed.delete(each.name));
    for (const setting of changed.keys()) changed.set(setting, true);
    set(Object.fromEntries(stale.map((each) => [each.name, ""])));
    lastName = name;
    return cleared.map((each) => each.labels[0].firstChild.textContent);
  };
  // The clerk may have begun to set the next file's while this one was being entered.
  const endFile = (entered) => {
    for (const each of form.elements) {
      if (each.value !== (entered[each.name] ?? each.value) && changed.has(each.name)) {
        changed.set(each.name, false);
      } else {
        each.value = "";
        changed.delete(each.name);
      }
    }
  };
  const showRemembered = (settings) =>
    set(Object.fromEntries(Object.entries(settings).filter(([name]) => !form.elements[name].value)));
  // What the clerk has stated stays, and what the wallet remembered goes.
  const forgetRemembered = () => {
    for (const each of form.elements) each.value = changed.has(each.name) ? each.value : "";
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
  return { element, values, showRemembered, forgetRemembered, startFile, endFile, suggest, open };
}
