// The form for one request, and what became of those entered on it.
import { call, get, pause } from "./api.js";
import { column, contentOf, describe, status } from "./columns.js";
import { button, card, field, form, h, input, show, submitButton } from "./dom.js";
import { capitalise, money, parseAmount, requireAmount } from "./format.js";

const keptLines = 4;
let unconfirmed = 0;

// The wallet finishes whatever it has taken, so only what it has not confirmed needs this page.
addEventListener("beforeunload", (event) => unconfirmed > 0 && event.preventDefault());

function isOpen(request) {
  return request.status === "pending" || request.status === "awaiting_approval";
}

// Sending an order twice enters it once, so it is sent until the wallet answers.
async function deliver(order, onDelay) {
  ++unconfirmed;
  try {
    for (let mayBeEntered = false; ; mayBeEntered = true) {
      try {
        return await call("POST", "/v1/requests?wait=2", order);
      } catch (error) {
        if (!error.passes && !(mayBeEntered && error.code === "not_signed_in")) throw error;
        onDelay();
        await pause(1000);
      }
    }
  } finally {
    --unconfirmed;
  }
}

function explain(error) {
  const holder = error.details.request;
  if (!holder) return capitalise(error.message);
  return `This reference is taken: ${describe(holder)} ${money(holder.amount)}.`;
}

// One line that follows an order to its final answer.
function track(order, signal, onChange) {
  const line = h("li");
  const draw = (request, remark) => {
    const again = () => run({ ...contentOf(request), try_again: true });
    show(line,
      h("div", {}, h("strong", {}, describe(request)), " ", column.ref.cell(request)),
      h("div", { class: "number" }, money(request.amount)),
      h("div", { class: "outcome" },
        status(request), remark && h("span", { class: "detail" }, remark),
        request.status === "refused" && button("Try again", again, { class: "link" })));
  };
  const run = async (sent) => {
    draw({ ...sent, status: "pending" });
    let request;
    try {
      request = await deliver(sent, () => draw({ ...sent, status: "pending" }, "Still trying."));
    } catch (error) {
      return draw({ ...sent, status: "not_entered" }, explain(error));
    }
    const remark = request.repeat && "Entered before, so it counts once.";
    for (; isOpen(request) && line.isConnected && !signal.aborted; await pause(500)) {
      draw(request, remark);
      const { operation, ref } = request;
      request = await get("/v1/requests", { operation, ref }).catch(() => request);
    }
    draw(request, remark);
    onChange();
  };
  run(order);
  return line;
}

function operationChoice(operations) {
  const choice = (value, index) =>
    h("label", {},
      h("input", { type: "radio", name: "operation", value, checked: index === 0 }),
      h("span", {}, capitalise(value)));
  return h("fieldset", { class: "segments", "aria-label": "Operation" }, operations.map(choice));
}

function counterpartyField(party) {
  const names = h("datalist", { id: "members" });
  const mayDeal = ({ name, role }) =>
    name !== party?.name && (party?.role === "bank" || role === "bank");
  const load = async () => {
    const { members } = await get("/v1/members");
    show(names, members.filter(mayDeal).map(({ name }) => h("option", { value: name })));
  };
  const onfocus = () => names.childElementCount || load();
  return field("To", [input("counterparty", { list: "members", required: true, onfocus }), names]);
}

export function entryCard(session, signal, onChange) {
  const isBank = session.party?.role === "bank";
  const lines = h("ul", { class: "entered", "aria-live": "polite" });
  const counterparty = counterpartyField(session.party);
  const submit = submitButton("Draw");

  const adjust = () => {
    const { operation, amount, counterparty: to } = entry.elements;
    counterparty.hidden = to.disabled = ["draw", "repay"].includes(operation.value);
    const parsed = parseAmount(amount.value);
    show(submit, capitalise(operation.value), parsed && ` ${money(parsed)}`);
  };
  const enter = (values, { elements }) => {
    lines.prepend(track({ ...values, amount: requireAmount(values.amount) }, signal, onChange));
    // Only committed lines are dropped, so that no other answer goes unseen.
    for (const line of [...lines.children].slice(keptLines)) {
      if (line.querySelector(".committed")) line.remove();
    }
    elements.ref.value = elements.amount.value = "";
    adjust();
    elements.ref.focus();
  };
  const entry = form({ class: "stack", id: "entry", oninput: adjust }, enter,
    operationChoice(["draw", "repay", ...(isBank ? ["grant"] : []), "release", "pay"]),
    counterparty,
    h("div", { class: "fields" },
      field("Reference", input("ref", { required: true, maxlength: 64, "data-first": true })),
      field("Amount", input("amount", { required: true, inputmode: "decimal", placeholder: "0.00" }))),
    submit);
  adjust();
  return card("New request", entry, lines);
}
