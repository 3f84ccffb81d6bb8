// What a clerk's decisions on this visit came to, since the ledger may still refuse one. They are
// followed in the history, so a whole file costs a call for each thousand rows.
import { currentSession, get, getHistory, newestEntry, unlessCatchingUp } from "./api.js";
import { answersPayment, column, contentOf, nameOfSum, wholeSum } from "./columns.js";
import { button, card, h, hint, live, table } from "./dom.js";
import { count } from "./format.js";
import { letOrdersLapse } from "./orders_to_wire.js";
import { asWhole } from "./pairs.js";
import {
  awaitsBank,
  earlierEntryOf,
  hasFailed,
  isOpen,
  mayBeUndone,
  standingOf,
  whyTurnedAway,
} from "./standing.js";

const pageSize = 200;
const maxAtOnce = 1000;
const { operation, ref, amount, status, clerk } = column;
const columns = [operation, ref, amount, status, clerk];

// Accepting and returning a payment are one request, and a draw-and-pay goes by its payment.
function keyOf(request) {
  if (request.operation === "draw-and-pay") return `pay ${request.ref}`;
  return `${answersPayment(request) ? "answer" : request.operation} ${request.ref}`;
}

// The oldest first.
async function entriesAfter(sequence, end = undefined, filters = {}) {
  const entries = [];
  for (let before = end; before !== null; ) {
    const after = sequence < 0 ? undefined : sequence;
    const page = await getHistory({ ...filters, after, before, limit: maxAtOnce });
    entries.push(...page.entries);
    before = page.next_before;
  }
  return entries.reverse();
}

function askAfter({ operation, ref }) {
  return get("/v1/requests", { operation, ref }).catch((error) => {
    if (error.code !== "conflict") throw error;
    return error.details.request;
  });
}

// Pairs each of these committed requests with a new reading of it. One search of the history finds
// those that came from there, and the few others are asked after.
async function readAfresh(requests) {
  const placed = requests.filter(({ sequence }) => sequence !== undefined);
  const first = Math.min(...placed.map(({ since }) => since));
  const last = Math.max(...placed.map(({ sequence }) => sequence));
  const filters = { clerk: currentSession().name, status: "committed" };
  const entries = placed.length > 0 ? await entriesAfter(first, last + 1, filters) : [];
  const bySequence = new Map(entries.map((entry) => [entry.sequence, entry]));
  const read = async (request) => [
    request,
    bySequence.get(request.sequence) ?? (await askAfter(request)),
  ];
  const readings = await Promise.all(requests.map(read));
  return readings.filter(([request, now]) => now.receipt?.position === request.receipt.position);
}

function whyOvertaken(entry) {
  const { operation, payment } = entry;
  if (!answersPayment(entry)) return "Another request used this reference first.";
  if (operation === "accept") return `It was accepted first, ${earlierEntryOf(entry)}.`;
  if (payment?.reason) return whyTurnedAway(payment);
  return `It was returned first, ${earlierEntryOf(entry)}. Do not wire it.`;
}

// The wallet splits a wire in its turn, and may name the loan of a payback that has a value date.
function asksTheSame(request, entry) {
  const { operation, details } = request;
  const isCompleted = operation === "pay" && (nameOfSum(details) || details?.value_date);
  const gist = (one) =>
    isCompleted ? [one.operation, one.counterparty, wholeSum(one)] : contentOf(one);
  return JSON.stringify(gist(request)) === JSON.stringify(gist(entry));
}

// `decider` is the clerk whose entry this one stands for. The request may by now be another's, and
// the history does not say when that clerk entered it.
function settle(request, answer) {
  const entry = request.operation === "draw-and-pay" ? asWhole(answer) : answer;
  if (!asksTheSame(request, entry)) {
    const reason = { message: whyOvertaken(entry) };
    return Object.assign(request, { status: "too_late", reason, wire: undefined });
  }
  if (entry.entered_by !== request.entered_by) request.entered_at = undefined;
  return Object.assign(request, entry, { repeat: entry.entered_by !== request.decider });
}

// Until a payment is decided for good, another round may follow the one that failed.
function mayChange(request) {
  if (answersPayment(request)) return request.status !== "committed";
  return isOpen(request) || awaitsBank(request);
}

function wasDecidedBefore({ repeat, status }) {
  return repeat && status === "committed";
}

function summarise(requests, wanted) {
  const tally = new Map();
  const rank = (request) => (hasFailed(request) ? 0 : isOpen(request) ? 1 : 2);
  const ranked = [0, 1, 2].flatMap((first) => requests.filter((each) => rank(each) === first));
  for (const { kind, label } of ranked.map(standingOf)) {
    tally.set(label, { kind, label, number: (tally.get(label)?.number ?? 0) + 1 });
  }
  return { counts: [...tally.values()], shown: ranked.slice(0, wanted), all: ranked.length };
}

function drawOwn(title, { counts, shown, all }, showMore) {
  const badge = ({ kind, label, number }) =>
    h("span", { class: `badge ${kind}` }, `${count(number)} ${label.toLowerCase()}`);
  return card(
    title,
    all > 1 && h("p", { class: "counts" }, counts.map(badge)),
    table(columns, shown),
    all > shown.length && [
      hint(`These are ${count(shown.length)} of ${count(all)}, with failures first.`),
      button("Show more", showMore),
    ],
  );
}

function drawRepeats(repeats) {
  return card(
    "Decided before",
    h("p", { class: "notice" }, "Your decision changed nothing for these. Do not wire them."),
    table(columns, repeats),
  );
}

export function outcomesCard(title) {
  let requests = [];
  let wanted = pageSize;
  const followed = new Map(); // By key: a request, and the history's end before it was decided.
  const unplaced = new Set(); // Those that were decided while the history could not be read.
  let unreadAfter = Infinity;

  const showMore = () => {
    wanted *= 2;
    draw();
  };
  const list = live(
    ({ own, repeats }) => [
      repeats.length > 0 && drawRepeats(repeats),
      own.all > 0 && drawOwn(title, own, showMore),
    ],
    { id: "outcomes", class: "stack" },
  );
  const own = () => requests.filter((each) => !wasDecidedBefore(each));
  const draw = () =>
    list.update({
      own: summarise(own(), wanted),
      repeats: requests.filter(wasDecidedBefore),
    });

  const followFrom = (since, request) => {
    if (mayChange(request)) followed.set(keyOf(request), { request, since });
    unreadAfter = Math.min(unreadAfter, since);
  };
  // Their answers may be anywhere in the history by now, so each is asked after once.
  const place = async () => {
    const waiting = [...unplaced];
    const { sequence } = await newestEntry();
    for (const request of waiting) {
      const now = await askAfter(request);
      letOrdersLapse([now], draw);
      if (!isOpen(now)) settle(request, now);
      unplaced.delete(request);
      followFrom(sequence, request);
    }
    draw();
  };

  // `decide(position)` makes the call and gives its requests, which this returns too. It gets the
  // receipt of the wallet's newest answer. A request has one row, however often it is decided.
  const watch = async (decide) => {
    const newest = await unlessCatchingUp(newestEntry());
    const decided = await decide(newest?.position);
    letOrdersLapse(decided, draw);
    for (const request of decided) {
      request.decider ??= request.entered_by;
      followed.delete(keyOf(request));
      if (newest) followFrom(newest.sequence, request);
      else unplaced.add(request);
    }
    const keys = new Set(decided.map(keyOf));
    requests = decided.concat(requests.filter((each) => !keys.has(keyOf(each))));
    draw();
    list.element.scrollIntoView({ block: "nearest" });
    return decided;
  };
  const take = (entry) => {
    const isBanksAnswer = entry.received && answersPayment(entry);
    const key = isBanksAnswer ? `pay ${entry.payment?.ref}` : !entry.received && keyOf(entry);
    const { request, since } = followed.get(key) ?? {};
    if (!request || entry.sequence <= since) return;
    // A failed return takes nothing from an acceptance, nor the reverse.
    if (answersPayment(request) && entry.operation !== request.operation && hasFailed(entry)) return;
    if (!isBanksAnswer) settle(request, { ...entry, since });
    else if (entry.payment.id === request.payment?.id) request.payment = entry.payment;
    if (!mayChange(request)) followed.delete(key);
  };
  // A decision that is made while it reads lowers `unreadAfter` again, and so misses no entry.
  const readOn = async () => {
    let readTo = unreadAfter;
    unreadAfter = Infinity;
    if (followed.size === 0) return;
    try {
      const entries = await entriesAfter(readTo);
      letOrdersLapse(entries, draw);
      entries.forEach(take);
      readTo = entries.at(-1)?.sequence ?? readTo;
      draw();
    } finally {
      unreadAfter = Math.min(unreadAfter, readTo);
    }
  };
  const follow = async () => {
    if (unplaced.size > 0) await place();
    const inView = summarise(own(), wanted).shown.concat(requests.filter(wasDecidedBefore));
    const committed = inView.filter(mayBeUndone);
    await readOn();
    const readings = await readAfresh(committed);
    letOrdersLapse(readings.map(([request, now]) => settle(request, now)), draw);
    draw();
  };
  return { element: list.element, watch, follow };
}
