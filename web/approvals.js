// Requests that wait for a second clerk.
import { call, get, keepFresh } from "./api.js";
import { column, contentOf, describe } from "./columns.js";
import { consentsCard } from "./consents.js";
import { button, card, h, hint, live, problemBox, reveal, show, table } from "./dom.js";
import { capitalise, count, money } from "./format.js";

const pageSize = 200;

export function policyText({ approval_above: above }) {
  return above === null
    ? "No request needs approval."
    : `A request above ${money(above)} needs a second clerk's approval.`;
}

function totalOf(requests) {
  const cents = requests.reduce((sum, { amount }) => sum + BigInt(amount.replace(".", "")), 0n);
  return money(`${cents / 100n}.${String(cents % 100n).padStart(2, "0")}`);
}

// Each operation is added up apart, since draws plus repayments mean nothing.
function summarise(requests) {
  const [first] = requests;
  if (requests.length === 1) return `${describe(first)} ${first.ref} for ${totalOf(requests)}`;
  const sumOf = (operation) => {
    const same = requests.filter((request) => request.operation === operation);
    return `${count(same.length)} × ${operation} for ${totalOf(same)}`;
  };
  return [...new Set(requests.map(({ operation }) => operation))].map(sumOf).join(", ");
}

function keyOf(request) {
  return JSON.stringify(contentOf(request));
}

// What this visit's approvals came to: the ledger may still refuse one.
function outcomesCard() {
  const requests = [];
  const { operation, ref, amount, status } = column;
  const list = live(
    (shown) =>
      shown.length > 0 && card("Approved by you", table([operation, ref, amount, status], shown)),
    { id: "outcomes" },
  );
  const add = (approved) =>
    requests.unshift(...approved.map((request) => ({ ...request, status: "pending" })));
  const follow = async () => {
    for (const request of requests.filter((each) => each.status === "pending").slice(-pageSize)) {
      const key = { operation: request.operation, ref: request.ref };
      Object.assign(request, await get("/v1/requests", key));
    }
    const isRefused = (request) => Number(request.status === "refused");
    list.update([...requests].sort((one, other) => isRefused(other) - isRefused(one)));
  };
  return { element: list.element, add, follow };
}

export function approvalsScreen(session, signal) {
  const problem = problemBox();
  const done = h("p", { class: "done", role: "status" });
  const bulk = h("div", { class: "buttons" });
  const outcomes = outcomesCard();
  const chosen = new Set();
  const isApprover = session.roles.includes("approve");
  const isOwn = (request) => request.entered_by === session.name;

  // Sends back exactly what was on the screen, so that nothing else can be approved in its place.
  const decide = (decision, past, requests) => async () => {
    // The list may shift under the pointer, so the clerk confirms what was really clicked.
    if (!confirm(`${capitalise(decision)}: ${summarise(requests)}?`)) return;
    show(done);
    await problem.attempt(async () => {
      await call("POST", `/v1/approvals/${decision}`, { requests: requests.map(contentOf) });
      for (const request of requests) chosen.delete(keyOf(request));
      if (decision === "approve") outcomes.add(requests);
      reveal(done, `${past}: ${summarise(requests)}.`);
    });
    refresh();
  };
  const actions = (request) => {
    const action = (label, decision, past, kind) =>
      button(label, decide(decision, past, [request]), {
        class: kind,
        "aria-label": `${label} ${request.ref}`,
      });
    if (isOwn(request)) return action("Withdraw", "reject", "Withdrew");
    return (
      isApprover && [
        action("Approve", "approve", "Approved", "primary"),
        action("Reject", "reject", "Rejected"),
      ]
    );
  };
  const drawBulk = (others) => {
    const ticked = others.filter((request) => chosen.has(keyOf(request)));
    const chooseAll = () => {
      for (const box of list.element.querySelectorAll("input:not(:checked)")) box.click();
    };
    show(
      bulk,
      ticked.length > 0 && [
        button(`Approve the ${ticked.length} chosen`, decide("approve", "Approved", ticked)),
        button(`Reject the ${ticked.length} chosen`, decide("reject", "Rejected", ticked)),
      ],
      others.length > 1 && ticked.length < others.length && button("Choose all", chooseAll),
    );
  };
  const tickBox = (others) => (request) =>
    others.includes(request) &&
    h("input", {
      type: "checkbox",
      "aria-label": `Choose ${request.ref}`,
      checked: chosen.has(keyOf(request)),
      onchange: ({ target }) => {
        chosen[target.checked ? "add" : "delete"](keyOf(request));
        drawBulk(others);
      },
    });
  const list = live(
    ({ policy, count: all, requests }) => {
      const others = isApprover ? requests.filter((request) => !isOwn(request)) : [];
      const { time, operation, ref, amount, clerk } = column;
      const choice = { title: "Choose", class: "narrow", cell: tickBox(others) };
      const decision = { title: "Decision", class: "actions", cell: actions };
      const columns = [time, operation, ref, amount, clerk, decision];
      drawBulk(others);
      return [
        hint(policyText(policy)),
        table(isApprover ? [choice, ...columns] : columns, requests, "Nothing awaits approval."),
        all > requests.length && hint(`These are the oldest ${requests.length} of ${count(all)}.`),
      ];
    },
    { id: "approvals" },
  );
  const refresh = keepFresh(signal, async () => {
    const waiting = await get("/v1/approvals", { limit: pageSize });
    list.update({ policy: await get("/v1/policy"), ...waiting });
    await outcomes.follow();
  });
  return [
    h("section", { class: "card" }, list.element, bulk, problem.element, done),
    outcomes.element,
    isApprover && consentsCard(session, signal),
  ];
}
