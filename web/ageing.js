// What is overdue and what falls due, as figures that lead to their loans.
import { withQuery } from "./api.js";
import { barChart } from "./bars.js";
import { tile } from "./columns.js";
import { card, h, hint, table } from "./dom.js";
import { count, money } from "./format.js";

export const ages = [
  ["current", "Not overdue"],
  ["1-30", "1–30 days"],
  ["31-60", "31–60 days"],
  ["61-90", "61–90 days"],
  ["over-90", "Over 90 days"],
];

// `kept` are the screen's filters that the figures were read with.
export function drawCharts({ totals, maturities, kept }) {
  const bar = (label, tally, filters) => ({
    label,
    amount: tally.outstanding,
    title: count(tally.count, "loan"),
    href: withQuery("#loans", { ...kept, ...filters }),
  });
  const ageBar = ([age, label]) => ({
    ...bar(label, totals.ages[age], { age }),
    class: age !== "current" && "late",
  });
  const weekBar = (week) =>
    bar(week.due_from, week, { due_from: week.due_from, due_until: week.due_until });
  const loansIn = (some) => count(some.reduce((sum, [age]) => sum + totals.ages[age].count, 0), "loan");
  const [soon] = maturities;
  return [
    h(
      "dl",
      { class: "tiles" },
      tile("outstanding", "Outstanding", totals.outstanding, loansIn(ages)),
      tile("overdue", "Overdue", totals.overdue, loansIn(ages.slice(1))),
      tile("due-soon", "Due within a week", soon.outstanding, count(soon.count, "loan")),
    ),
    h(
      "div",
      { class: "pair" },
      card("Ageing", barChart(ages.map(ageBar))),
      card("Falling due in the week from", barChart(maturities.map(weekBar))),
    ),
  ];
}

export function drawLines({ lines, count: all, kept }) {
  const link = (filters, words) =>
    h("a", { href: withQuery("#loans", { ...kept, ...filters }) }, words);
  const ageColumn = ([age, title]) => ({
    title,
    class: "number",
    cell: ({ member, ages: own }) =>
      own[age].count > 0 && link({ member, age }, money(own[age].outstanding)),
  });
  const name = { title: "Member", class: "words", cell: ({ member }) => link({ member }, member) };
  return [
    table([name, ...ages.map(ageColumn)], lines, "No line has an open loan."),
    all > lines.length && hint(`These have the most overdue of ${count(all, "line")}.`),
  ];
}
