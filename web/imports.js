// The progress and results of uploaded files.
import { call, download, get, keepFresh } from "./api.js";
import { column } from "./columns.js";
import { ask } from "./dialog.js";
import { button, card, h, live, problemBox, table } from "./dom.js";
import { count } from "./format.js";
import { statusColumn } from "./retry.js";

const uploadsAtOnce = 20;
const setbacksAtOnce = 200;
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

function setbacksIn(upload) {
  return upload.refused + upload.rejected + upload.conflicts;
}

// The rows of one upload that did not commit. They are read again whenever its counts change.
function setbacksPanel(problem) {
  let upload;
  let wanted;
  const load = async () => {
    const asked = upload;
    const { rows } = await get(`/v1/imports/${asked.id}/setbacks`, { limit: wanted });
    if (asked === upload) update({ name: asked.name, rows, hasMore: rows.length === wanted });
  };
  const open = (chosen, limit = setbacksAtOnce) =>
    problem.attempt(async () => {
      [upload, wanted] = [chosen, limit];
      await load();
      if (limit === setbacksAtOnce) element.scrollIntoView({ block: "nearest" });
    });
  const follow = async (uploads) => {
    const newer = uploads.find(({ id }) => id === upload?.id);
    if (!newer || setbacksIn(newer) === setbacksIn(upload)) return;
    upload = newer;
    await load();
  };
  const { row, operation, ref, amount } = column;
  const { element, update } = live(
    ({ name, rows, hasMore }) => [
      h("h3", {}, `Rows of ${name || "the file"} that did not commit`),
      table([row, operation, ref, amount, statusColumn], rows, "There are none now."),
      hasMore && button("Show more", () => open(upload, Math.min(wanted * 2, 200000))),
    ],
    { id: "setbacks", "aria-live": "polite" },
  );
  return { element, open, follow };
}

async function readUploads(pages) {
  const uploads = [];
  for (let page = 0; page < pages && uploads.length === page * uploadsAtOnce; ++page) {
    const query = { limit: uploadsAtOnce, before: uploads.at(-1)?.id };
    uploads.push(...(await get("/v1/imports", query)).imports);
  }
  return uploads;
}

export function importsCard(signal) {
  const problem = problemBox();
  const setbacks = setbacksPanel(problem);
  let pages = 1;

  const retry = ({ id, name, refused }) =>
    ask(`Try the ${count(refused, "refused row")} of ${name} again?`, "Try again", async () => {
      await problem.attempt(() => call("POST", `/v1/imports/${id}/retry`));
      refresh();
    });
  const actions = (upload) => {
    const link = (label, action) => button(label, action, { class: "link" });
    return [
      setbacksIn(upload) > 0 && link("See why", () => setbacks.open(upload)),
      upload.refused > 0 && link("Retry refused rows", () => retry(upload)),
      link("Download result", () =>
        problem.attempt(() => download(`/v1/imports/${upload.id}/result`)),
      ),
    ];
  };
  const title = ({ name, retry: isRetry }) => [h("bdi", {}, name), isRetry && " (tried again)"];
  const columns = [
    column.time,
    { title: "File", class: "ref", cell: title },
    column.clerk,
    { title: "Rows", class: "number", cell: (upload) => count(upload.rows) },
    { title: "Progress", cell: (upload) => [progress(upload), h("div", {}, actions(upload))] },
  ];
  const showOlder = () => {
    ++pages;
    refresh();
  };
  const list = live(
    ({ uploads, hasMore }) => [
      table(columns, uploads, "No file has been uploaded."),
      hasMore && button("Show older", showOlder),
    ],
    { id: "imports" },
  );
  const refresh = keepFresh(signal, async () => {
    const uploads = await readUploads(pages);
    list.update({ uploads, hasMore: uploads.length === pages * uploadsAtOnce });
    await setbacks.follow(uploads);
  });
  return { element: card("Uploads", list.element, problem.element, setbacks.element), refresh };
}
