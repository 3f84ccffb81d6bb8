// Requests that wait for a second clerk.
import { call, get, keepFresh } from "./api.js";
import { column, contentOf, describe } from "./columns.js";
import { consentsCard } from "./consents.js";
import { button, h, hint, live, problemBox, reveal, show, table } from "./dom.js";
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

export function approvalsScreen(session, signal) {
  const problem = problemBox();
  const done = h("p", { class: "done", role: "status" });
  const isApprover = session.roles.includes("approve");
  const isOwn = (request) => request.entered_by === session.name;

  // Sends back exactly what was on the screen, so that nothing else can be approved in its place.
  const decide = (decision, past, requests) => async () => {
    // The list may shift under the pointer, so the clerk confirms what was really clicked.
    const what =
      requests.length === 1
        ? `${describe(requests[0])} ${requests[0].ref} for ${totalOf(requests)}`
        : `${requests.length} requests for ${totalOf(requests)}`;
    if (!confirm(`${capitalise(decision)}: ${what}?`)) return;
    show(done);
    await problem.attempt(async () => {
      await call("POST", `/v1/approvals/${decision}`, { requests: requests.map(contentOf) });
      reveal(done, `${past}: ${what}.`);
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
  const list = live(
    ({ policy, count: all, requests }) => {
      const others = isApprover ? requests.filter((request) => !isOwn(request)) : [];
      const { time, operation, ref, amount, clerk } = column;
      return [
        hint(policyText(policy)),
        table(
          [
            time,
            operation,
            ref,
            amount,
            clerk,
            { title: "Decision", class: "actions", cell: actions },
          ],
          requests,
          "Nothing awaits approval.",
        ),
        all > requests.length && hint(`These are the oldest ${requests.length} of ${count(all)}.`),
        others.length > 1 &&
          button(
            `Approve these ${others.length} for ${totalOf(others)}`,
            decide("approve", "Approved", others),
          ),
      ];
    },
    { id: "approvals" },
  );
  const refresh = keepFresh(signal, async () => {
    const waiting = await get("/v1/approvals", { limit: pageSize });
    list.update({ policy: await get("/v1/policy"), ...waiting });
  });
  return [
    h("section", { class: "card" }, list.element, problem.element, done),
    isApprover && consentsCard(session, signal),
  ];
}
