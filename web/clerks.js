// An administrator's screen: clerks, their roles, and the rule on approvals.
import { call, get, keepFresh } from "./api.js";
import { policyText } from "./approvals.js";
import { backupsCard } from "./backups.js";
import {
  button,
  card,
  field,
  form,
  h,
  hint,
  input,
  live,
  problemBox,
  reveal,
  show,
  submitButton,
  table,
} from "./dom.js";
import { importPolicyCard } from "./expected.js";
import { capitalise, money, requireAmount, when } from "./format.js";
import { pagedList } from "./pages.js";
import { newPasswordFields } from "./passwords.js";
import { recoveryCard } from "./recovery.js";
import { restoreCard } from "./restore.js";
import { signOnCard } from "./sign_on.js";

const settlingMs = 1000; // A click that comes sooner was aimed at where the rows had been.
const roles = ["view", "enter", "approve", "administer", "settle", "audit"];

function roleBoxes(held, attributes = {}, holder = "") {
  const box = (role) =>
    h(
      "label",
      {},
      h("input", { type: "checkbox", value: role, checked: held.includes(role), "data-key": `${role} ${holder}` }),
      capitalise(role),
    );
  return h("fieldset", { class: "checks", "aria-label": "Roles", ...attributes }, roles.map(box));
}

function tickedIn(element) {
  return [...element.querySelectorAll(":checked")].map((box) => box.value);
}

function pathOf(clerk) {
  return `/v1/clerks/${encodeURIComponent(clerk.name)}`;
}

function passwordForm(clerk, onDone) {
  const save = async ({ password }) => {
    await call("PATCH", pathOf(clerk), { password });
    onDone(h("p", { class: "done" }, `${clerk.name} has a new password.`));
  };
  return form(
    { class: "fields" },
    save,
    newPasswordFields(`New password for ${clerk.name}`, "password"),
    submitButton("Set"),
  );
}

function staffCard(signal) {
  const problem = problemBox();
  const panel = h("div", { "aria-live": "polite" });
  let changes = 0; // Part of the list's data, so that a refused tick is drawn back.
  let movedAtMs = -Infinity;
  const change = async (action) => {
    show(panel);
    await problem.attempt(action);
    ++changes;
    refresh();
  };
  // Each tick changes one role, in its turn, so that it undoes neither an earlier tick nor a colleague's.
  let lastTick = Promise.resolve();
  const setRole =
    (clerk) =>
    ({ target: { value: role, checked } }) => {
      const hasJustMoved = performance.now() - movedAtMs < settlingMs;
      const send = async () => {
        if (hasJustMoved) throw new Error("The list had just changed, so nothing was done. Tick it again.");
        const { clerks } = await get("/v1/clerks");
        const held = (clerks.find(({ name }) => name === clerk.name) ?? clerk).roles;
        const others = held.filter((each) => each !== role);
        await call("PATCH", pathOf(clerk), { roles: checked ? [...others, role] : others });
      };
      lastTick = lastTick.then(() => change(send));
    };
  const newToken = (clerk) =>
    change(async () => {
      if (clerk.has_token && !confirm(`End the token that ${clerk.name} has now?`)) return;
      const { token } = await call("POST", `${pathOf(clerk)}/token`);
      reveal(
        panel,
        h(
          "p",
          { class: "done" },
          `The token of ${clerk.name}, shown only now: `,
          h("code", {}, token),
        ),
      );
    });
  const revokeToken = (clerk) =>
    confirm(`End the token of ${clerk.name}?`) &&
    change(() => call("DELETE", `${pathOf(clerk)}/token`));
  const remove = (clerk) =>
    confirm(`Remove ${clerk.name}?`) && change(() => call("DELETE", pathOf(clerk)));
  const actions = (clerk) => [
    clerk.signs_on && "Signs on ",
    !clerk.signs_on && button("Set password", () =>
      reveal(
        panel,
        passwordForm(clerk, (done) => show(panel, done)),
      ),
    ),
    // The second click of a double click would end the token that the first one made.
    !clerk.signs_on && button("New API token", ({ detail: clicks }) => clicks < 2 && newToken(clerk)),
    clerk.has_token &&
      button("Revoke token", () => revokeToken(clerk), {
        "aria-label": `Revoke the token of ${clerk.name}`,
      }),
    button("Remove", () => remove(clerk), { "aria-label": `Remove ${clerk.name}` }),
  ];
  const columns = [
    { title: "Name", cell: (clerk) => clerk.name },
    { title: "Roles", cell: (clerk) => roleBoxes(clerk.roles, { onchange: setRole(clerk), disabled: clerk.signs_on }, clerk.name) },
    { title: "Access", class: "actions", cell: actions },
  ];
  const unrecorded =
    "The latest changes to clerks and approvals are in force, but the ledger has no record of " +
    "them yet. If this wallet's machine is put back to an earlier state meanwhile, make them again.";
  // The notice is under the list, so that its coming and going moves no row.
  const list = live(
    ({ clerks, recorded }) => [
      table(columns, clerks),
      recorded === false && h("p", { class: "notice", role: "status" }, unrecorded),
    ],
    { id: "staff" },
  );
  const places = () =>
    new Map(
      [...list.element.querySelectorAll("tbody tr")].map((row) => {
        const { x, y } = row.querySelector("input").getBoundingClientRect();
        return [`${Math.round(x + scrollX)} ${Math.round(y + scrollY)}`, row.firstChild.textContent];
      }),
    );
  const refresh = keepFresh(signal, async () => {
    const staff = await get("/v1/clerks");
    const before = places();
    list.update({ ...staff, changes });
    if ([...places()].some(([place, name]) => (before.get(place) ?? name) !== name)) movedAtMs = performance.now();
  });
  return { element: card("Who has access", list.element, problem.element, panel), refresh };
}

function addCard(onAdded) {
  const add = async ({ name, password }, element) => {
    await call("POST", "/v1/clerks", {
      name,
      password: password || null,
      roles: tickedIn(element),
    });
    element.reset();
    onAdded();
  };
  return card(
    "Add a clerk",
    form(
      { class: "stack", id: "add-clerk" },
      add,
      h(
        "div",
        { class: "fields" },
        field("Name", input("name", { required: true })),
        newPasswordFields("Password", "password", { required: false }),
      ),
      roleBoxes(["view"]),
      hint("Entering and approving include viewing. A program needs a token and no password."),
      submitButton("Add clerk"),
    ),
  );
}

function policyCard(signal) {
  const current = live((policy) => h("p", {}, policyText(policy)), { role: "status" });
  const above = input("above", { inputmode: "decimal", disabled: true });
  // A field shows its default until it is edited, so this never overwrites what is being typed.
  const update = (policy) => {
    current.update(policy);
    above.defaultValue = policy.approval_above === null ? "" : money(policy.approval_above);
    above.disabled = false;
  };
  const save = async (_values, element) => {
    if (above.value === above.defaultValue) return;
    const amount = above.value.trim() ? requireAmount(above.value) : null;
    if (amount === null && !confirm("Let every request through with no second clerk?")) return;
    update(await call("PUT", "/v1/policy", { approval_above: amount }));
    element.reset();
  };
  keepFresh(signal, async () => update(await get("/v1/policy")));
  return card(
    "Approval by a second clerk",
    current.element,
    form(
      { class: "stack", id: "policy" },
      save,
      field("Require it above", above),
      hint("Leave it empty to require none. It holds for each row of an upload too."),
      submitButton("Save"),
    ),
  );
}

function auditTrailCard(signal) {
  const columns = [
    { title: "Time", cell: (entry) => when(entry.time) },
    { title: "Who", class: "words", cell: (entry) => entry.clerk ?? h("em", {}, "The operator") },
    { title: "What", class: "words", cell: (entry) => entry.action },
  ];
  const list = pagedList(
    signal,
    "audit-trail",
    (before) => get("/v1/audit-trail", { before, limit: 20 }),
    ({ entries }) => table(columns, entries, "Nothing has been changed yet."),
  );
  return card("Audit trail", list.element);
}

export function clerksScreen(session, signal) {
  const staff = staffCard(signal);
  return [
    session.restored && restoreCard(signal),
    session.recovered && recoveryCard(signal),
    staff.element,
    h("div", { class: "pair" }, addCard(staff.refresh), policyCard(signal)),
    importPolicyCard(signal),
    signOnCard(),
    backupsCard(signal),
    auditTrailCard(signal),
  ];
}
