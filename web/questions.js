// What the wallet cannot account for in a file, which a clerk settles once for its layout.
import { form, h, hint, select, submitButton } from "./dom.js";
import { capitalise } from "./format.js";
import { unitLabels } from "./reading.js";

const ignore = "ignore-column";
const labels = {
  enter: "Enter them",
  skip: "Skip them",
  [ignore]: "Ignore this column",
  ...unitLabels,
};

function drawQuestion({ text, count, rows, choices, proposal }, index, chosen) {
  const options = choices.map((choice) => [choice, labels[choice] ?? capitalise(choice)]);
  const answer = select(String(index + 1), proposal ? options : [["", "Choose…"], ...options]);
  answer.value = chosen.get(text) ?? proposal ?? "";
  answer.addEventListener("change", () => chosen.set(text, answer.value));
  answer.hidden = choices.length === 1 && !!proposal;
  const where = count > 0 && h("span", { class: "hint" }, ` ${count > 1 ? "Rows" : "Row"} ${rows}.`);
  return h("li", {}, h("label", {}, h("span", {}, text, where), answer));
}

// `confirm` gets the parameters that answer them, and throws if they do not.
// `chosen` keeps the clerk's choices by each question's text, for when they are drawn again.
export function drawQuestions({ questions, confirm: code }, chosen, confirm, otherButtons) {
  const submit = (values) => {
    const given = Object.entries(values).filter(([, answer]) => answer);
    return confirm({ confirm: code, answers: given.map((pair) => pair.join("=")).join(",") });
  };
  return form(
    { class: "stack", id: "questions" },
    submit,
    h("p", { class: "notice" }, "Please confirm how to read this file. Nothing is entered yet."),
    h(
      "ol",
      { class: "questions" },
      questions.map((question, index) => drawQuestion(question, index, chosen)),
    ),
    hint(
      "Once you enter the file, your answers hold for later files with the same headings. " +
        "But after a file in another unit than dollars, each one is asked for its unit.",
    ),
    h(
      "div",
      { class: "fields" },
      submitButton("Confirm and preview"),
      otherButtons,
    ),
  );
}
