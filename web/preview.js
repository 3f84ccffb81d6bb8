// What a file was found to hold, or why it cannot be entered.
import { column } from "./columns.js";
import { button, h, hint, table } from "./dom.js";
import { count, money, sentence, when } from "./format.js";
import { labelOfOperation } from "./reading.js";

function drawBadRows(rows) {
  return h(
    "pre",
    { class: "bad-rows", tabindex: "0" },
    rows.map(({ row, problem }) => `Row ${row}: ${problem}`).join("\n"),
  );
}

function drawUnit({ unit = "dollars" }) {
  return unit !== "dollars" && h("p", { class: "notice" }, `The file's amounts are read as ${unit}.`);
}

function drawOperation(stated, { remembered }) {
  const operation = stated || remembered?.operation;
  const why = stated && stated !== remembered?.operation ? "as it is set above" : "as in earlier files with these headings";
  return operation && h("p", { class: "notice" }, `Every row's operation is ${labelOfOperation(operation)}, ${why}.`);
}

export function drawReadError(error, leaveOut) {
  const { message, rows = [], bad_rows: all = 0 } = error;
  return [
    h("p", { class: "problem", role: "alert" }, sentence(message)),
    drawUnit(error),
    rows.length > 0 && drawBadRows(rows),
    all > rows.length && hint(`These are the first ${count(rows.length)} of ${count(all)}.`),
    error.may_leave_out && button(`Leave out ${count(all, "row")} and preview the rest`, leaveOut),
    error.lookalikes &&
      hint(
        `These rows look like other requests: ${error.lookalikes}. ` +
          "If you are sure that any is new, list it above, under How to read the file.",
      ),
  ];
}

function drawLeftOut({ left_out: rows }) {
  return (
    rows.length > 0 && [
      h("p", { class: "notice" }, `${count(rows.length, "row")} will not be entered.`),
      drawBadRows(rows),
    ]
  );
}

function drawSkipped({ not_requests: groups }) {
  const line = ({ count: number, rows, reason }) => `Skipped ${number > 1 ? "rows" : "row"} ${rows}: ${reason}.`;
  return groups.length > 0 && h("pre", { class: "bad-rows", tabindex: "0" }, groups.map(line).join("\n"));
}

// A misread reference would be another reference, so the clerk settles a guess before entering.
function drawDoubt({ ref_to_check: ref }, confirmEncoding) {
  return [
    h(
      "p",
      { class: "problem", role: "alert" },
      `The file may not be in UTF-8. Is the reference ${ref} spelled right? If not, set the encoding.`,
    ),
    button("It is spelled right", confirmEncoding),
  ];
}

function drawSum([plural, { count: number, total }]) {
  const label = count(number, plural.slice(0, -1).replace("_", " "));
  return h("div", { class: "tile" }, h("dt", {}, label), h("dd", {}, money(total)));
}

function drawSums(totals) {
  return h("dl", { class: "tiles" }, Object.entries(totals).filter(([, sum]) => sum.count > 0).map(drawSum));
}

function drawCorrected({ corrected, corrected_totals: totals }) {
  const words = `${count(corrected, "row")} corrected after a failure, to be entered by a retry under Uploads:`;
  return corrected > 0 && h("div", { id: "corrected" }, h("p", { class: "notice" }, words), drawSums(totals));
}

function drawDates({ date_orders: orders, past_due: late }) {
  const notice = (words) => h("p", { class: "notice" }, words);
  return [
    Object.entries(orders).map(([name, order]) => notice(`The dates under ${name} are read ${order}.`)),
    late > 0 && notice(`The due date has already passed in ${count(late, "row")}.`),
  ];
}

function drawReading(preview) {
  const { rows, first_rows: first, sheet, ignored_columns: ignored } = preview;
  return hint([
    rows > first.length && `These are the first of ${count(rows, "row")}. `,
    sheet
      ? `Read from the sheet ${sheet}. `
      : `Read as ${preview.encoding}, with a decimal ${preview.decimal}. `,
    preview.remembered && "The settings above are those last used with these headings. ",
    ignored.length > 0 && `Ignored columns: ${ignored.join(", ")}. `,
    preview.skipped_rows > 0 && `Taken for titles or remarks: ${count(preview.skipped_rows, "row")}. `,
    preview.need_approval > 0 && `${count(preview.need_approval, "row")} will need approval.`,
  ]);
}

function drawNovelty({ entered_before: before, conflicts, new: fresh }) {
  return h(
    "p",
    { class: "notice" },
    `${count(before)} entered before, ${count(fresh)} new`,
    conflicts > 0 && `, ${count(conflicts)} in conflict with an earlier entry`,
    ". The totals are those of the new rows, and only they are entered. ",
    "The expected figures are those of the whole file.",
  );
}

function drawChoice(preview, enter, confirmEncoding) {
  const { earlier } = preview;
  // To upload a file again makes its rows the last word on their references.
  if (earlier && preview.corrected === 0) {
    const upload = `${earlier.entered_by} uploaded these rows on ${when(earlier.entered_at)}`;
    const hasFailures = earlier.committed < earlier.rows || earlier.payments_returned > 0;
    const advice = hasFailures ? " Not all have gone through: see that upload below." : "";
    const words = `${upload}. They are not entered twice.${advice}`;
    return h("p", { class: hasFailures ? "notice" : "done" }, words);
  }
  if (preview.ref_to_check) return drawDoubt(preview, confirmEncoding);
  const label = preview.new > 0 && !earlier ? `Enter ${count(preview.new, "request")}` : "Add to uploads";
  return button(label, enter, { class: "primary" });
}

export function drawPreview(preview, { enter, confirmEncoding, operationOfAll }) {
  const isAllNew = preview.new === preview.rows;
  const { row, operation, ref, amount, status } = column;
  return [
    drawLeftOut(preview),
    drawUnit(preview),
    drawDates(preview),
    drawOperation(operationOfAll, preview),
    !isAllNew && drawNovelty(preview),
    drawSums(preview.new_totals),
    drawCorrected(preview),
    table([row, operation, ref, amount, ...(isAllNew ? [] : [status])], preview.first_rows),
    drawSkipped(preview),
    drawReading(preview),
    drawChoice(preview, enter, confirmEncoding),
  ];
}
