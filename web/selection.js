// Ticking rows of a list, to decide on them together.
import { button, h, show } from "./dom.js";

// `buttonsFor(rows)` gives the buttons for the ticked rows. Only rows that are listed now count.
export function selection(keyOf, nameOf, buttonsFor) {
  const element = h("div", { class: "buttons bulk" });
  const chosen = new Set();
  let boxes = new Map();

  const draw = () => {
    const ticked = [...boxes.keys()].filter((row) => chosen.has(keyOf(row)));
    const isAll = ticked.length === boxes.size;
    show(
      element,
      ticked.length > 0 && buttonsFor(ticked),
      boxes.size > 1 &&
        button(isAll ? "Choose none" : "Choose all shown", () => tick([...boxes.keys()], !isAll)),
    );
  };
  const tick = (rows, isTicked) => {
    for (const row of rows) {
      chosen[isTicked ? "add" : "delete"](keyOf(row));
      if (boxes.has(row)) boxes.get(row).checked = isTicked;
    }
    draw();
  };
  const boxFor = (row) =>
    h("input", {
      type: "checkbox",
      "aria-label": `Choose ${nameOf(row)}`,
      checked: chosen.has(keyOf(row)),
      onchange: ({ target }) => tick([row], target.checked),
    });
  // The columns to put first in a table in which `rows` may be ticked.
  const columnsFor = (rows) => {
    boxes = new Map(rows.map((row) => [row, boxFor(row)]));
    draw();
    return rows.length ? [{ title: "Choose", class: "narrow", cell: (row) => boxes.get(row) }] : [];
  };
  return { element, columnsFor, untick: (rows) => tick(rows, false) };
}
