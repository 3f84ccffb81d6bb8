// What a bank enters about loans when no wire has come: credits, waivers, write-offs and new rates.
import { figures } from "./columns.js";
import { dayField, field, hint, input, select } from "./dom.js";
import { requireAmount } from "./format.js";
import { askForDetails, requirePercent } from "./loan_dialogs.js";

const sumField = (value) =>
  field("Amount", input("sum", { inputmode: "decimal", placeholder: "0.00", value }));
const paybackTo = (member, cause) => ({ operation: "pay", counterparty: member, details: { cause } });

export function askToApplyCredit(line) {
  askForDetails(
    paybackTo(line.member, "credit"),
    "Apply credit",
    ({ sum = "", ...rest }) => ({ ...rest, from_credit: requireAmount(sum) }),
    [figures(line, ["credit"]), hint("It pays the line's loans as a wire would.")],
    sumField(line.credit),
    field("First the invoice, if any", input("invoice")),
  );
}

export function askToWireBack(line) {
  askForDetails(
    paybackTo(line.member, "wired_back"),
    "Wire back",
    ({ sum = "" }) => ({ wired_back: requireAmount(sum) }),
    [figures(line, ["credit"]), hint("Wire the money only once this has committed, and only once.")],
    sumField(line.credit),
  );
}

export function askForWaiver(loan) {
  askForDetails(
    paybackTo(loan.member, "waiver"),
    "Waive",
    ({ sum = "", part }) => ({ [part]: requireAmount(sum), loan: loan.id }),
    [figures(loan, ["outstanding", "owed"]), hint("The borrower no longer owes it. Nobody wires it.")],
    sumField(),
    field(
      "Of",
      select("part", [
        ["waived", "The fee, interest and principal in turn"],
        ["waived_interest", "Interest only"],
        ["waived_fees", "The fee only"],
      ]),
    ),
  );
}

export function askForWriteOff(loan) {
  askForDetails({ operation: "write-off", counterparty: loan.member }, "Write off", () => ({ loan: loan.id }), [
    figures(loan, ["outstanding"]),
    hint(`${loan.ref ?? loan.id} then brings no income. The borrower is not told, and still owes it.`),
  ]);
}

// For one loan, which has an `id`, or for all the open loans of a line.
export function askForRepricing({ member, id, ref }) {
  const toDetails = ({ new_rate: rate = "", value_date: day }) => {
    if (!day) throw new Error("Give the first day at the new rate.");
    return { new_rate: requirePercent(rate, "new rate"), value_date: day, loan: id };
  };
  askForDetails(
    { operation: "reprice", counterparty: member },
    "Reprice",
    toDetails,
    hint(id ? `It changes only ${ref ?? id}.` : "It changes all open loans. Later ones go by the terms."),
    field("New rate, % a year", input("new_rate", { inputmode: "decimal" })),
    dayField("From", "value_date"),
  );
}
