// Confirming the clerks and the rule on approvals of a wallet that was restored.
import { call, get, keepFresh } from "./api.js";
import { policyText } from "./approvals.js";
import { button, card, h, hint, live, problemBox } from "./dom.js";
import { importPolicyText } from "./expected.js";

// The frame replaces it with one that draws the screen afresh. A reload would erase the list of
// entries, which is the only record of those that the restore has lost.
export const restoreHooks = { async onConfirmed() {} };

const isAnyWaiting = ({ count, files }) => count + files.length > 0;

function waitingList({ count, requests, files }) {
  const words = ({ operation, ref, amount, counterparty, entered_by }) =>
    [operation, ref, amount, counterparty, "by", entered_by].filter(Boolean).join(" ");
  return [
    h(
      "p",
      {},
      `Requests that the wallet took before it knew of its restore: ${count}. ` +
        "Confirming carries out those that these clerks and this policy allow.",
    ),
    h(
      "ul",
      {},
      requests.map((request) => h("li", {}, words(request))),
      files.map(({ name, entered_by }) => h("li", {}, `The rest of the file ${name} by ${entered_by}`)),
    ),
  ];
}

export function restoreCard(signal) {
  const problem = problemBox();
  // Sends back exactly what was on the screen, so that nothing else can be confirmed in its place.
  const confirmAll = (shown) => () =>
    problem.attempt(async () => {
      await call("POST", "/v1/restore/confirm", shown);
      await restoreHooks.onConfirmed();
    });
  const summary = live(({ shown, waiting }) => [
    h(
      "ul",
      {},
      shown.clerks.map(({ name, roles }) => h("li", {}, `${name}: ${roles.join(", ") || "no role"}`)),
    ),
    h("p", {}, policyText(shown)),
    h("p", {}, importPolicyText(shown.requires_figures)),
    h("p", {}, `Paybacks ${shown.repay_unasked ? "repay" : "do not repay"} unasked.`),
    waiting.passwords.length > 0 &&
      h(
        "p",
        { class: "notice", id: "old-passwords" },
        "These get their old passwords back, even ones that they have replaced since: " +
          `${waiting.passwords.join(", ")}. First set a new one below for anyone whose password ` +
          "may be known to others.",
      ),
    h("p", {}, "Every API token has ended, so each program needs a new one."),
    ...(isAnyWaiting(waiting) ? waitingList(waiting) : []),
    button("These are right: take requests again", confirmAll(shown), { class: "primary" }),
    ...(isAnyWaiting(waiting)
      ? [button("Confirm, and withdraw those requests", confirmAll({ ...shown, withdraw_requests: true }))]
      : []),
  ]);
  keepFresh(signal, async () => {
    const { clerks } = await get("/v1/clerks");
    const { approval_above } = await get("/v1/policy");
    const { requires_figures } = await get("/v1/import-policy");
    const { repay_unasked } = await get("/v1/loan-policy");
    const waiting = await get("/v1/restore/requests?limit=1000");
    const stated = clerks.map(({ name, roles }) => ({ name, roles }));
    summary.update({ shown: { clerks: stated, approval_above, requires_figures, repay_unasked }, waiting });
  });
  return card(
    "Confirm this restored wallet",
    hint(
      "Changes since the backup are lost, so a clerk who was removed may be back, and the " +
        "approval amount may be gone. Put that right below, and then confirm.",
    ),
    summary.element,
    problem.element,
  );
}
