// A period's statement, on the screen and as a file.
import { download, get, withQuery } from "./api.js";
import { column, moneyColumn } from "./columns.js";
import {
  button,
  card,
  field,
  form,
  h,
  hint,
  input,
  problemBox,
  select,
  show,
  submitButton,
  table,
  valueOf,
  valuesIn,
} from "./dom.js";
import { memberField } from "./filters.js";
import { periodOf } from "./format.js";

const maxShown = 100;

function dayOf(date) {
  return new Date(date - date.getTimezoneOffset() * 60000).toISOString().slice(0, 10);
}

// The first and last day of a span of months that starts `back` such spans ago.
function span(months, back) {
  const now = new Date();
  const first = now.getMonth() - (now.getMonth() % months) - back * months;
  return [
    new Date(now.getFullYear(), first, 1),
    new Date(now.getFullYear(), first + months, 0),
  ].map(dayOf);
}

// Where the wallet's statement of the period stops. Only its tail is asked for, which is short.
// For a period that is still running the wallet would first wait for a new seal.
async function readEnd({ from, until }) {
  if (!until || new Date(until) > new Date()) return { until, complete: false };
  const [last] = (await get("/v1/history", { from, until, limit: 1 })).entries;
  return get("/v1/statement", { from: last?.time ?? from, until });
}

// From the history, since a whole statement may have a million entries.
async function readExcerpt(period) {
  const { from } = period;
  const { until, complete } = await readEnd(period);
  const before = from && (await get("/v1/history", { until: from, limit: 1 })).entries[0];
  const page = await get("/v1/history", { from, until, status: "committed", limit: maxShown });
  const opening = before?.balances ?? { limit: "0.00", drawn: "0.00", cash: "0.00" };
  const closing = page.entries[0]?.balances ?? opening;
  const isWhole = page.next_before === null;
  return { opening, entries: page.entries.reverse(), closing, isWhole, complete };
}

function drawStatement({ opening, entries, closing, isWhole, complete }) {
  const balance = (name) => moneyColumn(name, (line) => line.balances[name.toLowerCase()]);
  const orLabel = (shared, label) => ({
    ...shared,
    cell: (line) => (line.label ? label?.(line) : shared.cell(line)),
  });
  const lines = [
    { label: "Opening balance", balances: opening },
    ...(isWhole ? [] : [{ label: "…", balances: {} }]),
    ...entries,
    { label: "Closing balance", balances: closing },
  ];
  return [
    !complete &&
      h("p", { class: "notice" }, "The period has not ended. These are its entries so far."),
    table(
      [
        orLabel(column.time),
        orLabel(column.operation, ({ label }) => h("strong", {}, label)),
        column.ref,
        { ...column.amount, title: "Total" },
        balance("Limit"),
        balance("Drawn"),
        balance("Cash"),
      ],
      lines,
    ),
    !isWhole && hint(`Only the last ${maxShown} entries are shown. The files have them all.`),
  ];
}

// The files about loans, for the same period.
function loanFiles({ party }, period) {
  const problem = problemBox();
  const member = memberField("Line with", "member", party);
  const sides = [
    ["both", "Lent and borrowed"],
    ["lent", "Lent"],
    ["borrowed", "Borrowed"],
  ];
  const side = party?.role === "bank" && field("Side", select("side", sides));
  const chosen = () => ({ ...period(), ...valuesIn(member), ...(side && valuesIn(side)) });
  const save = (label, path, rest) =>
    button(label, () => problem.attempt(() => download(withQuery(path, { ...chosen(), ...rest }))));
  return card(
    "Loans in this period",
    h(
      "div",
      { class: "fields", id: "loan-files" },
      member,
      side,
      save("Line statement", "/v1/lines/statement", { format: "csv" }),
      save("Journal for an ERP", "/v1/journal"),
    ),
    problem.element,
  );
}

export function statementsScreen(session) {
  const result = h("div", { id: "statement" });
  const [first, last] = ["first", "last"].map((name) => input(name, { type: "date" }));
  const problem = problemBox();
  const period = () => periodOf(valueOf(first), valueOf(last));
  // The wallet would name it by days in UTC, which may not be the clerk's.
  const fileName = (format) => {
    const today = dayOf(new Date());
    const end = last.value && last.value < today ? last.value : today;
    return `statement-${session.party?.name}-${first.value || "start"}-to-${end}.${format}`;
  };
  const save = (format) =>
    button(`Download ${format.toUpperCase()}`, () =>
      problem.attempt(() =>
        download(withQuery("/v1/statement", { ...period(), format }), fileName(format)),
      ),
    );
  const onPeriod = () => show(result);
  // No input is reported while a day goes from empty to unreadable.
  const onKeyInDay = ({ target }) => target.validity?.badInput && onPeriod();
  const choose = (months, back) => {
    [first.value, last.value] = span(months, back);
    onPeriod();
  };
  const preset = (label, months, back) =>
    button(label, () => choose(months, back), { class: "link" });
  const display = async () => show(result, drawStatement(await readExcerpt(period())));
  choose(3, 0);
  const statement = h(
    "section",
    { class: "card" },
    form(
      { class: "stack", novalidate: true, oninput: onPeriod, onkeyup: onKeyInDay },
      display,
      h(
        "div",
        { class: "fields" },
        field("From", first),
        field("To", last),
        submitButton("Show"),
        h("span", { class: "buttons" }, save("csv"), save("json")),
      ),
      h(
        "div",
        {},
        preset("This quarter", 3, 0),
        preset("Last quarter", 3, 1),
        preset("This month", 1, 0),
        preset("Last month", 1, 1),
      ),
    ),
    problem.element,
    result,
  );
  return [statement, loanFiles(session, period)];
}
