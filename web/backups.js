// Tells an administrator how much a lost disk would cost just now.
import { download, get, keepFresh } from "./api.js";
import { button, card, h, hint, live, problemBox } from "./dom.js";
import { count, sentence, when } from "./format.js";
import { isHosted } from "./joining.js";

function describe({ folder, newest, minutes, problem, shares_disk, hosted }) {
  if (folder === null) {
    return hint(
      hosted
        ? "Your host makes no backups, so download one now and then."
        : "No backups are scheduled. An operator sets backup_folder in wallet.toml.",
    );
  }
  const place = hosted ? "at your host" : `in ${folder}`;
  const warning = (text) => h("p", { class: "problem" }, text);
  return [
    newest === null
      ? warning(`There is no backup ${place} yet.`)
      : h("p", {}, `The newest is ${count(minutes, "minute")} old (${when(newest)}), ${place}.`),
    problem && warning(`The last try failed. ${hosted ? "Tell your host." : sentence(problem)}`),
    shares_disk && warning("That folder is on the wallet's own disk, and would be lost with it."),
  ];
}

export function backupsCard(signal) {
  const status = live(describe, { id: "backups" });
  keepFresh(signal, async () => {
    const { age_seconds, ...rest } = await get("/v1/backups");
    status.update({ ...rest, hosted: await isHosted, minutes: Math.floor(age_seconds / 60) });
  });
  const problem = problemBox();
  const save = () => problem.attempt(() => download("/v1/backups/file"));
  return card("Backups", status.element, button("Download a backup", save), problem.element);
}
