// What a clerk's decisions on this visit came to, since the ledger may still refuse one.
import { get } from "./api.js";
import { column, isOpen } from "./columns.js";
import { card, hint, live, table } from "./dom.js";
import { count } from "./format.js";

const maxFollowed = 200;

export function outcomesCard(title) {
  let requests = [];
  const { operation, ref, amount, status } = column;
  const list = live(
    ({ shown, older }) =>
      shown.length > 0 &&
      card(
        title,
        table([operation, ref, amount, status], shown),
        older > 0 && hint(`History has the other ${count(older)}.`),
      ),
    { id: "outcomes" },
  );
  const add = (decided) => (requests = [...decided, ...requests]);
  const follow = async () => {
    const shown = requests.slice(0, maxFollowed);
    for (const request of shown.filter(isOpen)) {
      const key = { operation: request.operation, ref: request.ref };
      Object.assign(request, await get("/v1/requests", key));
    }
    const isRefused = (request) => Number(request.status === "refused");
    shown.sort((one, other) => isRefused(other) - isRefused(one));
    list.update({ shown, older: requests.length - shown.length });
  };
  return { element: list.element, add, follow };
}
