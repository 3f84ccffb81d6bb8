// Calls to the wallet.

// The frame replaces these. `onTrouble` gets a message, or nothing once all refreshes succeed.
export const hooks = { onSignedOut(_why) {}, onTrouble(_message) {} };
const patienceMs = 20000;
const troubles = new Map();
let session = null;
let actedAtMs = performance.now(); // The clerk may have had an answer then, as before a reload.

export function currentSession() {
  return session;
}

// A name passes to somebody else once its clerk has been removed, so this says who is meant.
export function clerkIn({ name, namesake_removed_at }) {
  return `${name} ${namesake_removed_at ?? ""}`;
}

// `clerk` comes from `clerkIn`.
export function isSignedInAs(clerk) {
  return session !== null && clerkIn(session) === clerk;
}

export function useSession(current) {
  session = current;
}

// If it `passes`, the same call may succeed later. One that got no answer may have taken effect.
class ApiError extends Error {
  constructor(error, passes) {
    super(error.message);
    this.code = error.code;
    this.details = error;
    this.passes = passes;
  }
}

function unreachable(message = "The wallet cannot be reached.") {
  return new ApiError({ code: "unreachable", message }, true);
}

export function withQuery(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => (value ?? "") !== "");
  const pairs = given.map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  return pairs.length ? `${path}?${pairs.join("&")}` : path;
}

function abortAfter(ms, sooner) {
  const controller = new AbortController();
  const abort = () => {
    sooner?.removeEventListener("abort", abort);
    controller.abort();
  };
  setTimeout(abort, ms);
  sooner?.addEventListener("abort", abort);
  return controller.signal;
}

// Returns `read(response)`, or throws an ApiError.
async function exchange(target, request, read) {
  const token = session?.csrf_token;
  let response, answer;
  try {
    const headers = { ...request.headers, "X-CSRF-Token": token ?? "" };
    response = await fetch(target, { ...request, headers });
    answer = await (response.ok ? read(response) : response.json());
  } catch {
    throw unreachable(request.signal?.aborted ? "The wallet did not answer in time." : undefined);
  }
  if (response.ok) return answer;
  // Then it is a proxy's own error, and the wallet may have acted.
  if (!answer?.error?.code) throw unreachable();
  // A stale token means that another tab has signed in afresh, perhaps as another clerk.
  const isSignedOut = ["not_signed_in", "bad_csrf_token"].includes(answer.error.code);
  if (isSignedOut && session?.csrf_token === token) hooks.onSignedOut(answer.error);
  throw new ApiError(answer.error, isSignedOut || response.status >= 500);
}

// A Blob is sent as it is, for as long as that takes. Any other body is sent as JSON. The call
// hangs up once the signal `unwanted` aborts.
export function call(method, target, body, unwanted) {
  const request =
    body instanceof Blob
      ? { body, headers: { "Content-Type": "application/octet-stream" } }
      : {
          body: JSON.stringify(body),
          headers: { "Content-Type": "application/json" },
          signal: abortAfter(patienceMs, unwanted),
        };
  // Lists of loans and lines wait for the seal of this clerk's answers, but not for a colleague's.
  const isAct = method !== "GET" || /^\/v1\/(requests\?|imports\/)/.test(target);
  const mayLag = /^\/v1\/(loans|ageing|lines)\?/.test(target) && performance.now() - actedAtMs > 2000;
  if (mayLag) request.headers["Cache-Control"] = "max-stale=1";
  return exchange(target, { method, ...request }, (response) => {
    if (isAct) actedAtMs = performance.now();
    return response.json();
  });
}

// For a decision that the page does not send again by itself.
export function sendDecision(target, body) {
  return call("POST", target, body).catch((error) => {
    if (error.code !== "unreachable") throw error;
    throw new Error(`${error.message} It may have saved this decision: see what the list shows.`);
  });
}

// Saves the answer, by default under the name that the wallet gives it. A plain link would fail in
// silence.
export async function download(target, name) {
  const { disposition, content } = await exchange(target, {}, async (response) => ({
    disposition: response.headers.get("Content-Disposition"),
    content: await response.blob(),
  }));
  const [, given] = disposition.match(/.*filename\*?=(?:UTF-8'')?"?([^";]+)/);
  saveAs(content, name ?? decodeURIComponent(given));
}

export function saveAs(content, name) {
  const link = document.createElement("a");
  link.download = name;
  link.href = URL.createObjectURL(content);
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), 60000);
}

export function get(path, query, unwanted) {
  return call("GET", withQuery(path, query), undefined, unwanted);
}

// What `reading` gives, or null if that must wait until the wallet has heard from the ledger.
export function unlessCatchingUp(reading) {
  return reading.catch((error) => {
    if (error.code !== "catching_up") throw error;
    return null;
  });
}

// The history's end. Every answer that comes later has a higher sequence and a later receipt.
export async function newestEntry() {
  const [entry] = (await get("/v1/history", { limit: 1 })).entries;
  return { sequence: entry?.sequence ?? -1, position: entry?.receipt.position };
}

// A page of the history, in which each entry has what it means for the clerk who is signed in.
export async function getHistory(query, unwanted) {
  const page = await get("/v1/history", query, unwanted);
  const entries = page.entries.map((entry) => ({ ...entry, ...page.for_you[entry.sequence] }));
  return { ...page, entries };
}

// The same for screens that nobody wires from.
export async function getHistoryToBrowse(query, unwanted) {
  const page = await getHistory({ ...query, by: "receipt" }, unwanted);
  return { ...page, entries: page.entries.map((entry) => ({ ...entry, wire: undefined })) };
}

export function pause(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

// Runs `refresh` now and every `periodMs` until `signal` aborts, but not in a hidden tab, whose
// session should lapse. Returns a function that runs it at once.
export function keepFresh(signal, refresh, periodMs = 2000) {
  let last = Promise.resolve();
  const once = async () => {
    if (signal.aborted) return;
    try {
      await refresh();
      troubles.delete(refresh);
    } catch (error) {
      if (!signal.aborted) troubles.set(refresh, error.message);
    }
    hooks.onTrouble([...troubles.values()][0]);
  };
  signal.addEventListener("abort", () => troubles.delete(refresh));
  // One after another, so that an older answer never replaces a newer one.
  const run = () => (last = last.then(once));
  (async () => {
    await run();
    while (!signal.aborted) {
      await pause(periodMs);
      if (!document.hidden) await run();
    }
  })();
  return run;
}
