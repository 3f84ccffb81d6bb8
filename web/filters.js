// A screen's filters. They are kept in the address, so that they outlast a reload.
import { get, withQuery } from "./api.js";
import { field, h, input, select, show, valuesOfForm } from "./dom.js";
import { capitalise, sentence } from "./format.js";

const MOST_SUGGESTED = 50;
let memberLists = 0;

// `onChange` runs once the clerk pauses.
export function filterForm(onChange, ...fields) {
  const [screen, kept] = location.hash.split("?");
  let timer;
  let applied;
  // Leaving a field reports a change too, which must not redraw the row that is being clicked.
  const apply = () => {
    if (!element.isConnected || applied === JSON.stringify(values())) return;
    applied = JSON.stringify(values());
    history.replaceState(history.state, "", withQuery(screen, values()));
    onChange();
  };
  const oninput = () => {
    clearTimeout(timer);
    timer = setTimeout(apply, 200);
  };
  const onKeyInDay = ({ target }) => target.type === "date" && oninput();
  const onsubmit = (event) => event.preventDefault();
  const element = h(
    "form",
    // No input is reported while a day goes from empty to unreadable, or back.
    { class: "fields", role: "search", novalidate: true, oninput, onchange: oninput, onkeyup: onKeyInDay, onsubmit },
    fields,
  );
  const values = () =>
    Object.fromEntries(Object.entries(valuesOfForm(element)).map(([name, text]) => [name, `${text}`.trim()]));
  for (const [name, value] of new URLSearchParams(kept)) {
    if (element.elements[name]) element.elements[name].value = value;
  }
  return { element, values };
}

// A name that is half typed is no trouble with the wallet.
export function getUnlessMistyped(path, query, empty) {
  return get(path, query).catch((error) => {
    if (error.passes) throw error;
    return { ...empty, error: sentence(error.message) };
  });
}

// Gives a function that reads a report for `query()`. One of a closed time never changes, and may
// take a large bank seconds, so it is read once.
export function reportReader(path) {
  let closed = {};
  return async (query) => {
    let target;
    try {
      target = withQuery(path, query());
    } catch ({ message }) {
      return { error: message };
    }
    const report = closed.target === target ? closed.report : await getUnlessMistyped(target);
    if (report.complete) closed = { target, report };
    return report;
  };
}

export function anyOf(name, values) {
  return select(name, [["", "Any"], ...values.map((value) => [value, capitalise(value)])]);
}

// It suggests the members with which `party` may deal, among those whose names have what is typed.
export function memberField(label, name, party) {
  const names = h("datalist", { id: `members-${++memberLists}` });
  const role = party?.role === "bank" ? "" : "bank";
  let suggestedFor;
  const suggest = async ({ target }) => {
    const search = target.value.trim();
    if (search === suggestedFor) return;
    const asked = withQuery("/v1/members", { search, role, limit: MOST_SUGGESTED });
    // A name can be typed without suggestions, and the form says what is wrong with it.
    const page = await get(asked).catch(() => null);
    if (!page || search !== target.value.trim()) return;
    suggestedFor = search;
    const others = page.members.filter((member) => member.name !== party?.name);
    show(
      names,
      others.map((member) => h("option", { value: member.name })),
    );
  };
  return field(label, [input(name, { list: names.id, onfocus: suggest, oninput: suggest }), names]);
}
