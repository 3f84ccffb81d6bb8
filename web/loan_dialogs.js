// What a bank enters about loans: terms, paybacks and corrections.
import { currentSession, get } from "./api.js";
import { describe, figures, wholeSum } from "./columns.js";
import { ask } from "./dialog.js";
import { button, dayField, field, h, hint, input, select, valuesIn } from "./dom.js";
import { money, requireAmount } from "./format.js";
import { retryHooks } from "./retry.js";

const undoings = {
  reverse: {
    label: "Reverse",
    effect: "The loans are owed again, and the borrower's wallet gives the cash back.",
  },
  cancel: {
    label: "Undo acceptance",
    effect: "Do this only if the money was not wired. The payment goes back to the borrower.",
  },
  "write-back": { label: "Write back", effect: "The amount counts as exposure again." },
};

const percentages = { rate: "rate", late_margin: "late margin", fee: "fee" };

export function requirePercent(text, words) {
  if (/^(\d{1,2}(\.\d{1,4})?|100(\.0{1,4})?)$/.test(text)) return text;
  throw new Error(`Give the ${words} like 6.5: up to 100, with a point and at most four decimals.`);
}

// `toDetails` turns the values of the fields into the request's details. Any that `order` has only
// choose the title.
export function askForDetails(order, label, toDetails, words, ...fields) {
  const all = h("div", { class: "fields" }, field("Reference", input("ref")), fields);
  const send = () => {
    const { ref, amount = "0", ...values } = valuesIn(all);
    if (!ref) throw new Error("Give it a reference of your own.");
    retryHooks.enter({ ...order, ref, amount, details: toDetails(values, amount) });
  };
  ask(describe(order), label, send, words, all);
}

export function askForTerms({ member, terms }) {
  const number = (label, name) =>
    field(label, input(name, { inputmode: "decimal", value: terms?.[name] }));
  const basis = select("basis", [
    ["act/360", "ACT/360"],
    ["act/365f", "ACT/365F"],
  ]);
  basis.value = terms?.basis ?? basis.value;
  const toDetails = ({ tenor, ...rest }) => {
    if (!rest.rate) throw new Error("Give the rate, such as 6.5.");
    for (const [name, words] of Object.entries(percentages)) requirePercent(rest[name] ?? "0", words);
    if (!/^[+-]((0\d|1[0-3]):[0-5]\d|14:00)$/.test(rest.utc_offset ?? "+00:00")) {
      throw new Error("Give the offset like +08:00, from -14:00 to +14:00.");
    }
    if (!/^\d*$/.test(tenor ?? "")) throw new Error("Give the tenor as a number of days.");
    return { ...rest, tenor: tenor && Number(tenor) };
  };
  askForDetails(
    { operation: "terms", counterparty: member },
    "Set terms",
    toDetails,
    hint("They hold for later payments. Those beyond the tenor or the expiry are returned."),
    number("Rate, % a year", "rate"),
    field("Day count", basis),
    number("Late margin, % a year", "late_margin"),
    number("Fee, % of principal", "fee"),
    number("Longest tenor, days", "tenor"),
    dayField("Expiry", "expiry", terms?.expiry),
    field("Offset from UTC", input("utc_offset", { value: terms?.utc_offset ?? "+00:00" })),
  );
}

// The borrower accepts this payment, and only then wires the money.
function askForPaybackByBank(loan) {
  const toDetails = (_values, amount) => {
    requireAmount(amount);
    return { loan: loan.id };
  };
  askForDetails(
    { operation: "pay", counterparty: loan.member },
    "Pay back",
    toDetails,
    [
      figures(loan, ["outstanding"]),
      hint(
        `Enter this before any wire. ${loan.member} then accepts it and wires the money, which ` +
          `repays ${loan.ref ?? loan.id}. A payback between banks records no interest.`,
      ),
    ],
    field("Principal", input("amount", { inputmode: "decimal", value: loan.outstanding })),
  );
}

function itemsIn(text) {
  const items = text.split(";").map((item) => item.trim());
  return items.filter((item) => item);
}

export async function askForPayback(loan) {
  const { from_role: role } = await get(`/v1/payments/${loan.id}`);
  if (role === "bank") return askForPaybackByBank(loan);
  askForDetails(
    { operation: "pay", counterparty: loan.member },
    "Pay back",
    ({ wired = "", invoices, surplus, ...rest }) => ({
      ...rest,
      wired: requireAmount(wired),
      ...(invoices ? { invoices: [loan.ref, ...itemsIn(invoices)] } : { loan: loan.id }),
      ...(surplus && { hold_surplus: true }),
    }),
    [
      figures(loan, ["outstanding", "owed"]),
      hint(`The wire pays the fee of ${loan.ref ?? loan.id}, then its interest, then principal.`),
    ],
    field("Wired", input("wired", { inputmode: "decimal", placeholder: "0.00" })),
    dayField("Value date, if not today", "value_date"),
    loan.ref && field("Then these invoices, parted by semicolons", input("invoices")),
    field(
      "What is left",
      select("surplus", [
        ["", "Pays the next loans"],
        ["hold", "Is held as a credit"],
      ]),
    ),
  );
}

export function askForExtension(loan) {
  const toDetails = ({ due }) => {
    if (!due) throw new Error("Give the new due date.");
    return { due, loan: loan.id };
  };
  askForDetails(
    { operation: "extend", counterparty: loan.member },
    "Extend",
    toDetails,
    hint(`${loan.ref} is due on ${loan.due}. No late margin is owed before the new day.`),
    dayField("New due date", "due"),
  );
}

// `ref` names the mistake to the wallet, and `name` to the clerk.
export function undoButton(operation, { ref, name = ref, amount, details = {}, counterparty }) {
  const order = { operation, ref, amount, counterparty };
  const { label, effect } = undoings[operation];
  const sum = money(wholeSum({ operation: "pay", amount, details }));
  const title = [`${describe(order)}: `, h("bdi", {}, name), ` for ${sum}?`];
  const words = hint(`${effect} Nobody wires anything.`);
  const confirm = () => ask(title, label, () => retryHooks.enter(order), words);
  return (
    currentSession()?.roles.includes("enter") &&
    button(label, confirm, { class: "link", "aria-label": `${label} ${name}` })
  );
}
