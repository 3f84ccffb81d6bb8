// The acceptances that the signed-in clerk wires. The wallet keeps them, so they outlast a reload.
import { get, getHistory, keepFresh, unlessCatchingUp } from "./api.js";
import { column } from "./columns.js";
import { card, h, hint, live, table } from "./dom.js";
import { pagedList } from "./pages.js";

export function acceptedCard(session, signal) {
  const columns = [
    column.time,
    column.ref,
    column.amount,
    { title: "To do", class: "words", cell: ({ wire }) => h("div", { class: wire.by !== "you" && "notice" }, wire.message) },
  ];
  const query = { operation: "accept", status: "committed", clerk: session.name };
  const read = (before) => getHistory({ ...query, before });
  // The search also finds what the clerk only approved. An order that is in doubt stays in the list
  // and says why, since it may yet have to be wired.
  const isListed = ({ wire, entered_by: clerk }) =>
    wire?.by === "you" || (wire?.by === "unknown" && clerk === session.name);
  const draw = ({ entries, next_before: next }) =>
    table(columns, entries.filter(isListed), next ? "None among these entries. Look at older ones." : "None.");
  const reach = live(
    (isReachable) =>
      isReachable === false &&
      h("p", { class: "notice" }, "The ledger is out of reach, so no order can be confirmed. Wire nothing until it is back."),
    { role: "status" },
  );
  keepFresh(signal, async () => {
    const balances = await unlessCatchingUp(get("/v1/balances"));
    reach.update(balances ? balances.ledger_reachable : false);
  });
  return card(
    "Accepted by you",
    hint("You wire each of these once. The wallet does not know which you have wired already."),
    reach.element,
    pagedList(signal, "accepted", read, draw).element,
  );
}
