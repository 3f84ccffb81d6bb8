// Building elements. Strings only ever become text, so nothing that a user wrote is read as markup.
import { requireDay, sentence, UNREADABLE_DAY } from "./format.js";

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) element.addEventListener(name.slice(2), value);
    else if (value === true) element.setAttribute(name, "");
    else if (value !== false && value !== undefined) element.setAttribute(name, value);
  }
  show(element, children);
  return element;
}

export function h(tag, attributes = {}, ...children) {
  return fill(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes = {}, ...children) {
  return fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
}

// Replaces an element's children. Lists are flattened, and empty values are left out.
export function show(element, ...children) {
  element.replaceChildren(...children.flat(Infinity).filter((child) => child));
}

// The same, for an answer to what the clerk has just done, which must not appear out of sight.
export function reveal(element, ...children) {
  show(element, children);
  element.scrollIntoView({ block: "nearest" });
}

// A click is lost if its button is replaced or moved between the press and the release. So redraws
// wait for the release, and for the click that follows it.
const heldBack = new Map();
let isPressed = false;

function release() {
  if (!isPressed) return;
  isPressed = false;
  setTimeout(() => [...heldBack].forEach(([update, data]) => update(data)));
}

addEventListener("pointerdown", ({ button, target }) => {
  const clickable = "a, button, summary, label:not(.field), [type=checkbox]";
  isPressed = button === 0 && target instanceof Element && target.closest(clickable) !== null;
});
addEventListener("pointermove", ({ buttons }) => buttons === 0 && release());
for (const end of ["pointerup", "pointercancel", "blur"]) addEventListener(end, release);

// The one control in `element` that has this key or label, if there is just one.
const nameOf = (control) => control.dataset.key ?? control.getAttribute("aria-label");
function onlyControl(element, name) {
  const named = [...element.querySelectorAll("input, button")].filter((each) => nameOf(each) === name);
  return name && named.length === 1 ? named[0] : null;
}

// An element that is redrawn only when its data changes. A control keeps the focus through that if
// it has a `data-key` or a label of its own, since otherwise the next Tab starts at the first row.
export function live(draw, attributes = {}) {
  const element = h("div", attributes);
  let shown;
  const update = (data) => {
    if (isPressed) return void heldBack.set(update, data);
    heldBack.delete(update);
    const text = JSON.stringify(data);
    if (text === shown) return;
    const { scrollLeft = 0, scrollTop = 0 } = element.querySelector(".scrolls") ?? {};
    const focused = nameOf(document.activeElement);
    const hadFocus = onlyControl(element, focused) === document.activeElement;
    show(element, draw(data));
    if (hadFocus) onlyControl(element, focused)?.focus({ preventScroll: true });
    element.querySelector(".scrolls")?.scrollTo(scrollLeft, scrollTop);
    shown = text;
  };
  return { element, update };
}

export function card(title, ...children) {
  return h("section", { class: "card" }, h("h2", {}, title), children);
}

export function hint(text) {
  return h("p", { class: "hint" }, text);
}

export function button(label, onclick, attributes = {}) {
  return h("button", { type: "button", onclick, ...attributes }, label);
}

export function field(label, control) {
  return h("label", { class: "field" }, h("span", {}, label), control);
}

export function input(name, attributes = {}) {
  return h("input", { name, autocomplete: "off", spellcheck: "false", ...attributes });
}

export function dayField(label, name, value) {
  return field(label, input(name, { type: "date", value }));
}

// Every date is read through this, and then passes `requireDay` or `periodOf`.
export function valueOf(control) {
  const { badInput, customError } = control.validity;
  return badInput || customError ? UNREADABLE_DAY : control.value;
}

export function valuesOfForm(element) {
  const values = Object.fromEntries(new FormData(element));
  for (const day of element.querySelectorAll("[type=date]:enabled")) values[day.name] = valueOf(day);
  return values;
}

// Those of the fields' values that are not empty.
export function valuesIn(fields) {
  const read = (control) => (control.type === "date" ? requireDay(valueOf(control)) : control.value);
  const pairs = [...fields.querySelectorAll("[name]")].map((one) => [one.name, read(one).trim()]);
  return Object.fromEntries(pairs.filter(([, value]) => value));
}

// `choices` are pairs of a value and its label.
export function select(name, choices, attributes = {}) {
  const options = choices.map(([value, label]) => h("option", { value }, label));
  return h("select", { name, ...attributes }, options);
}

// Each column is {title, cell(row), class}. On a narrow screen each cell carries its own title.
export function table(columns, rows, whenEmpty) {
  if (rows.length === 0) return h("p", { class: "empty" }, whenEmpty);
  const heading = (column) => h("th", { scope: "col", class: column.class }, column.title);
  const line = (row) =>
    h(
      "tr",
      {},
      columns.map((column) =>
        h("td", { class: column.class, "data-title": column.title }, column.cell(row)),
      ),
    );
  return h(
    "div",
    { class: "scrolls" },
    h(
      "table",
      {},
      h("thead", {}, h("tr", {}, columns.map(heading))),
      h("tbody", {}, rows.map(line)),
    ),
  );
}

// A place for what went wrong. `attempt(action)` runs an action and shows its error there.
export function problemBox() {
  const element = h("p", { class: "problem", role: "alert" });
  const attempt = async (action) => {
    try {
      await action();
      show(element);
    } catch (error) {
      reveal(element, sentence(error.message));
    }
  };
  return { element, attempt };
}

// Calls `submit(values, form)`, one submission at a time, and shows its error below the form.
export function form(attributes, submit, ...children) {
  const problem = problemBox();
  let busy = false;
  const onsubmit = async (event) => {
    event.preventDefault();
    if (busy) return;
    busy = true;
    await problem.attempt(() => submit(valuesOfForm(element), element));
    busy = false;
  };
  const element = h("form", { ...attributes, onsubmit }, children, problem.element);
  return element;
}

export function submitButton(label) {
  return h("button", { type: "submit", class: "primary" }, label);
}
