// The limit and what is drawn, over time.
import { get } from "./api.js";
import { h, select, show, svg } from "./dom.js";
import { money, when } from "./format.js";

const dayMs = 24 * 3600 * 1000;
const spans = [
  [1, "24 hours"],
  [7, "7 days"],
  [92, "3 months"],
  [366, "12 months"],
];
const compact = new Intl.NumberFormat("en-US", { notation: "compact", maximumFractionDigits: 2 });

// Round values from zero that reach `largest`.
function ticksUpTo(largest) {
  const rough = Math.max(largest, 4) / 4;
  const unit = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 2.5, 5, 10].find((factor) => factor * unit >= rough) * unit;
  return Array.from({ length: Math.floor(largest / step) + 2 }, (_, index) => index * step);
}

function timeLabel(points, index, x, y, anchor) {
  const isBrief = Date.parse(points.at(-1).time) - Date.parse(points[0].time) <= dayMs;
  const time = new Date(points[index].time);
  const text = isBrief ? time.toLocaleTimeString() : time.toLocaleDateString();
  return svg("text", { x, y, "text-anchor": anchor }, text);
}

function draw(points, { clientWidth, clientHeight }) {
  const box = { left: 56, right: clientWidth - 2, top: 10, bottom: clientHeight - 26 };
  const ticks = ticksUpTo(Math.max(...points.map((point) => Number(point.limit))));
  const width = (box.right - box.left) / points.length;
  const x = (index) => box.left + index * width;
  const y = (value) => box.bottom - (Number(value) / ticks.at(-1)) * (box.bottom - box.top);
  const steps = (name) =>
    points
      .map((point, index) => `${x(index)},${y(point[name])} ${x(index + 1)},${y(point[name])}`)
      .join(" ");
  const summary = (point) => `${money(point.drawn)} drawn of ${money(point.limit)}`;
  const label = `From ${summary(points[0])} to ${summary(points.at(-1))}`;
  return svg(
    "svg",
    { role: "img", "aria-label": label },
    ticks.map((tick) => [
      svg("line", { class: "grid", x1: box.left, x2: box.right, y1: y(tick), y2: y(tick) }),
      svg(
        "text",
        { x: box.left - 8, y: y(tick) + 4, "text-anchor": "end" },
        `$${compact.format(tick)}`,
      ),
    ]),
    svg("polygon", {
      class: "area",
      points: `${box.left},${box.bottom} ${steps("drawn")} ${box.right},${box.bottom}`,
    }),
    svg("polyline", { class: "limit", points: steps("limit") }),
    svg("polyline", { class: "drawn", points: steps("drawn") }),
    timeLabel(points, 0, box.left, clientHeight - 4, "start"),
    timeLabel(points, points.length - 1, box.right, clientHeight - 4, "end"),
    points.map((point, index) =>
      svg(
        "rect",
        { class: "probe", x: x(index), y: box.top, width, height: box.bottom - box.top },
        svg("title", {}, `${when(point.time)}: ${summary(point)}`),
      ),
    ),
  );
}

// `follow(sequence)` redraws it if the history has moved on.
export function chartCard() {
  const plot = h("div", { class: "chart" });
  let drawnFor;
  let points;
  const paint = () => points && plot.isConnected && show(plot, draw(points, plot));
  new ResizeObserver(paint).observe(plot);
  const redraw = async () => {
    const from = new Date(Date.now() - span.value * dayMs).toISOString();
    ({ points } = await get("/v1/balances/series", { from, points: 60 }));
    paint();
  };
  const span = select("span", spans, { "aria-label": "Period", onchange: redraw });
  span.value = 92;
  const element = h(
    "section",
    { class: "card" },
    h(
      "div",
      { class: "heading" },
      h("h2", {}, "Over time"),
      h("span", { class: "key limit" }, "Limit"),
      h("span", { class: "key drawn" }, "Drawn"),
      span,
    ),
    plot,
  );
  const follow = async (sequence) => {
    if (sequence !== drawnFor) await redraw();
    drawnFor = sequence;
  };
  return { element, follow };
}
