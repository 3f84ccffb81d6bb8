// The progress and results of uploaded files.
import { call, download, get, keepFresh } from "./api.js";
import { column } from "./columns.js";
import { ask } from "./dialog.js";
import { button, card, h, hint, live, problemBox, table } from "./dom.js";
import { count } from "./format.js";
import { retryButton, statusColumn } from "./retry.js";

const uploadsAtOnce = 20;
const setbacksAtOnce = 200;
const mostRowsPolled = 5000;
// Each count of an upload, with its badge's class and words.
const counts = [
  ["committed", "committed", "committed"],
  ["pending", "pending", "pending"],
  ["awaiting_approval", "awaiting_approval", "awaiting approval"],
  ["refused", "refused", "refused"],
  ["rejected", "rejected", "rejected"],
  ["conflicts", "conflicts", "in conflict"],
  ["left_out", "refused", "left out"],
  ["payments_awaiting", "pending", "awaiting the bank"],
  ["payments_accepted", "committed", "accepted by the bank"],
  ["payments_returned", "refused", "returned by the bank"],
  ["releases_not_kept", "refused", "not kept by the bank"],
  ["undone", "refused", "reversed or undone since"],
  ["lines_switched_back", "refused", "stopped or resumed again since"],
  ["accepted_by_others", "refused", "accepted, but not yours to wire"],
];
// The rows that can be tried again together, with the count that may hold some.
const retries = {
  refused: "refused",
  rejected: "rejected",
  returned: "payments_returned",
  corrected: "conflicts",
};

function progress(upload) {
  const answered = upload.rows - upload.pending - upload.awaiting_approval;
  const badge = ([name, kind, words]) =>
    upload[name] > 0 && h("span", { class: `badge ${kind}` }, `${count(upload[name])} ${words}`);
  return [
    h("progress", { max: upload.rows, value: answered, "aria-label": "Rows answered" }),
    counts.map(badge),
  ];
}

function setbacksIn(upload) {
  const { refused, rejected, conflicts, undone, payments_returned: returned } = upload;
  const committedInVain =
    returned + upload.releases_not_kept + upload.lines_switched_back + upload.accepted_by_others;
  return refused + rejected + conflicts + undone + committedInVain;
}

// A row that was corrected after its refusal is in conflict with that refusal until it is tried.
const setbackColumn = {
  ...statusColumn,
  cell: (row) => [statusColumn.cell(row), row.may_try_again && retryButton(row)],
};

// The rows of one upload that did not commit, or were returned. They are read again whenever its counts change.
function setbacksPanel(problem) {
  let upload;
  let wanted;
  const load = async () => {
    const asked = upload;
    const { rows } = await get(`/v1/imports/${asked.id}/setbacks`, { limit: wanted });
    if (asked !== upload) return;
    update({ name: asked.name, rows, hasMore: rows.length >= wanted });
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
      h("h3", {}, `Rows of ${name || "the file"} that failed`),
      table([row, operation, ref, amount, setbackColumn], rows, "There are none now."),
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
    const { imports } = await get("/v1/imports", query);
    uploads.push(...imports);
  }
  return uploads;
}

// A row stays in conflict once another try of its reference has committed, or a clerk has stated
// it otherwise since. It then has no retry. A rejected payment may go only with its refused draw.
async function addRetries(upload) {
  const inDoubt = { corrected: upload.conflicts, rejected: upload.refused && upload.rejected };
  for (const kind of Object.keys(inDoubt).filter((one) => inDoubt[one] > 0)) {
    const { rows } = await get(`/v1/imports/${upload.id}/setbacks`, { rows: kind, limit: 1 });
    upload[`has_${kind}`] = rows.length > 0;
  }
}

export function importsCard(signal) {
  const problem = problemBox();
  const setbacks = setbacksPanel(problem);
  let pages = 1;

  // The wallet says which rows it would take, so the clerk sees what she is about to enter.
  const retry = (upload, kind) =>
    problem.attempt(async () => {
      const { rows } = await get(`/v1/imports/${upload.id}/setbacks`, { rows: kind, limit: setbacksAtOnce + 1 });
      if (rows.length === 0) {
        refresh();
        throw new Error(
          `${upload.name} has no ${kind} row to try again. A row that was corrected since is tried from the later upload.`,
        );
      }
      const isWhole = rows.length <= setbacksAtOnce;
      const which = isWhole ? count(rows.length, `${kind} row`) : `${kind} rows`;
      const send = async () => {
        await problem.attempt(() => call("POST", `/v1/imports/${upload.id}/retry?rows=${kind}`));
        refresh();
      };
      const { row, operation, ref, amount } = column;
      ask(
        `Try the ${which} of ${upload.name} again?`,
        "Try again",
        send,
        table([row, operation, ref, amount], rows.slice(0, setbacksAtOnce)),
        !isWhole && hint(`These are the first ${count(setbacksAtOnce)}. The upload's result has them all.`),
      );
    });
  const actions = (upload) => {
    const link = (label, action) => button(label, action, { class: "link" });
    return [
      setbacksIn(upload) > 0 && link("See why", () => setbacks.open(upload)),
      Object.entries(retries).map(
        ([kind, name]) =>
          upload[name] > 0 &&
          upload[`has_${kind}`] !== false &&
          link(`Retry ${kind} rows`, () => retry(upload, kind)),
      ),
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
    const short = uploads.filter(({ rows }) => rows <= mostRowsPolled);
    for (const upload of short) await addRetries(upload);
    list.update({ uploads, hasMore: uploads.length === pages * uploadsAtOnce });
    await setbacks.follow(uploads);
  });
  return { element: card("Uploads", list.element, problem.element, setbacks.element), refresh };
}
