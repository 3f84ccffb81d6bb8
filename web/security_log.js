// The screen of the role `audit`.
import { get, saveAs } from "./api.js";
import { button, card, hint, problemBox } from "./dom.js";

async function saveLog() {
  const lines = [];
  for (let after = 0; ; ) {
    const { events, next_after } = await get("/v1/security-log", { after, limit: 1000 });
    if (events.length === 0) break;
    lines.push(...events.map((event) => `${JSON.stringify(event)}\n`));
    after = next_after;
  }
  saveAs(new Blob(lines), "security-log.jsonl");
}

export function securityLogScreen() {
  const problem = problemBox();
  return card(
    "Sign-ins, failures, changes of rights and exports",
    hint("The file has one JSON object on each line, and no amount or reference."),
    button("Download the log", () => problem.attempt(saveLog)),
    problem.element,
  );
}
