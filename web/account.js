// Signing in, and a clerk's own password.
import { call, get } from "./api.js";
import { card, field, form, h, hint, input, submitButton } from "./dom.js";

function passwordInput(name, isNew, attributes = {}) {
  return input(name, {
    type: "password",
    required: true,
    autocomplete: isNew ? "new-password" : "current-password",
    minlength: isNew && 12,
    ...attributes,
  });
}

// A password cannot be seen as it is typed, so a new one is typed twice.
export function newPasswordFields(label, name, attributes) {
  const [first, again] = [name, "again"].map((each) => passwordInput(each, true, attributes));
  const compare = () =>
    again.setCustomValidity(again.value === first.value ? "" : "The two passwords differ.");
  for (const each of [first, again]) each.addEventListener("input", compare);
  return [field(label, first), field("The same again", again)];
}

// `why` says what ended the last session, and `unsent` shows what its clerk had not got saved.
export function signInScreen(onSignedIn, why, unsent) {
  const signIn = async (values) => onSignedIn(await call("POST", "/v1/session", values));
  return h(
    "main",
    { class: "sign-in" },
    h(
      "section",
      { class: "card" },
      h("img", { src: "/web/icon.svg", alt: "" }),
      h("h1", {}, "Sign in to pledger"),
      why && h("p", { class: "notice", role: "alert" }, why),
      form(
        { class: "stack" },
        signIn,
        field("Name", input("name", { required: true, autocomplete: "username" })),
        field("Password", passwordInput("password", false)),
        submitButton("Sign in"),
      ),
      unsent && [hint("The wallet does not have these yet. Sign in again to go on."), unsent],
    ),
  );
}

export function accountScreen(session) {
  const change = async ({ password, new_password }) => {
    await call("PUT", "/v1/session/password", { password, new_password });
    await get("/v1/session"); // Finds the session ended, which brings up the sign-in screen.
  };
  return h(
    "div",
    { class: "slim" },
    card("Your roles", h("p", {}, session.roles.join(", ") || "None yet: ask an administrator.")),
    card(
      "Change your password",
      form(
        { class: "stack" },
        change,
        field("Current password", passwordInput("password", false)),
        newPasswordFields("New password", "new_password"),
        hint("At least 12 characters. You will be signed out everywhere."),
        submitButton("Change password"),
      ),
    ),
  );
}
