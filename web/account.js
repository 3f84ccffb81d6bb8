// Signing in, and a clerk's own password.
import { call, get } from "./api.js";
import { card, field, form, h, hint, input, submitButton } from "./dom.js";

export function passwordInput(name, isNew, attributes = {}) {
  return input(name, {
    type: "password",
    required: true,
    autocomplete: isNew ? "new-password" : "current-password",
    minlength: isNew && 12,
    ...attributes,
  });
}

export function signInScreen(onSignedIn) {
  const signIn = async (values) => onSignedIn(await call("POST", "/v1/session", values));
  return h(
    "main",
    { class: "sign-in" },
    h(
      "section",
      { class: "card" },
      h("img", { src: "/web/icon.svg", alt: "" }),
      h("h1", {}, "Sign in to pledger"),
      form(
        { class: "stack" },
        signIn,
        field("Name", input("name", { required: true, autocomplete: "username" })),
        field("Password", passwordInput("password", false)),
        submitButton("Sign in"),
      ),
    ),
  );
}

export function accountScreen(session) {
  const change = async (values) => {
    await call("PUT", "/v1/session/password", values);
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
        field("New password", passwordInput("new_password", true)),
        hint("At least 12 characters. You will be signed out everywhere."),
        submitButton("Change password"),
      ),
    ),
  );
}
