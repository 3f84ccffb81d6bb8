// A chart of amounts as bars, each of which is a link to what it adds up.
import { h, svg } from "./dom.js";
import { cents, money } from "./format.js";

// Each bar is {label, amount, href, title, class}.
export function barChart(bars) {
  const largest = bars.reduce((most, { amount }) => Math.max(most, Number(cents(amount))), 1);
  const draw = ({ label, amount, ...attributes }) => {
    const share = Number(cents(amount)) / largest;
    const width = `${share && Math.max(1, 100 * share)}%`;
    return h(
      "a",
      attributes,
      h("span", {}, label),
      svg("svg", { "aria-hidden": "true" }, svg("rect", { width, height: "100%", rx: 2 })),
      h("span", { class: "number" }, money(amount)),
    );
  };
  return h("div", { class: "bars" }, bars.map(draw));
}
