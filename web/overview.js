// Balances, the entry form and the latest requests.
import { get, getHistoryToBrowse, keepFresh } from "./api.js";
import { chartCard } from "./chart.js";
import { column, tile } from "./columns.js";
import { card, h, live, table } from "./dom.js";
import { entryCard } from "./entry.js";
import { count, money, when } from "./format.js";
import { isARequest, withPairsJoined } from "./pairs.js";
import { byReceipt } from "./receipts.js";
import { statusColumn } from "./retry.js";

function describeCash({ cash, reserved_cash: reserved }) {
  const held = `${money(cash)} held as cash`;
  return reserved === "0.00" ? held : `${held}, with ${money(reserved)} kept for undecided payments`;
}

function drawTiles(balances) {
  return [
    balances.frozen &&
      h("p", { class: "problem" }, "The pool is frozen: nobody can draw or grant."),
    h(
      "dl",
      { class: "tiles" },
      tile("limit", "Limit", balances.limit, "Drawn and unused together"),
      tile("drawn", "Drawn", balances.drawn, balances.cash && describeCash(balances)),
      tile("available", "Available", balances.available, "The most you can draw now"),
      tile(
        "in-flight",
        "In flight",
        balances.in_flight,
        balances.in_flight && `${count(balances.pending, "request")} pending`,
      ),
    ),
  ];
}

function drawLatest(requests) {
  const { time, operation, ref, amount, clerk } = column;
  return table([time, operation, ref, amount, statusColumn, clerk], requests, "Nothing yet.");
}

export function drawReach(isReachable) {
  return (
    isReachable === false &&
    h(
      "p",
      { class: "notice" },
      "The ledger is out of reach. Pending requests are saved, and get their answers once it is back.",
    )
  );
}

// For a wallet that cannot tell its present balances, as after a restart with the ledger stopped.
function drawLastKnown(known) {
  if (!known) return null;
  const { limit, drawn, cash } = known.entries[0]?.balances ?? {};
  const { time, operation, ref, amount, status } = column;
  return card(
    `Last known, as of ${when(known.as_of.time)}`,
    h("p", { class: "notice" }, "These are not current. Anything that has happened since is missing."),
    limit && h("p", {}, `Limit ${money(limit)}, drawn ${money(drawn)}, cash ${money(cash)}.`),
    table([time, operation, ref, amount, status], known.entries.filter(isARequest), "Nothing yet."),
  );
}

// The newest first: those that have no answer yet, and then the history's.
async function readLatest() {
  const [{ entries }, ...open] = await Promise.all([
    getHistoryToBrowse({ limit: 8 }),
    get("/v1/requests/pending", { limit: 5, order: "newest" }),
    get("/v1/approvals", { limit: 5, order: "newest" }),
  ]);
  const unanswered = open.flatMap(({ requests }) => requests);
  unanswered.sort((one, other) => other.entered_at.localeCompare(one.entered_at));
  return { entries, unanswered };
}

export function overviewScreen(session, signal) {
  const tiles = live(drawTiles);
  const latest = live(drawLatest, { id: "latest" });
  const chart = chartCard();
  tiles.update({});
  const reach = live(drawReach, { role: "status" });
  const lastKnown = live(drawLastKnown, { id: "last-known" });
  const refresh = keepFresh(signal, async () => {
    const balances = await get("/v1/balances").catch(async (error) => {
      if (error.code === "catching_up") {
        lastKnown.update(await get("/v1/history/last-known", { limit: 20 }).catch(() => null));
      }
      throw error;
    });
    lastKnown.update(null);
    tiles.update(balances);
    reach.update(balances.ledger_reachable);
    const { entries, unanswered } = await readLatest();
    latest.update([...unanswered, ...byReceipt(withPairsJoined(entries))]);
    await chart.follow(entries[0]?.sequence);
  });
  const mayEnter = session.roles.includes("enter");
  return [
    !mayEnter && reach.element,
    tiles.element,
    lastKnown.element,
    h(
      "div",
      { class: "pair" },
      mayEnter && entryCard(session, reach.element, refresh),
      chart.element,
    ),
    card("Latest requests", latest.element),
  ];
}
