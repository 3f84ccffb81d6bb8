// The other members of a wallet that runs on three machines. They are asked for as the page loads,
// since a member that has died can name nobody.
import { h, show } from "./dom.js";

const others = fetch("/groupz")
  .then((response) => response.json())
  .then((group) => group.others ?? [])
  .catch(() => []);

// It stays empty for a wallet on one machine.
export function otherMembers() {
  const element = h("span");
  const link = (address, index) => [
    index > 0 && " or ",
    h("a", { href: `https://${address}/`, target: "_blank" }, address),
  ];
  others.then(
    (addresses) =>
      addresses.length > 0 &&
      show(element, " If this machine fails, sign in at ", addresses.map(link), "."),
  );
  return element;
}
