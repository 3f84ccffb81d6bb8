// The acceptances that the signed-in clerk wires. The wallet keeps them, so they outlast a reload.
import { getHistory } from "./api.js";
import { column } from "./columns.js";
import { card, hint, table } from "./dom.js";
import { pagedList } from "./pages.js";

export function acceptedCard(session, signal) {
  const columns = [
    column.time,
    column.ref,
    column.amount,
    { title: "To do", class: "words", cell: ({ wire }) => wire.message },
  ];
  const query = { operation: "accept", status: "committed", clerk: session.name };
  const read = (before) => getHistory({ ...query, before });
  // The search also finds what the clerk only approved.
  const draw = ({ entries, next_before: next }) =>
    table(
      columns,
      entries.filter(({ wire }) => wire?.by === "you"),
      next ? "None among these entries. Look at older ones." : "None.",
    );
  return card(
    "Accepted by you",
    hint("You wire each of these once. The wallet does not know which you have wired already."),
    pagedList(signal, "accepted", read, draw).element,
  );
}
