// Signing in through the party's identity provider, and an administrator's settings for it.
import { call, get } from "./api.js";
import { button, card, field, form, h, hint, input, problemBox, show, submitButton } from "./dom.js";

// Only this tab has the ticket, so a link with somebody else's code signs nobody in.
const ticketKey = "sign-on ticket";
const ownAddress = `${location.origin}/`;

async function begin() {
  const { url, ticket } = await call("POST", "/v1/session/provider/begin", { redirect_uri: ownAddress });
  sessionStorage.setItem(ticketKey, ticket);
  location.assign(url);
}

// It stays empty unless the wallet has a provider.
export function signOnOffer() {
  const element = h("div", { id: "sign-on-offer" });
  const problem = problemBox();
  const draw = () =>
    show(
      element,
      button("Sign in with your company's account", () => problem.attempt(begin), { class: "primary" }),
      problem.element,
      hint("The name and password below are for the emergency administrator."),
    );
  get("/v1/session/provider").then(({ offered }) => offered && draw(), () => {});
  return element;
}

// If the provider has just sent the browser back, this promises the new session.
export function finishSignOn() {
  const ticket = sessionStorage.getItem(ticketKey);
  const { state, code, error } = Object.fromEntries(new URLSearchParams(location.search));
  if (!ticket || !state) return null;
  sessionStorage.removeItem(ticketKey);
  history.replaceState(null, "", "/");
  if (code) return call("POST", "/v1/session/provider/finish", { ticket, state, code });
  const why = /^[a-z_]{1,64}$/.test(error) ? error : "no reason";
  return Promise.reject(new Error(`the identity provider did not sign you in (${why})`));
}

const textFields = {
  issuer: "Issuer",
  client_id: "Client id",
  name_claim: "Claim with the name",
  groups_claim: "Claim with the groups",
  audience: "Audience of programs' tokens",
  token_groups_claim: "Claim with a program's groups",
};
const listFields = {
  scopes: "Scopes",
  approvers_amr: "Second factor: amr values",
  approvers_acr: "Second factor: acr values",
};

function wordsIn(text) {
  return text.split(/[\s,]+/).filter((word) => word);
}

// A group's name may itself hold an equals sign, as those of a directory do.
function groupsIn(text) {
  const lines = text.split("\n").filter((line) => line.trim());
  const pairs = lines.map((line) => {
    const at = line.lastIndexOf("=");
    if (at < 0) throw new Error("Write each group like this: treasury = enter, approve");
    return [line.slice(0, at).trim(), wordsIn(line.slice(at + 1))];
  });
  const groups = Object.fromEntries(pairs);
  if (Object.keys(groups).length < pairs.length) throw new Error("Give each group only one line.");
  return groups;
}

function settingsIn(values) {
  const each = (fields, read) => Object.keys(fields).map((name) => [name, read(values[name])]);
  return {
    ...Object.fromEntries(each(textFields, (text) => text.trim() || null)),
    ...Object.fromEntries(each(listFields, wordsIn)),
    client_secret: values.client_secret.trim() || null,
    authority: values.authority,
    groups: groupsIn(values.groups),
    keep_passwords: "keep_passwords" in values,
  };
}

function settingsForm({ settings, has_secret }, onChanged) {
  const now = settings ?? { scopes: ["profile"], groups: {}, keep_passwords: true };
  const groups = Object.entries(now.groups).map(([name, roles]) => `${name} = ${roles.join(", ")}`);
  const line = (value) => ([name, label]) => field(label, input(name, { value: value(name) }));
  const save = async (values) => onChanged(await call("PUT", "/v1/sign-on", settingsIn(values)));
  const secret = { type: "password", autocomplete: "new-password", placeholder: has_secret && "Unchanged" };
  return form(
    { class: "stack", id: "sign-on-settings" },
    save,
    hint(`Register ${ownAddress} at the provider as the address to return to.`),
    h(
      "div",
      { class: "fields" },
      Object.entries(textFields).map(line((name) => now[name])),
      field("Client secret", input("client_secret", secret)),
      Object.entries(listFields).map(line((name) => now[name]?.join(" "))),
    ),
    field("Groups, such as: treasury = enter, approve", h("textarea", { name: "groups", rows: 4 }, groups.join("\n"))),
    field("The provider's authority, unless it is a public one", h("textarea", { name: "authority" }, now.authority)),
    h("label", {}, h("input", { type: "checkbox", name: "keep_passwords", checked: now.keep_passwords }), "Keep clerks' passwords working"),
    hint("If a second factor is required, nobody can approve with a password or a token of the wallet's."),
    submitButton("Save the sign-on"),
  );
}

export function signOnCard() {
  const content = h("div", { id: "sign-on" });
  const problem = problemBox();
  const switchOff = () =>
    confirm("Remove the provider's clerks, and let old passwords work again?") &&
    problem.attempt(async () => draw(await call("DELETE", "/v1/sign-on")));
  const draw = (state) => {
    const edit = () => show(content, settingsForm(state, draw));
    const { settings, paused } = state;
    show(
      content,
      h("p", {}, settings ? `Clerks sign on at ${settings.issuer}.` : "Clerks sign in with passwords."),
      paused && h("p", { class: "notice" }, "It is paused since the restore. Check its settings, and save them again."),
      button(settings ? "Show its settings" : "Use an identity provider", edit),
      settings && button("Switch it off", switchOff),
    );
  };
  problem.attempt(async () => draw(await get("/v1/sign-on")));
  return card("Sign-on", content, problem.element);
}
