// The frame around the screens, and the choice between them.
import { accountScreen, signInScreen } from "./account.js";
import { call, get, hooks, keepFresh, pause, useSession } from "./api.js";
import { approvalsScreen } from "./approvals.js";
import { clerksScreen } from "./clerks.js";
import { changesFor } from "./consents.js";
import { button, h, live, show } from "./dom.js";
import { countUnsaved, enteredBy } from "./entered.js";
import { count, sentence } from "./format.js";
import { governanceScreen, signaturesDue } from "./governance.js";
import { otherMembers } from "./group.js";
import { historyScreen } from "./history.js";
import { wiresDue, wiresScreen } from "./hub.js";
import { invitationScreen, joiningScreen } from "./joining.js";
import { linesScreen } from "./lines.js";
import { loansScreen } from "./loans.js";
import { overviewScreen } from "./overview.js";
import { paymentsScreen } from "./payments.js";
import { restoreHooks } from "./restore.js";
import { retryHooks } from "./retry.js";
import { securityLogScreen } from "./security_log.js";
import { finishSignOn } from "./sign_on.js";
import { statementsScreen } from "./statements.js";
import { uploadScreen } from "./upload.js";

async function approvalsDue(session) {
  return (await get("/v1/approvals", { limit: 1 })).count + (await changesFor(session)).length;
}

async function paymentsDue({ party }) {
  return party?.role === "bank" && (await get("/v1/payments", { limit: 1 })).awaiting;
}

// `due(session)` counts what waits for a decision on a screen.
// `draw(session, signal)` returns a screen's content. The signal aborts when the clerk leaves it.
const screens = [
  { id: "overview", title: "Overview", role: "view", draw: overviewScreen },
  { id: "lines", title: "Lines", role: "view", draw: linesScreen },
  { id: "payments", title: "Payments", role: "view", draw: paymentsScreen, due: paymentsDue },
  { id: "loans", title: "Loans", role: "view", draw: loansScreen },
  { id: "wires", title: "Wires", role: "view", ofBanks: true, draw: wiresScreen, due: wiresDue, dueEveryMs: 15000 },
  { id: "approvals", title: "Approvals", role: "view", draw: approvalsScreen, due: approvalsDue },
  { id: "upload", title: "Upload", role: "enter", draw: uploadScreen },
  { id: "history", title: "History", role: "view", draw: historyScreen },
  { id: "statements", title: "Statements", role: "view", draw: statementsScreen },
  {
    id: "governance",
    title: "Governance",
    role: "view",
    ofBanks: true,
    draw: governanceScreen,
    due: signaturesDue,
    dueEveryMs: 15000,
  },
  { id: "clerks", title: "Clerks", role: "administer", draw: clerksScreen },
  { id: "security", title: "Security log", role: "audit", draw: securityLogScreen },
  { id: "account", title: "Account", draw: accountScreen },
];

const restrictions = {
  suspended: "This party is suspended: it cannot draw or grant.",
  retired: "This bank has retired: it cannot draw, grant or vote.",
  locked:
    "This wallet's key is locked, so no request can commit here, not even a pending one. " +
    "Go on in a wallet with the party's new key.",
};

const signingOutKey = "signing out";
const signedInElsewhere = "Someone signed in again in another tab.";
const banners = live(drawBanners);
const trouble = live(
  (why) => why && [`What is shown may be out of date. ${sentence(why)}`, otherMembers()],
  { class: "banner trouble sticky", role: "status" },
);
let session = null;
let visit = new AbortController();

function beginVisit() {
  visit.abort();
  visit = new AbortController();
  return visit.signal;
}

function dueCount({ due, dueEveryMs }, signal) {
  const badge = h("span", { class: "count" });
  const refresh = async () => {
    const waiting = await due(session);
    show(badge, waiting > 0 && count(waiting));
  };
  keepFresh(signal, refresh, dueEveryMs);
  return badge;
}

// Only the wallet can end a session. Until it has, the page shows nothing, even after a reload.
async function signOut() {
  const ended = session;
  const why = h("p", { class: "notice", role: "status" }, "Signing out…");
  localStorage.setItem(signingOutKey, "yes");
  enteredBy(ended).draft = {};
  session = null;
  beginVisit();
  show(document.body, h("main", { class: "sign-in" }, why));
  for (; ; await pause(1000)) {
    const error = await call("DELETE", "/v1/session").then(() => null, (failure) => failure);
    if (!error?.passes || ["not_signed_in", "bad_csrf_token"].includes(error.code)) break;
    show(why, `${sentence(error.message)} Your session ends as soon as it answers.`);
  }
  localStorage.removeItem(signingOutKey);
  leave(undefined, ended);
}

// The browser's Back may bring up the address of another clerk's search.
function dropOthersFilters() {
  const clerk = session?.name;
  const isOwn = clerk && (history.state?.clerk ?? clerk) === clerk;
  if (isOwn) history.replaceState({ clerk }, "");
  else if (history.state?.clerk) history.replaceState(null, "", location.hash.split("?")[0]);
}

function header(allowed, current, signal) {
  const link = (screen) =>
    h(
      "a",
      { href: `#${screen.id}`, "aria-current": screen === current && "page" },
      screen.title,
      screen.due && dueCount(screen, signal),
    );
  return [
    h(
      "header",
      {},
      h(
        "div",
        { class: "party" },
        h("img", { src: "/web/icon.svg", alt: "" }),
        session.party?.name ?? "pledger",
      ),
      h("nav", { "aria-label": "Screens" }, allowed.map(link)),
      h(
        "div",
        { class: "who" },
        session.name,
        button("Sign out", signOut),
      ),
    ),
  ];
}

function drawBanners({ ledger, party, restored, recovered, behind }) {
  return [
    ledger.test && h("p", { class: "banner" }, "This is a test ledger: no real money."),
    behind && h("p", { class: "banner trouble" }, sentence(behind)),
    Object.entries(restrictions).map(
      ([name, words]) => party?.[name] && h("p", { class: "banner trouble" }, words),
    ),
    restored &&
      h(
        "p",
        { class: "banner trouble" },
        "This wallet was restored, and takes no new request until an administrator has confirmed " +
          "its clerks.",
      ),
    recovered &&
      h(
        "p",
        { class: "banner trouble" },
        "The ledger was recovered, and has lost answers that this wallet gave. It takes no new " +
          "request until an administrator has gone through them, under Clerks.",
      ),
  ];
}

// What the screens depend on. A suspension changes only a banner, and so disturbs nobody's work.
function powersIn({ roles, party, restored, recovered }) {
  return JSON.stringify([roles, restored, recovered, party?.role, party?.locked, party?.retired]);
}

async function followSession(signal) {
  const newer = await get("/v1/session");
  if (signal.aborted) return;
  if (newer.csrf_token !== session.csrf_token) return leave(signedInElsewhere);
  const isSameWork = powersIn(newer) === powersIn(session);
  useSession((session = newer));
  banners.update(session);
  if (isSameWork) return;
  // Clerks type without looking, so their next keys must reach the field that they were in.
  const typingIn = document.activeElement.getAttribute("name");
  showScreen();
  [...document.querySelectorAll("input")]
    .find(({ name, type }) => name === typingIn && type !== "radio")
    ?.focus();
}

function screensOf({ roles, party, hosted, restored, recovered }) {
  if (hosted && !party) {
    // A restore or a recovery is confirmed under Clerks, also before the firm is admitted.
    const mustConfirm = (restored || recovered) && roles.includes("administer");
    const clerks = screens.filter(({ id }) => mustConfirm && id === "clerks");
    return [{ id: "joining", title: "Joining", draw: joiningScreen }, ...clerks];
  }
  return screens.filter(
    ({ role, ofBanks }) => (!role || roles.includes(role)) && (!ofBanks || party?.role === "bank"),
  );
}

function showScreen() {
  dropOthersFilters();
  if (!session) return;
  const signal = beginVisit();
  const allowed = screensOf(session);
  const screen = allowed.find(({ id }) => location.hash.split("?")[0] === `#${id}`) ?? allowed[0];
  const title = h("h1", { tabindex: "-1" }, screen.title);
  document.title = `${screen.title} · pledger`;
  banners.update(session);
  show(
    document.body,
    header(allowed, screen, signal),
    banners.element,
    h("div", { class: "overlay" }, trouble.element),
    h("main", {}, title, screen.draw(session, signal)),
  );
  (document.querySelector("[data-first]") ?? title).focus();
  keepFresh(signal, () => followSession(signal));
}

function enter(newSession) {
  localStorage.removeItem(signingOutKey);
  useSession((session = newSession));
  showScreen();
}

function resume(oldSession) {
  if (!localStorage.getItem(signingOutKey)) return enter(oldSession);
  useSession((session = oldSession));
  return signOut();
}

// `why` is given if the clerk did not choose to. Filters may hold references, so they leave the
// address with their clerk.
function leave(why, ended = session) {
  if (ended) history.replaceState(null, "", location.hash.split("?")[0]);
  useSession((session = null));
  beginVisit();
  hooks.onTrouble();
  document.title = "Sign in · pledger";
  show(document.body, signInScreen(enter, why, ended ? countUnsaved(ended) : 0));
  document.querySelector("input").focus();
}

hooks.onSignedOut = ({ code, message }) =>
  session && leave(code === "bad_csrf_token" ? signedInElsewhere : sentence(message));
restoreHooks.onConfirmed = () => followSession(visit.signal);
retryHooks.enter = (order) => {
  const entered = enteredBy(session);
  entered.add(order);
  if (!entered.element.isConnected) location.hash = "#overview";
};
hooks.onTrouble = (message) => trouble.update(session && message);
const invitation = () => location.hash.match(/^#join=(.*)/)?.[1];
addEventListener("hashchange", () => (invitation() ? location.reload() : showScreen()));
const signingOn = finishSignOn();
if (signingOn) {
  signingOn.then(enter, ({ message }) => leave(sentence(message)));
} else if (invitation()) {
  invitationScreen(invitation(), enter).then((screen) => show(document.body, screen));
} else {
  // A browser that never had a session needs no reason.
  get("/v1/session").then(resume, ({ code, message }) => {
    const isNewcomer = code === "not_signed_in" && !message.startsWith("your session ended");
    leave(!isNewcomer && sentence(message));
  });
}
