// A list that the wallet gives a page at a time, the newest first.
import { keepFresh } from "./api.js";
import { button, live } from "./dom.js";
import { letOrdersLapse } from "./orders_to_wire.js";

// `read(before)` gives a page that has `next_before`, and `draw(page)` shows it.
export function pagedList(signal, id, read, draw) {
  let before = "";
  const turnTo = (place) => {
    before = place;
    refresh();
  };
  const list = live(
    (page) => [
      draw(page),
      page.before && button("Newest", () => turnTo("")),
      page.next_before && button("Older", () => turnTo(page.next_before)),
    ],
    { id },
  );
  let newest;
  const refresh = keepFresh(signal, async () => {
    newest = { before, ...(await read(before)) };
    letOrdersLapse(newest.entries ?? [], () => list.update(newest));
    list.update(newest);
  });
  return { element: list.element, showNewest: () => turnTo("") };
}
