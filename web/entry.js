// The form for one request.
import { get } from "./api.js";
import { card, field, form, h, input, show, submitButton } from "./dom.js";
import { enteredBy } from "./entered.js";
import { capitalise, money, parseAmount, requireAmount } from "./format.js";

function operationChoice(operations) {
  const choice = (value, index) =>
    h(
      "label",
      {},
      h("input", { type: "radio", name: "operation", value, checked: index === 0 }),
      h("span", {}, capitalise(value)),
    );
  return h("fieldset", { class: "segments", "aria-label": "Operation" }, operations.map(choice));
}

function counterpartyField(party) {
  const names = h("datalist", { id: "members" });
  const mayDeal = ({ name, role }) =>
    name !== party?.name && (party?.role === "bank" || role === "bank");
  const load = async () => {
    const { members } = await get("/v1/members");
    show(
      names,
      members.filter(mayDeal).map(({ name }) => h("option", { value: name })),
    );
  };
  const onfocus = () => names.childElementCount || load();
  return field("To", [input("counterparty", { list: "members", required: true, onfocus }), names]);
}

export function entryCard(session, onAnswer) {
  const isBank = session.party?.role === "bank";
  const entered = enteredBy(session.name);
  entered.onAnswer = onAnswer;
  const counterparty = counterpartyField(session.party);
  const submit = submitButton("Draw");

  const adjust = () => {
    const { operation, amount, counterparty: to } = entry.elements;
    counterparty.hidden = to.disabled = ["draw", "repay"].includes(operation.value);
    const parsed = parseAmount(amount.value);
    show(submit, capitalise(operation.value), parsed && ` ${money(parsed)}`);
  };
  const enter = (values, { elements }) => {
    entered.add({ ...values, amount: requireAmount(values.amount) });
    elements.ref.value = elements.amount.value = "";
    adjust();
    elements.ref.focus();
  };
  const entry = form(
    { class: "stack", id: "entry", oninput: adjust },
    enter,
    operationChoice(["draw", "repay", ...(isBank ? ["grant"] : []), "release", "pay"]),
    counterparty,
    h(
      "div",
      { class: "fields" },
      field("Reference", input("ref", { required: true, maxlength: 64, "data-first": true })),
      field(
        "Amount",
        input("amount", { required: true, inputmode: "decimal", placeholder: "0.00" }),
      ),
    ),
    submit,
  );
  adjust();
  return card("New request", entry, entered.element);
}
