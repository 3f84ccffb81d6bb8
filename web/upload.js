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
    if (file) file.cleared = [];
    preview();
    return Boolean(file);
  });
  // The click that ends the typing may be on Enter, so that stays until there is something new.
  const figures = expectedFigures(() => preview(file?.agreed, { keepsView: true }));
  const sending = new Set();
  let file;
  let previews = 0;
  let shown; // The answer that is on the screen.

  // The wallet enters the requests that were previewed, or nothing.
  const send = (query, content) =>
    problem.attempt(async () => {
      const upload = await call("POST", withQuery("/v1/imports", query), content).catch((error) => {
        if (isOutdated(error.details) && file?.content === content) show(result, previewAgain());
        if (error.code !== "unreachable") throw error;
        throw new Error(
          `${error.message} ${query.name} may have been entered. Press Enter again to find out: ` +
            "no row is entered twice.",
        );
      });
      imports.refresh();
      if (file?.content !== content) return; // The next file has been chosen meanwhile.
      file = undefined;
      ++previews;
      figures.element.reset();
      settings.endFile(query);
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
    ++previews; // One that is on its way may find the rows entered already.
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
    settings.forgetRemembered();
    Object.assign(file, { answers: { profile: "new" }, chosen: new Map() });
    preview();
  };
  // The questions come back with the clerk's choices in them.
  const reopenQuestions = () => {
    file.answers = { profile: file.answers.profile };
    preview();
  };
  const waysBack = ({ was_confirmed: wasConfirmed }) => [
    file.answers.confirm && button("Change your answers", reopenQuestions),
    wasConfirmed && button("Change the saved answers", askAgain),
  ];
  const previewAgain = () =>
    button("Preview again", () => {
      file.answers = {};
      return problem.attempt(preview);
    });
  const drawFound = (found, query, agreed) => {
    const { content } = file;
    settings.showRemembered(query.confirm ? {} : (found.remembered ?? {}));
    settings.element.open ||= found.ref_to_check !== null;
    const view = drawPreview(found, {
      enter: () => enter({ ...query, ...figures.values(), reading: found.reading }, content),
      confirmEncoding: () => preview({ ...agreed, encoding: found.encoding }),
      operationOfAll: query.operation,
    });
    return [view, waysBack(found)];
  };
  const drawRefusal = (details, agreed) => {
    settings.suggest(details.headings);
    settings.element.open ||= /unclear|unreadable_text/.test(details.code) || !!details.lookalikes;
    if (details.questions) {
      const saved = details.was_confirmed && button("Change the saved answers", askAgain);
      return drawQuestions(details, file.chosen, answer, [button("Choose other columns", settings.open), saved]);
    }
    return [
      drawReadError(details, () => preview({ ...agreed, bad_rows: "leave_out" })),
      isOutdated(details) && previewAgain(),
      details.was_confirmed && hint("It was read with the answers and columns that are saved for these headings."),
      waysBack(details),
    ];
  };
  const preview = async (agreed = {}, { keepsView = false } = {}) => {
    if (!file) return;
    const turn = ++previews;
    const query = queryFor(agreed);
    file.agreed = agreed;
    if (!keepsView) {
      shown = undefined;
      show(result, hint(`Reading ${query.name}…`));
    }
    const [found, draw] = await read(query).then(
      (view) => [view, () => drawFound(view, query, agreed)],
      ({ details }) => [details.confirm ?? details, () => drawRefusal(details, agreed)],
    );
    if (turn !== previews || shown === JSON.stringify(found)) return;
    shown = JSON.stringify(found);
    const cleared = `These settings were for the last file, and are cleared: ${file.cleared.join("; ")}.`;
    reveal(result, h("h3", {}, query.name), file.cleared.length > 0 && h("p", { class: "notice" }, cleared), draw());
  };
  const choose = (chosen) =>
    chosen &&
    problem.attempt(async () => {
      file = undefined;
      ++previews;
      show(result);
      if (chosen.size > maxResultBytes) throw new Error("The file is over 16 MiB: split it.");
      const content = new Blob([await chosen.arrayBuffer()]);
      const cleared = settings.startFile(chosen.name);
      file = { name: chosen.name, content, answers: {}, chosen: new Map(), cleared };
      picker.value = ""; // So that the same file, once corrected, can be chosen again.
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
