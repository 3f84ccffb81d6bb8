// At a host: from a firm's link to its admission, and the recovery sheet.
import { call, get, keepFresh, saveAs } from "./api.js";
import { button, card, field, form, h, hint, live, show, submitButton } from "./dom.js";
import { sentence } from "./format.js";
import { newPasswordFields } from "./passwords.js";

export const isHosted = fetch("/hostz").then(({ ok }) => ok, () => false);

const alone = (title, ...content) =>
  h("main", { class: "sign-in" }, h("section", { class: "card" }, h("h1", {}, title), content));

function codeField() {
  const attributes = { name: "sheet", rows: 3, required: true, autocomplete: "off" };
  // Some browsers send what they spell-check to a server.
  return field("Recovery code", h("textarea", { ...attributes, spellcheck: "false" }));
}

const signIn = ({ clerk }, password) => call("POST", "/v1/session", { name: clerk, password });

// Opening a link does not use it up, since mail filters open links too.
export async function invitationScreen(link, onSignedIn) {
  const firm = await call("POST", "/v1/invitation", { link }).catch((error) => error);
  if (firm instanceof Error) {
    const why = h("p", { class: "notice", role: "alert" }, sentence(firm.message));
    return alone("Your invitation", why, h("a", { href: "/" }, "Sign in"));
  }
  const accept = async ({ password }) => {
    const accepted = await call("POST", "/v1/invitation/acceptance", { link, password });
    history.replaceState(null, "", "/");
    await signIn(accepted, password).then(onSignedIn, () => location.reload());
  };
  return alone(
    `Join ${firm.ledger}`,
    h("p", {}, "This invitation is for ", h("strong", {}, firm.name), "."),
    h(
      "p",
      { class: "notice" },
      `${firm.host} will run your wallet and hold its keys. Its operator can read all your ` +
        "limits, draws and payments, and can spend in your name. Go on only if you trust it, and " +
        "it is not one of your lenders. You may run a wallet yourself instead, or move later.",
    ),
    form(
      { class: "stack" },
      accept,
      newPasswordFields("Choose a password", "password"),
      hint("At least 12 characters. You will sign in at this address, under the name admin."),
      submitButton("Accept, and make my wallet"),
    ),
  );
}

export function recoveryScreen(onSignedIn) {
  const reset = async ({ sheet, password }) => {
    const done = await call("POST", "/v1/session/recovery", { sheet, new_password: password });
    const session = await signIn(done, password).catch((error) => error);
    if (!(session instanceof Error)) {
      // A restored wallet's confirmation comes next, and puts the change on the ledger.
      if (done.recorded !== false || session.restored) return onSignedIn(session);
      const words =
        "The password is set, but the ledger has no record of that yet. If the host is put back " +
        "to an earlier state meanwhile, the old one works again.";
      return show(step, notice(words), button("Go on", () => onSignedIn(session)));
    }
    show(step, notice(`The password is set, but you are not signed in. ${sentence(session.message)}`));
  };
  const notice = (words) => h("p", { class: "notice", role: "status" }, words);
  const step = h(
    "div",
    {},
    form(
      { class: "stack" },
      reset,
      codeField(),
      newPasswordFields("New password", "password"),
      hint("The code is on your firm's recovery sheet. Other clerks ask their administrator."),
      hint("This also ends any API token of admin."),
      submitButton("Set the password"),
    ),
  );
  return alone("A new password for admin", step, h("a", { href: "/" }, "Back"));
}

function sheetText(name, { seed, viewing_key }) {
  return [
    `Recovery sheet of ${name}\n${location.origin}/`,
    "Whoever has this sheet can act as your firm. Keep it safe, and read it to nobody.\n" +
      "It resets a lost password, and lets you leave this host without its help.",
    `Recovery code (your seed):\n${seed}`,
    `Viewing key:\n${viewing_key}\n`,
  ].join("\n\n");
}

// The sheet leaves the screen before its code is asked for, so the code must come from a copy.
function sheetCard(name, refresh) {
  const step = h("div", { id: "sheet" });
  const prove = ({ sheet }) => call("POST", "/v1/joining/sheet", { sheet }).then(refresh);
  const showSheet = (text) =>
    show(
      step,
      h("pre", {}, text),
      button("Download", () => saveAs(new Blob([text]), "recovery-sheet.txt")),
      " ",
      button("Print", () => print()),
      " ",
      button("I have saved it", () => askForCode(text), { class: "primary" }),
    );
  const askForCode = (text) =>
    show(
      step,
      form(
        { class: "stack" },
        prove,
        h("p", {}, "Enter the recovery code from the copy that you saved."),
        codeField(),
        submitButton("Check it"),
        button("Show the sheet again", () => showSheet(text)),
      ),
    );
  const fetchSheet = () =>
    get("/v1/joining/sheet").then(
      (keys) => showSheet(sheetText(name, keys)),
      ({ message, passes }) => {
        show(step, h("p", { class: "problem" }, sentence(message)), !passes && button("Try again", fetchSheet));
        if (passes) setTimeout(() => step.isConnected && fetchSheet(), 2000);
      },
    );
  fetchSheet();
  return card("Save your recovery sheet", step);
}

function drawProgress({ stage, name, fingerprint, vote }, refresh) {
  const steps = {
    opened: "You save your recovery sheet.",
    proved: "The host confirms that it was your firm that opened the link.",
    confirmed: "A bank puts your firm to the vote.",
    voting: `The banks vote${vote ? `: ${vote.signed} of the ${vote.needed} needed have signed` : ""}.`,
    admitted: "You are a member, and your bank can grant you a limit.",
  };
  const now = Object.keys(steps).indexOf(stage);
  const item = (words, index) =>
    h("li", {}, index === now ? h("strong", {}, `Now: ${words}`) : words, index < now && " Done.");
  return [
    stage === "opened" && sheetCard(name, refresh),
    fingerprint &&
      card(
        "Your fingerprint",
        h("pre", { id: "fingerprint" }, fingerprint),
        hint(
          "The host and the banks will ask your firm for it. It is no secret. " +
            "Never give out the recovery code.",
        ),
      ),
    card("How far it is", h("ol", { id: "admission" }, Object.values(steps).map(item))),
  ];
}

export function joiningScreen(_session, signal) {
  const refresh = async () => progress.update(await get("/v1/joining"));
  const progress = live((known) => drawProgress(known, refresh), { class: "slim" });
  keepFresh(signal, refresh);
  return progress.element;
}
