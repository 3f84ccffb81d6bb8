// The form for one request.
import { card, dayField, field, form, h, input, show, submitButton, valuesOfForm } from "./dom.js";
import { enteredBy } from "./entered.js";
import { memberField } from "./filters.js";
import { capitalise, money, parseAmount, UNREADABLE_DAY } from "./format.js";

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

// `notice` is shown between the form and the answers.
export function entryCard(session, notice, onAnswer) {
  const isBank = session.party?.role === "bank";
  const entered = enteredBy(session);
  entered.onAnswer = onAnswer;
  const counterparty = memberField("To", "counterparty", session.party);
  const due = dayField("Due, if it has a date", "due");
  const submit = submitButton("Draw");

  const adjust = () => {
    const { operation, amount, counterparty: to } = entry.elements;
    counterparty.hidden = to.disabled = ["draw", "repay"].includes(operation.value);
    const borrows = operation.value === "draw-and-pay" || (operation.value === "pay" && !isBank);
    due.hidden = entry.elements.due.disabled = !borrows;
    const parsed = parseAmount(amount.value);
    show(submit, capitalise(operation.value), parsed && ` ${money(parsed)}`);
    entered.draft = valuesOfForm(entry);
  };
  const load = (values) => {
    for (const [name, value] of Object.entries(values)) {
      if (entry.elements[name]) entry.elements[name].value = value ?? "";
    }
    markDue(values.due === UNREADABLE_DAY);
  };
  // A browser cannot show an unreadable day again. Its empty field goes on counting as one, until
  // the clerk types or deletes in it.
  const markDue = (isUnreadable) => {
    entry.elements.due.setCustomValidity(isUnreadable ? "Give the due date again." : "");
    adjust();
  };
  due.oninput = () => markDue(false);
  due.onkeyup = ({ key }) => (["Backspace", "Delete"].includes(key) ? markDue(false) : adjust());
  // Clerks type on without looking. So even a bad entry leaves the form, for the list below it,
  // and the next keys always start the next entry.
  const enter = (values, { elements }) => {
    if (!values.ref && !values.amount) return elements.ref.focus();
    if (!values.amount && document.activeElement === elements.ref) return elements.amount.focus();
    entered.add(values, { isFromForm: true });
    load({ ref: "", amount: "", due: "" });
    elements.ref.focus();
  };
  entered.onCorrect = (typed) => {
    load(typed);
    entry.elements.ref.focus();
    entry.elements.ref.select();
  };
  const entry = form(
    { class: "stack", id: "entry", novalidate: true, oninput: adjust },
    enter,
    operationChoice(["draw", "repay", isBank ? "grant" : "draw-and-pay", "release", "pay"]),
    counterparty,
    h(
      "div",
      { class: "fields" },
      field("Reference", input("ref", { "data-first": true })),
      field("Amount", input("amount", { inputmode: "decimal", placeholder: "0.00" })),
      due,
    ),
    submit,
  );
  load(entered.draft);
  return card("New request", entry, notice, entered.element);
}
