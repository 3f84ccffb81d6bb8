// The count and the total that a file's source gives, and the policy that requires them.
import { call, get, keepFresh } from "./api.js";
import { button, card, field, h, hint, input, live, problemBox } from "./dom.js";

export function expectedFigures(onchange) {
  const element = h(
    "form",
    { class: "fields", id: "expected", onchange, onsubmit: (event) => event.preventDefault() },
    field("Expected rows to enter, from the file's source", input("expect_rows", { inputmode: "numeric" })),
    field("Expected total in dollars, from the file's source", input("expect_total", { inputmode: "decimal" })),
  );
  const values = () => {
    const { expect_rows: rows, expect_total: total } = Object.fromEntries(new FormData(element));
    return { expect_rows: String(rows).replace(/[,\s]/g, ""), expect_total: String(total).trim() };
  };
  return { element, values };
}

export const importPolicyText = (areRequired) =>
  `A file's count and total are ${areRequired ? "required" : "optional"}.`;

export function importPolicyCard(signal) {
  const path = "/v1/import-policy";
  const problem = problemBox();
  const current = live(
    ({ requires_figures: areRequired }) => [
      h("p", { role: "status" }, importPolicyText(areRequired)),
      hint("The clerk types them from the system that made the file. If they differ, nothing is entered."),
      h(
        "div",
        {},
        button(areRequired ? "Make them optional" : "Require them", () =>
          problem.attempt(async () =>
            current.update(await call("PUT", path, { requires_figures: !areRequired })),
          ),
        ),
      ),
    ],
    { class: "stack", id: "import-policy" },
  );
  keepFresh(signal, async () => current.update(await get(path)));
  return card("Uploads", current.element, problem.element);
}
