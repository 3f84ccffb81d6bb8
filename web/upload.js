// Choosing a spreadsheet, saying how to read it, and previewing it.
import { call, withQuery } from "./api.js";
import { button, card, h, hint, problemBox, reveal, show } from "./dom.js";
import { expectedFigures } from "./expected.js";
import { importsCard } from "./imports.js";
import { drawPreview, drawReadError } from "./preview.js";
import { drawQuestions } from "./questions.js";
import { readingSettings } from "./reading.js";

const maxBytes = 16 * 1024 * 1024;
const maxResultBytes = 96 * 1024 * 1024; // The wallet judges whether a longer file is a result.

const isOutdated = (details) => /^(reading_changed|needs_confirmation)$/.test(details?.code);

export function uploadScreen(session, signal) {
  const imports = importsCard(signal);
  const result = h("div", { id: "preview", "aria-live": "polite" });
  const problem = problemBox();
  const settings = readingSettings(({ target }) => {
    // An empty setting would leave the remembered one in force.
    if (file && target.name === "operation" && !target.value) file.answers = { profile: "new" };
    preview();
  });
  // The figures are checked only once the questions are answered.
  const figures = expectedFigures(() => result.querySelector("#questions") || preview(file?.agreed));
  const sending = new Set();
  let file;
  let previews = 0;

  // The wallet enters the requests that were previewed, or nothing.
  const send = (query, content) =>
    problem.attempt(async () => {
      const upload = await call("POST", withQuery("/v1/imports", query), content).catch((error) => {
        if (isOutdated(error.details) && file?.content === content) show(result, previewAgain());
        throw error;
      });
      imports.refresh();
      if (file?.content !== content) return; // The next file has been chosen meanwhile.
      file = undefined;
      figures.element.reset();
      const wiring = upload.acceptances ? " Your own result says which rows you wire." : "";
      const [kind, words] = upload.repeat
        ? ["notice", `was entered before, by ${upload.entered_by}, and counts once.${wiring}`]
        : ["said", "is entered, and its outcome is below. You may leave this page."];
      show(result, h("p", { class: kind }, `${query.name} ${words}`));
    });
  // The second click of a double click would be a repeat of the first.
  const enter = async (query, content) => {
    if (sending.has(content)) return;
    sending.add(content);
    await send(query, content);
    sending.delete(content);
  };
  const queryFor = (agreed) => ({
    name: file.name,
    ...(file.content.size > maxBytes && { size: "long" }),
    ...settings.values(),
    ...figures.values(),
    ...file.answers,
    ...agreed,
  });
  const read = (query) => call("POST", withQuery("/v1/import-previews", query), file.content);
  // While answers are missing the questions stay, with the answers that were given.
  const answer = async (answers) => {
    const asked = file;
    await read(queryFor(answers)).catch((error) => {
      if (error.details.confirm === answers.confirm) throw error;
    });
    Object.assign(asked.answers, answers);
    await preview();
  };
  const askAgain = () => {
    settings.clear();
    Object.assign(file, { answers: { profile: "new" }, chosen: new Map() });
    preview();
  };
  const previewAgain = () =>
    button("Preview again", () => {
      file.answers = {};
      return problem.attempt(preview);
    });
  const drawFound = (found, query, agreed) => {
    const { content } = file;
    settings.set(query.confirm ? {} : (found.remembered ?? {}));
    settings.element.open ||= found.ref_to_check !== null;
    return drawPreview(found, {
      enter: () => enter({ ...query, reading: found.reading }, content),
      confirmEncoding: () => preview({ ...agreed, encoding: found.encoding }),
      askAgain,
    });
  };
  const drawRefusal = (details, agreed) => {
    settings.suggest(details.headings);
    settings.element.open ||= /unclear|unreadable_text/.test(details.code) || !!details.lookalikes;
    if (details.questions) return drawQuestions(details, file.chosen, answer, settings.open);
    return [
      drawReadError(details, () => preview({ ...agreed, bad_rows: "leave_out" })),
      isOutdated(details) && previewAgain(),
      details.code === "no_rows" && [
        hint("Answers that were saved for these headings may have skipped its rows."),
        button("Change the saved answers", askAgain),
      ],
    ];
  };
  const preview = async (agreed = {}) => {
    if (!file) return;
    const turn = ++previews;
    const query = queryFor(agreed);
    file.agreed = agreed;
    show(result, hint(`Reading ${query.name}…`));
    const draw = await read(query).then(
      (found) => () => drawFound(found, query, agreed),
      (error) => () => drawRefusal(error.details, agreed),
    );
    if (turn === previews) reveal(result, h("h3", {}, query.name), draw());
  };
  const choose = (chosen) =>
    chosen &&
    problem.attempt(async () => {
      file = undefined;
      ++previews;
      show(result);
      if (chosen.size > maxResultBytes) throw new Error("The file is over 16 MiB: split it.");
      const content = new Blob([await chosen.arrayBuffer()]);
      file = { name: chosen.name, content, answers: {}, chosen: new Map() };
      picker.value = ""; // So that the same file, once corrected, can be chosen again.
      settings.startFile(chosen.name);
      await preview();
    });

  const picker = h("input", {
    type: "file",
    accept: ".csv,.tsv,.txt,.xlsx",
    onchange: () => choose(picker.files[0]),
  });
  const ondrop = (event) => {
    event.preventDefault();
    choose(event.dataTransfer.files[0]);
  };
  return [
    card(
      "Upload a spreadsheet",
      h(
        "label",
        { class: "drop", ondrop, ondragover: (event) => event.preventDefault() },
        picker,
        h("strong", {}, "Choose a CSV or .xlsx file, or drop it here"),
        h(
          "span",
          { class: "hint" },
          "Columns: reference, operation, amount, and for a grant, payment or draw-and-pay the " +
            "counterparty. Up to 200,000 rows and 16 MiB.",
        ),
      ),
      figures.element,
      settings.element,
      problem.element,
      result,
    ),
    imports.element,
  ];
}
