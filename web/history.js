// Searching the history.
import { get, withQuery } from "./api.js";
import { column, moneyColumn } from "./columns.js";
import { button, field, h, input, problemBox, select, show, table } from "./dom.js";
import { capitalise, periodOf } from "./format.js";
import { statusColumn } from "./retry.js";

const columns = [
  column.time,
  column.operation,
  column.ref,
  column.amount,
  statusColumn,
  column.clerk,
  moneyColumn("Drawn after", (entry) => entry.balances.drawn),
];

function anyOf(name, values) {
  return select(name, [["", "Any"], ...values.map((value) => [value, capitalise(value)])]);
}

export function historyScreen() {
  const results = h("div", { id: "history" });
  const problem = problemBox();
  let searches = 0;
  let timer;

  const load = (query, earlier = []) =>
    problem.attempt(async () => {
      const search = ++searches;
      const page = await get("/v1/history", query);
      if (search !== searches) return;
      const entries = [...earlier, ...page.entries];
      const more = () => load({ ...query, before: page.next_before }, entries);
      show(
        results,
        table(columns, entries, "Nothing matches."),
        page.next_before !== null && button("Show older", more),
      );
    });
  const search = () => {
    const values = Object.fromEntries(new FormData(filters));
    // The filters are kept in the address, so that they outlast a reload.
    if (filters.isConnected) history.replaceState(null, "", withQuery("#history", values));
    const { first, last, ...rest } = values;
    load({ ...rest, ...periodOf(first, last) });
  };
  const oninput = () => {
    clearTimeout(timer);
    timer = setTimeout(search, 200);
  };
  const filters = h(
    "form",
    { class: "fields", role: "search", oninput, onsubmit: (event) => event.preventDefault() },
    field("Reference, clerk or member", input("search", { type: "search", "data-first": true })),
    field("Request", anyOf("operation", ["draw", "repay", "grant", "release", "pay"])),
    field("Status", anyOf("status", ["committed", "refused"])),
    field("From", input("first", { type: "date" })),
    field("To", input("last", { type: "date" })),
  );
  for (const [name, value] of new URLSearchParams(location.hash.split("?")[1])) {
    if (filters.elements[name]) filters.elements[name].value = value;
  }
  search();
  return h("section", { class: "card" }, filters, problem.element, results);
}
