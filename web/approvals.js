// Requests that wait for a second clerk.
import { get, keepFresh, sendDecision } from "./api.js";
import { column, contentOf, describe, hasAmount, particulars, refOf, wholeSum } from "./columns.js";
import { consentsCard } from "./consents.js";
import { ask } from "./dialog.js";
import {
  button,
  card,
  field,
  h,
  hint,
  input,
  live,
  problemBox,
  reveal,
  show,
  table,
} from "./dom.js";
import { filterForm } from "./filters.js";
import { count, money, sentence, totalOf } from "./format.js";
import { outcomesCard } from "./outcomes.js";
import { asWhole } from "./pairs.js";
import { selection } from "./selection.js";
import { addSubjects } from "./subjects.js";

const pageSize = 200;
const maxAtOnce = 1000;
const filesRefreshMs = 10000;
const notFinal = "That is saved, and is final once the ledger has answered.";
// `rest` is said while the ledger has yet to answer.
const decisions = {
  Approve: { doing: "Approving", past: "Approved", rest: "See the outcome below." },
  Reject: { doing: "Rejecting", past: "Rejected", rest: notFinal },
  Withdraw: { doing: "Withdrawing", past: "Withdrew", rest: notFinal },
};

export function policyText({ approval_above: above }) {
  return above === null
    ? "No request needs approval."
    : `A request above ${money(above)} needs a second clerk's approval.`;
}

// Each operation is added up apart, since draws plus repayments mean nothing.
function summarise(requests) {
  const sums = (same) => same.map((request) => ({ amount: request.whole ?? wholeSum(request) }));
  const worth = (same) => (hasAmount(same[0]) ? ` for ${totalOf(sums(same))}` : "");
  const [first] = requests;
  if (requests.length === 1) return `${describe(first)} ${refOf(first)}${worth(requests)}`;
  const sumOf = (operation) => {
    const same = requests.filter((request) => request.operation === operation);
    return `${count(same.length)} × ${operation}${worth(same)}`;
  };
  return [...new Set(requests.map(({ operation }) => operation))].map(sumOf).join(", ");
}

function nameOf(request) {
  const { operation, ref } = asWhole(request);
  return `${operation} ${ref}`;
}

function doubtAbout({ payment, clerk_removed: wasRemoved }) {
  if (payment?.clerk_in_doubt) {
    return "This clerk was removed or is unknown, so nobody would be told to wire it.";
  }
  return wasRemoved && "This clerk was removed after entering it.";
}

const clerkColumn = {
  ...column.clerk,
  cell: (request) => [
    column.clerk.cell(request),
    doubtAbout(request) && h("div", { class: "notice" }, doubtAbout(request)),
  ],
};

// A row that a colleague had entered first is that colleague's request, and is decided apart.
function waitingIn(upload) {
  return upload.awaiting_approval - upload.awaiting_from_others;
}

// A decision on a file also takes the rows that its own clerk is trying again.
function hasRowsOf(retry, first) {
  return first.tried_again_in === retry.id && first.entered_by === retry.entered_by;
}

// The uploads that have rows awaiting approval. A decision takes all of those rows, listed or not.
function filesCard(signal, verbsFor, decide) {
  const problem = problemBox();
  const action = (upload) => (verb) => {
    const onclick = () =>
      problem.attempt(async () => {
        const { rows } = await get(`/v1/imports/${upload.id}/approvals`);
        if (rows.length === 0) throw new Error("No row of this file awaits approval now.");
        decide(verb, rows.map((row) => ({ entered_by: upload.entered_by, ...row })));
      });
    return button(verb, onclick, { "aria-label": `${verb} ${upload.name}` });
  };
  const columns = [
    column.time,
    { title: "File", class: "ref", cell: ({ name }) => h("bdi", {}, name) },
    column.clerk,
    { title: "Rows waiting", class: "number", cell: (upload) => count(waitingIn(upload)) },
    { title: "Decision", class: "actions", cell: (upload) => verbsFor(upload).map(action(upload)) },
  ];
  const list = live(
    (uploads) => uploads.length > 0 && card("By file", table(columns, uploads), problem.element),
    { id: "files" },
  );
  const read = async () => {
    const { imports } = await get("/v1/imports", { limit: maxAtOnce });
    const waiting = imports.filter((upload) => waitingIn(upload) > 0);
    list.update(waiting.filter((upload) => !waiting.some((first) => hasRowsOf(upload, first))));
  };
  return { element: list.element, refresh: keepFresh(signal, read, filesRefreshMs) };
}

export function approvalsScreen(session, signal) {
  const problem = problemBox();
  const done = h("p", { class: "said", role: "status" });
  const underWay = h("p", { class: "said", role: "status" });
  const outcomes = outcomesCard("Approved by you");
  const isApprover = session.roles.includes("approve");
  const isOwn = (entered) => entered.entered_by === session.name;
  const verbsFor = (entered) =>
    isOwn(entered) ? ["Withdraw"] : isApprover ? ["Approve", "Reject"] : [];

  // Sends back exactly what the clerk was asked about, so that nothing else is approved instead.
  const send = async (verb, requests, isDifferent = false) => {
    show(done);
    await problem.attempt(async () => {
      let isFinal = true;
      const overtaken = [];
      for (let end = 0; end < requests.length; ) {
        const some = requests.slice(end, (end += maxAtOnce));
        const decide = async () => {
          // In an outage, the answer to a rejection waits a while for the ledger.
          reveal(underWay, `${decisions[verb].doing}: ${summarise(requests)}…`);
          const body = { requests: some.map((each) => ({ ...contentOf(each), different: isDifferent || undefined })) };
          const path = `/v1/approvals/${verb.toLowerCase()}`;
          const answer = await sendDecision(path, body)
            .catch((error) => {
              if (error.code === "lookalike" && requests.length === 1) askIfDifferent(requests[0], error);
              throw error;
            })
            .finally(() => show(underWay));
          isFinal &&= answer.final;
          overtaken.push(...(answer.not_rejected ?? []));
          return some.map((each) => ({ ...each, status: "pending" }));
        };
        await (verb === "Approve" ? outcomes.watch(decide) : decide());
        chosen.untick(some);
        const wasOvertaken = (each) => overtaken.some((other) => nameOf(other) === nameOf(each));
        const decided = requests.slice(0, end).filter((each) => !wasOvertaken(each));
        const what = `${decisions[verb].past}: ${summarise(decided)}.`;
        reveal(done, what, !isFinal && ` ${decisions[verb].rest}`);
      }
      if (overtaken.length === 0) return;
      const names = overtaken.map((each) => `${nameOf(each)} (${each.status})`).join(", ");
      throw new Error(`It was too late for these, which the ledger had decided: ${names}.`);
    });
    refresh();
    files.refresh();
  };
  const askIfDifferent = (request, error) =>
    ask(
      ["Is ", h("bdi", {}, request.ref), " a different request?"],
      "Approve it too",
      () => send("Approve", [request], true),
      h("p", {}, sentence(error.message)),
    );
  const decide = (verb, requests) =>
    ask(
      `${verb}: ${summarise(requests)}?`,
      verb,
      () => send(verb, requests),
      requests.length === 1 && particulars(requests[0]),
    );
  const action = (request) => (verb) =>
    button(verb, () => decide(verb, [request]), {
      class: verb === "Approve" && "primary",
      "aria-label": `${verb} ${refOf(request)}`,
    });
  const chosen = selection(
    (request) => JSON.stringify(contentOf(request)),
    refOf,
    (ticked) =>
      ["Approve", "Reject"].map((verb) =>
        button(`${verb} the ${ticked.length} chosen`, () => decide(verb, ticked)),
      ),
  );
  const list = live(
    ({ policy, count: all, requests, next_after: next, page, isFiltered }) => {
      const others = isApprover ? requests.filter((request) => !isOwn(request)) : [];
      const { time, operation, ref, amount } = column;
      const cell = (request) => verbsFor(request).map(action(request));
      const columns = [
        time,
        operation,
        ref,
        amount,
        clerkColumn,
        { title: "Decision", class: "actions", cell },
      ];
      return [
        hint(policyText(policy)),
        table(
          [...chosen.columnsFor(others), ...columns],
          requests,
          isFiltered ? "Nothing matches." : "Nothing awaits approval.",
        ),
        (page > 0 || next !== null) && [
          hint(`This is page ${page + 1}, with the oldest first. ${count(all)} await approval.`),
          h(
            "div",
            { class: "buttons" },
            page > 0 && button("Previous page", () => turnTo(starts.slice(0, page - 1))),
            next !== null && button("Next page", () => turnTo([...starts.slice(0, page), next])),
          ),
        ],
      ];
    },
    { id: "approvals" },
  );
  let starts = []; // Where each page after the first starts, up to the one that is shown.
  const turnTo = (newer) => {
    starts = newer;
    refresh();
  };
  const filters = filterForm(
    () => turnTo([]),
    field("Reference or name", input("search", { type: "search" })),
  );
  const readPage = async () => {
    const [query, page] = [filters.values(), starts.length];
    const waiting = await get("/v1/approvals", { ...query, limit: pageSize, after: starts.at(-1) });
    if (waiting.requests.length > 0 || page === 0) {
      return { ...waiting, page, isFiltered: query.search !== "" };
    }
    starts = starts.slice(0, page - 1);
    return readPage();
  };
  const files = filesCard(signal, verbsFor, decide);
  const subjects = new Map();
  const refresh = keepFresh(signal, async () => {
    const waiting = await readPage();
    await addSubjects(waiting.requests, subjects);
    list.update({ policy: await get("/v1/policy"), ...waiting });
  });
  keepFresh(signal, outcomes.follow);
  return [
    isApprover && consentsCard(session, signal),
    files.element,
    h(
      "section",
      { class: "card" },
      filters.element,
      list.element,
      chosen.element,
      problem.element,
      done,
      underWay,
    ),
    outcomes.element,
  ];
}
