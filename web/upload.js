// Choosing a spreadsheet, saying how to read it, and previewing it.
import { call, withQuery } from "./api.js";
import { column } from "./columns.js";
import { button, card, field, h, hint, input, problemBox, select, show, table } from "./dom.js";
import { capitalise, count, money, when } from "./format.js";
import { importsCard } from "./imports.js";

const maxBytes = 16 * 1024 * 1024;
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

function optionsForm(headings, onchange) {
  const named = (label, name) => field(label, input(name, { list: "headings" }));
  return h(
    "form",
    { class: "fields", onchange, onsubmit: (event) => event.preventDefault() },
    named("Reference column", "reference_column"),
    named("Operation column", "operation_column"),
    named("Amount column", "amount_column"),
    field("Word for a draw", input("draw_word", { placeholder: "draw" })),
    field("Word for a repayment", input("repay_word", { placeholder: "repay" })),
    field("Number format", select("decimal", formats)),
    field("Encoding", select("encoding", [["", "Work it out"], ...encodings.map((e) => [e, e])])),
    headings,
  );
}

function drawRefusal({ message, rows = [] }) {
  return [
    h("p", { class: "problem", role: "alert" }, `${capitalise(message)}.`),
    rows.length > 0 &&
      h(
        "pre",
        { class: "bad-rows", tabindex: "0" },
        rows.map(({ row, problem }) => `Row ${row}: ${problem}`).join("\n"),
      ),
  ];
}

// A misread reference would be another reference, so the clerk settles a guess before entering.
function drawDoubt({ ref_to_check: ref }, confirmEncoding) {
  return [
    h(
      "p",
      { class: "problem", role: "alert" },
      `The encoding is only a guess. Is the reference ${ref} spelled right? If not, set the encoding.`,
    ),
    button("It is spelled right", confirmEncoding),
  ];
}

function drawPreview(preview, enter, confirmEncoding) {
  const { draws, repayments, earlier } = preview;
  const rows = draws.count + repayments.count;
  const sum = (label, { count: number, total }) =>
    h("div", { class: "tile" }, h("dt", {}, count(number, label)), h("dd", {}, money(total)));
  return [
    h("dl", { class: "tiles" }, sum("draw", draws), sum("repayment", repayments)),
    table([column.row, column.operation, column.ref, column.amount], preview.first_rows),
    hint([
      rows > preview.first_rows.length && `These are the first of ${count(rows, "row")}. `,
      `Read as ${preview.encoding}, with a decimal ${preview.decimal}. `,
      preview.need_approval > 0 && `${count(preview.need_approval, "row")} will need approval.`,
    ]),
    earlier
      ? h(
          "p",
          { class: "done" },
          `${earlier.entered_by} uploaded these rows on ${when(earlier.entered_at)}. ` +
            "They are not entered twice.",
        )
      : preview.ref_to_check
        ? drawDoubt(preview, confirmEncoding)
        : button(`Enter ${count(rows, "request")}`, enter, { class: "primary" }),
  ];
}

export function uploadScreen(session, signal) {
  const imports = importsCard(signal);
  const result = h("div", { id: "preview", "aria-live": "polite" });
  const problem = problemBox();
  const headings = h("datalist", { id: "headings" });
  let file;
  let previews = 0;

  // Only the bytes and options that were previewed are entered.
  const enter = (query, content) =>
    problem.attempt(async () => {
      await call("POST", withQuery("/v1/imports", query), content);
      file = undefined;
      show(result, h("p", { class: "done" }, `${query.name} is entered. You may leave this page.`));
      imports.refresh();
    });
  const preview = async (confirmed = {}) => {
    if (!file) return;
    const turn = ++previews;
    const { name, content } = file;
    const query = { name, ...Object.fromEntries(new FormData(options)), ...confirmed };
    show(result, hint(`Reading ${name}…`));
    try {
      const found = await call("POST", withQuery("/v1/import-previews", query), content);
      if (turn !== previews) return;
      show(
        result,
        h("h3", {}, name),
        drawPreview(
          found,
          () => enter(query, content),
          () => preview({ encoding: found.encoding }),
        ),
      );
      howToRead.open ||= found.ref_to_check !== null;
    } catch ({ details }) {
      if (turn !== previews) return;
      show(result, h("h3", {}, name), drawRefusal(details));
      show(
        headings,
        details.headings?.map((value) => h("option", { value })),
      );
      howToRead.open ||= /unclear|unreadable/.test(details.code);
    }
  };
  const choose = (chosen) =>
    chosen &&
    problem.attempt(async () => {
      file = undefined;
      ++previews;
      show(result);
      if (chosen.size > maxBytes) throw new Error("The file is over 16 MiB: split it.");
      file = { name: chosen.name, content: new Blob([await chosen.arrayBuffer()]) };
      picker.value = ""; // So that the same file, once corrected, can be chosen again.
      await preview();
    });

  const picker = h("input", {
    type: "file",
    accept: ".csv,.tsv,.txt",
    onchange: () => choose(picker.files[0]),
  });
  const ondrop = (event) => {
    event.preventDefault();
    choose(event.dataTransfer.files[0]);
  };
  const options = optionsForm(headings, () => preview());
  const howToRead = h("details", {}, h("summary", {}, "How to read the file"), options);
  return [
    card(
      "Upload a spreadsheet",
      h(
        "label",
        { class: "drop", ondrop, ondragover: (event) => event.preventDefault() },
        picker,
        h("strong", {}, "Choose a CSV file, or drop it here"),
        h(
          "span",
          { class: "hint" },
          "Columns: reference, operation (draw or repay) and amount. Up to 200,000 rows and 16 MiB.",
        ),
      ),
      howToRead,
      problem.element,
      result,
    ),
    imports.element,
  ];
}
