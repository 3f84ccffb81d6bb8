// Signing in, and a clerk's own password.
import { call, get } from "./api.js";
import { button, card, field, form, h, hint, input, show, submitButton } from "./dom.js";
import { count } from "./format.js";
import { otherMembers } from "./group.js";
import { isHosted, recoveryScreen } from "./joining.js";
import { newPasswordFields, passwordInput } from "./passwords.js";
import { signOnOffer } from "./sign_on.js";

// `why` says what ended the last session, and `unsaved` counts what its clerk had not got saved.
// Anyone may see this screen, so it shows nothing of those entries.
export function signInScreen(onSignedIn, why, unsaved) {
  const signIn = async ({ name, password }) =>
    onSignedIn(await call("POST", "/v1/session", { name: name.trim(), password }));
  const lost = h("div");
  const recover = () => show(document.body, recoveryScreen(onSignedIn));
  isHosted.then((is) => is && show(lost, h("p", {}, button("I have lost my password", recover))));
  return h(
    "main",
    { class: "sign-in" },
    h(
      "section",
      { class: "card" },
      h("img", { src: "/web/icon.svg", alt: "" }),
      h("h1", {}, "Sign in to pledger"),
      why && h("p", { class: "notice", role: "alert" }, why),
      signOnOffer(),
      form(
        { class: "stack" },
        signIn,
        field("Name", input("name", { required: true, autocomplete: "username" })),
        field("Password", passwordInput("password", false)),
        submitButton("Sign in"),
      ),
      unsaved > 0 &&
        h(
          "p",
          { class: "notice" },
          `The last clerk has ${count(unsaved, "request")} that the wallet has not saved. ` +
            "That clerk must sign in again on this page to go on.",
        ),
      lost,
      hint(otherMembers()),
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
    !session.signs_on && card(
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
