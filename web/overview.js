// Balances, the entry form and the latest requests.
import { get, keepFresh } from "./api.js";
import { chartCard } from "./chart.js";
import { column } from "./columns.js";
import { card, h, live, table } from "./dom.js";
import { entryCard } from "./entry.js";
import { count, money } from "./format.js";

function tile(id, label, amount, remark) {
  return h(
    "div",
    { class: "card tile", id },
    h("dt", {}, label),
    h("dd", {}, amount ? money(amount) : "…"),
    h("dd", { class: "hint" }, remark),
  );
}

function drawTiles(balances) {
  return [
    balances.frozen &&
      h("p", { class: "problem" }, "The pool is frozen: nobody can draw or grant."),
    h(
      "dl",
      { class: "tiles" },
      tile("limit", "Limit", balances.limit, "Drawn and unused together"),
      tile(
        "drawn",
        "Drawn",
        balances.drawn,
        balances.cash && `${money(balances.cash)} held as cash`,
      ),
      tile("available", "Available", balances.available, "The most you can draw now"),
      tile(
        "in-flight",
        "In flight",
        balances.in_flight,
        `${count(balances.pending ?? 0, "request")} pending`,
      ),
    ),
  ];
}

function drawLatest(requests) {
  const { time, operation, ref, amount, status, clerk } = column;
  return table([time, operation, ref, amount, status, clerk], requests, "Nothing yet.");
}

export function overviewScreen(session, signal) {
  const tiles = live(drawTiles);
  const latest = live(drawLatest, { id: "latest" });
  const chart = chartCard();
  tiles.update({});
  const refresh = keepFresh(signal, async () => {
    tiles.update(await get("/v1/balances"));
    const { entries } = await get("/v1/history", { limit: 8 });
    const { requests } = await get("/v1/requests/pending", { limit: 5 });
    latest.update([...requests.reverse(), ...entries]);
    await chart.follow(entries[0]?.sequence);
  });
  return [
    tiles.element,
    h(
      "div",
      { class: "pair" },
      session.roles.includes("enter") && entryCard(session, refresh),
      chart.element,
    ),
    card("Latest requests", latest.element),
  ];
}
