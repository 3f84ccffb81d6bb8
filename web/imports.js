// The progress of uploaded files.
import { get, keepFresh } from "./api.js";
import { column } from "./columns.js";
import { button, card, h, hint, live, problemBox, show, table } from "./dom.js";
import { count } from "./format.js";

const maxListed = 1000;
const kinds = ["committed", "pending", "awaiting_approval", "refused", "rejected", "conflicts"];

function progress(upload) {
  const answered = upload.rows - upload.pending - upload.awaiting_approval;
  const badge = (kind) =>
    h(
      "span",
      { class: `badge ${kind}` },
      `${count(upload[kind])} ${kind.replace("_", " ").replace("conflicts", "in conflict")}`,
    );
  return [
    h("progress", { max: upload.rows, value: answered, "aria-label": "Rows answered" }),
    kinds.filter((kind) => upload[kind] > 0).map(badge),
  ];
}

function drawSetbacks(upload, rows) {
  const why = { title: "Reason", cell: (row) => row.reason.message };
  return [
    h("h3", {}, `Rows of ${upload.name || "the file"} that did not commit`),
    table([column.row, column.operation, column.ref, column.amount, why], rows.slice(0, maxListed)),
    rows.length > maxListed &&
      hint(`These are the first ${count(maxListed)} of ${count(rows.length)}.`),
  ];
}

export function importsCard(signal) {
  const problem = problemBox();
  const setbacks = h("div", { "aria-live": "polite" });
  const explain = (upload) =>
    problem.attempt(async () => {
      show(setbacks, drawSetbacks(upload, (await get(`/v1/imports/${upload.id}/setbacks`)).rows));
    });
  const why = (upload) =>
    upload.refused + upload.rejected + upload.conflicts > 0 &&
    button("See why", () => explain(upload), { class: "link" });
  const columns = [
    column.time,
    { title: "File", class: "ref", cell: (upload) => h("bdi", {}, upload.name) },
    column.clerk,
    { title: "Rows", class: "number", cell: (upload) => count(upload.rows) },
    { title: "Progress", cell: (upload) => [progress(upload), why(upload)] },
  ];
  const list = live((uploads) => table(columns, uploads, "No file has been uploaded."), {
    id: "imports",
  });
  const refresh = keepFresh(signal, async () => list.update((await get("/v1/imports")).imports));
  return { element: card("Uploads", list.element, problem.element, setbacks), refresh };
}
