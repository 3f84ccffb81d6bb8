// The fields for passwords.
import { field, input } from "./dom.js";

export function passwordInput(name, isNew, attributes = {}) {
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
