// Searching the history, and the requests that have no answer yet.
import { get } from "./api.js";
import { column, moneyColumn } from "./columns.js";
import { button, field, h, hint, input, problemBox, show, table } from "./dom.js";
import { anyOf, filterForm, memberField } from "./filters.js";
import { count, periodOf } from "./format.js";
import { statusColumn } from "./retry.js";

const maxOpen = 1000;
const openLists = { awaiting_approval: "/v1/approvals", pending: "/v1/requests/pending" };
const operations = [
  ...["draw", "repay", "grant", "release", "pay", "accept", "return", "return-release"],
  ...["stop", "resume", "cut", "write-off"],
];
const columns = [
  column.time,
  column.operation,
  column.ref,
  column.amount,
  statusColumn,
  column.clerk,
  moneyColumn("Drawn after", (entry) => entry.balances?.drawn),
];

// As the wallet filters the history.
function matches(request, { search, operation, clerk, counterparty, from, until }) {
  const fold = (text) => (text ?? "").normalize("NFKC").trim().toUpperCase();
  const isAmong = (name, ...names) => !name || names.map(fold).includes(fold(name));
  const { ref, entered_by, approved_by, entered_at: time } = request;
  return (
    fold([ref, entered_by, approved_by, request.counterparty].join("\n")).includes(fold(search)) &&
    isAmong(operation, request.operation) &&
    isAmong(clerk, entered_by, approved_by) &&
    isAmong(counterparty, request.counterparty) &&
    (!from || time >= from) &&
    (!until || time < until)
  );
}

async function findOpen(query) {
  const lists = await Promise.all(
    Object.entries(openLists)
      .filter(([status]) => !query.status || query.status === status)
      .map(([, path]) => get(path, { limit: maxOpen, order: "newest" })),
  );
  return {
    entries: lists.flatMap((list) => list.requests).filter((request) => matches(request, query)),
    unsearched: lists.reduce((sum, list) => sum + list.count - list.requests.length, 0),
  };
}

export function historyScreen(session) {
  const results = h("div", { id: "history" });
  const problem = problemBox();
  let searches = 0;

  const load = (query, earlier) =>
    problem.attempt(async () => {
      const search = ++searches;
      const above = earlier ?? (await findOpen(query));
      const page =
        query.status in openLists
          ? { entries: [], next_before: null }
          : await get("/v1/history", query);
      if (search !== searches) return;
      const found = { ...above, entries: [...above.entries, ...page.entries] };
      const more = () => load({ ...query, before: page.next_before }, found);
      show(
        results,
        found.unsearched > 0 &&
          hint(`${count(found.unsearched)} older requests with no answer yet were not searched.`),
        table(columns, found.entries, "Nothing matches."),
        page.next_before !== null && button("Show older", more),
      );
    });
  const search = () =>
    problem.attempt(() => {
      ++searches;
      show(results);
      const { first, last, ...rest } = filters.values();
      load({ ...rest, ...periodOf(first, last) });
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
