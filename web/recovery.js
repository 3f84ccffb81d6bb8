// What a recovery of the ledger has lost, and the administrator's word to go on.
import { call, get, keepFresh } from "./api.js";
import { button, card, h, hint, live, problemBox, table } from "./dom.js";
import { capitalise, money } from "./format.js";
import { restoreHooks } from "./restore.js";

const fates = {
  answer: (loss) => `Was ${loss.was}`,
  doubt: () => "May have had an answer",
  transfer: () => "Was received",
  dropped: () => "Dropped: it needs an act or a request that was lost",
  act: () => h("strong", {}, "Was enacted. The banks must enact it again"),
  lock: () => h("strong", {}, "Was locked. Its seed works until you lock it again"),
};

const moved = (loss) =>
  `Had receipt ${loss.receipt.position}. It stands, with receipt ${loss.new_receipt.position}`;

const columns = [
  { title: "Request", class: "words", cell: (loss) => `${capitalise(loss.operation)} ${loss.ref}` },
  { title: "About", class: "words", cell: (loss) => loss.about },
  { title: "Amount", class: "number", cell: (loss) => loss.amount !== "0.00" && money(loss.amount) },
  { title: "Counterparty", class: "words", cell: (loss) => loss.counterparty },
  { title: "Clerk", class: "words", cell: (loss) => loss.entered_by },
  {
    title: "Before the recovery",
    class: "words",
    cell: (loss) => [
      (loss.new_receipt ? moved : fates[loss.kind])(loss),
      loss.isDropped && `. ${fates.dropped()}`,
      loss.may_have_been_wired && h("strong", {}, ". Find out whether it was wired"),
    ],
  },
];

// A request whose answer was lost is listed once more if it cannot be asked again.
function withDropsJoined(lost) {
  const keyOf = ({ operation, ref }) => `${operation} ${ref}`;
  const keysOf = (kinds) => new Set(lost.filter(({ kind }) => kinds.includes(kind)).map(keyOf));
  const [answered, dropped] = [keysOf(["answer", "doubt"]), keysOf(["dropped"])];
  return lost
    .filter((loss) => loss.kind !== "dropped" || !answered.has(keyOf(loss)))
    .map((loss) => ({ ...loss, isDropped: ["answer", "doubt"].includes(loss.kind) && dropped.has(keyOf(loss)) }));
}

async function readLosses() {
  let page = await get("/v1/recovery");
  const { last } = page;
  const lost = [...page.lost, ...page.moved];
  while (page.next_after !== null) {
    page = await get("/v1/recovery", { after: page.next_after });
    lost.push(...page.lost, ...page.moved);
  }
  return { lost: withDropsJoined(lost), last };
}

export function recoveryCard(signal) {
  const problem = problemBox();
  const confirm = (last) => () =>
    problem.attempt(async () => {
      await call("POST", "/v1/recovery/confirm", { last });
      await restoreHooks.onConfirmed();
    });
  const list = live(
    ({ lost, last }) => [
      table(columns, lost, "Nothing was lost."),
      button("I have gone through these: go on", confirm(last), { class: "primary" }),
    ],
    { id: "losses" },
  );
  keepFresh(signal, async () => list.update(await readLosses()));
  return card(
    "The ledger was recovered, and has lost these",
    hint(
      "Correct your own books, and then confirm. The wallet then asks for its own requests again. " +
        "It never tells anyone to wire a payment whose acceptance is listed here.",
    ),
    list.element,
    problem.element,
  );
}
