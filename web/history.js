// Searching the history, and the requests that have no answer yet. The results stay current.
import { get, getHistoryToBrowse, keepFresh, newestEntry } from "./api.js";
import { column } from "./columns.js";
import { button, field, h, hint, input, live, problemBox, show, table } from "./dom.js";
import { anyOf, filterForm, memberField } from "./filters.js";
import { money, periodOf, sentence } from "./format.js";
import { undoButton } from "./loan_dialogs.js";
import { withPairsJoined } from "./pairs.js";
import { byReceipt } from "./receipts.js";
import { statusColumn, withRetriesMarked } from "./retry.js";
import { canBeRetried, mayBeUndone } from "./standing.js";

const pageSize = 50;
const maxAtOnce = 1000;
const openLists = { awaiting_approval: "/v1/approvals", pending: "/v1/requests/pending" };
const operations = [
  ...["draw", "repay", "grant", "release", "pay", "accept", "return", "return-release"],
  ...["stop", "resume", "cut", "write-off"],
  ...["terms", "extend", "reprice", "reverse", "cancel", "write-back", "refund"],
];
const writeBack = (entry) =>
  entry.operation === "write-off" && mayBeUndone(entry) && undoButton("write-back", entry);
const drawnAfter = ({ balances, isWithLast }) =>
  balances?.drawn ? money(balances.drawn) : isWithLast && h("span", { class: "detail" }, "Same receipt");
const columns = [
  column.time,
  column.operation,
  column.ref,
  column.amount,
  { ...statusColumn, cell: (entry) => [statusColumn.cell(entry), writeBack(entry)] },
  column.clerk,
  { title: "Drawn after", class: "number", cell: drawnAfter },
];

async function findOpen({ status, ...query }, wanted, signal) {
  const limit = Math.min(wanted, maxAtOnce);
  const lists = await Promise.all(
    Object.entries(openLists)
      .filter(([name]) => !status || status === name)
      .map(([, path]) => get(path, { ...query, limit, order: "newest" }, signal)),
  );
  return {
    requests: lists.flatMap((list) => list.requests),
    hasMore: lists.some((list) => list.next_after !== null),
  };
}

// The cash of a returned draw-and-pay may be spent, which changes what trying it again does.
function mayChange(entry) {
  return mayBeUndone(entry) || Boolean(canBeRetried(entry) && entry.pair?.drawn);
}

// Returns a function that gives the newest entries that match. A search may be slow, so after the
// first it looks only at what is new, and back to the oldest entry that may have been undone.
function historyFinder(query, signal) {
  let entries = [];
  let hasOlder = false;
  let readTo = -1;
  const read = (bounds, most) =>
    getHistoryToBrowse({ ...query, ...bounds, limit: Math.min(most, maxAtOnce) }, signal);
  return async (wanted) => {
    const { sequence: newest } = await newestEntry();
    if (newest > readTo) {
      const undecided = entries.map(mayChange).lastIndexOf(true);
      const settledTo = undecided < 0 ? readTo : (entries[undecided + 1]?.sequence ?? -1);
      const after = settledTo < 0 ? undefined : settledTo;
      const from = entries[undecided]?.time ?? query.from;
      const page = await read({ after, from, before: newest + 1 }, wanted);
      const isWhole = page.next_before === null;
      const kept = entries.filter(({ sequence }) => isWhole && sequence <= settledTo);
      hasOlder ||= !isWhole || page.entries.length + kept.length > wanted;
      entries = [...page.entries, ...kept].slice(0, wanted);
      readTo = newest;
    }
    while (hasOlder && entries.length < wanted) {
      const page = await read({ before: entries.at(-1).sequence }, wanted - entries.length);
      entries = [...entries, ...page.entries];
      hasOlder = page.next_before !== null;
    }
    return { entries, hasOlder };
  };
}

function rowsOf(open, entries) {
  return withRetriesMarked([...open, ...byReceipt(withPairsJoined(entries))]);
}

function resultsOf(query, signal) {
  let wanted = pageSize;
  const findEntries =
    query.status in openLists
      ? async () => ({ entries: [], hasOlder: false })
      : historyFinder(query, signal);
  const showOlder = () => {
    wanted *= 2;
    refresh();
  };
  const list = live(({ open, entries, hasOlder, error }) =>
    error
      ? h("p", { class: "problem", role: "alert" }, error)
      : [
          open.hasMore && hint("Only the newest of the requests with no answer yet are shown."),
          table(columns, rowsOf(open.requests, entries), "Nothing matches."),
          (hasOlder || (open.hasMore && wanted < maxAtOnce)) && button("Show older", showOlder),
        ],
  );
  // A request that gets its answer meanwhile is in the history by the time that is read.
  const refresh = keepFresh(signal, async () => {
    try {
      const open = await findOpen(query, wanted, signal);
      list.update({ open, ...(await findEntries(wanted)) });
    } catch (error) {
      if (error.passes) throw error;
      list.update({ error: sentence(error.message) });
    }
  });
  return list.element;
}

export function historyScreen(session, signal) {
  const results = h("div", { id: "history" });
  const problem = problemBox();
  // Hanging up on a search that is no longer wanted ends it in the wallet too.
  let current = new AbortController();
  signal.addEventListener("abort", () => current.abort());

  const search = () =>
    problem.attempt(() => {
      current.abort();
      current = new AbortController();
      show(results);
      const { first, last, ...rest } = filters.values();
      show(results, resultsOf({ ...rest, ...periodOf(first, last) }, current.signal));
    });
  const filters = filterForm(
    search,
    field("Reference or name", input("search", { type: "search", "data-first": true })),
    field("Clerk", input("clerk")),
    memberField("Counterparty", "counterparty", session.party),
    field("Request", anyOf("operation", operations)),
    field(
      "Status",
      anyOf("status", [...Object.keys(openLists), "committed", "refused", "rejected"]),
    ),
    field("From", input("first", { type: "date" })),
    field("To", input("last", { type: "date" })),
  );
  search();
  return h("section", { class: "card" }, filters.element, problem.element, results);
}
