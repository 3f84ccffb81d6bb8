// Calls to the wallet.

// The frame replaces these. `onTrouble` gets a message, or null once a refresh succeeds.
export const hooks = { onSignedOut() {}, onTrouble(_message) {} };
let session = null;

export function isSignedInAs(name) {
  return session?.name === name;
}

export function forgetSession() {
  session = null;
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

export function withQuery(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => (value ?? "") !== "");
  const pairs = given.map(([name, value]) => `${name}=${encodeURIComponent(value)}`);
  return pairs.length ? `${path}?${pairs.join("&")}` : path;
}

// A Blob is sent as it is, and any other body as JSON.
export async function call(method, target, body) {
  const isFile = body instanceof Blob;
  const headers = {
    "Content-Type": isFile ? "text/csv" : "application/json",
    "X-CSRF-Token": session?.csrf_token ?? "",
  };
  let response, answer;
  try {
    response = await fetch(target, { method, headers, body: isFile ? body : JSON.stringify(body) });
    answer = await response.json();
  } catch {
    throw new ApiError({ code: "unreachable", message: "The wallet cannot be reached." }, true);
  }
  if (answer.csrf_token) session = answer;
  if (response.ok) return answer;
  // A stale token means that another tab has signed in afresh, perhaps as another clerk.
  const isSignedOut = ["not_signed_in", "bad_csrf_token"].includes(answer.error.code);
  if (isSignedOut) hooks.onSignedOut();
  throw new ApiError(answer.error, isSignedOut || response.status >= 500);
}

export function get(path, query) {
  return call("GET", withQuery(path, query));
}

export function pause(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

// Runs `refresh` now and every two seconds until `signal` aborts, but not in a hidden tab, whose
// session should lapse. Returns a function that runs it at once.
export function keepFresh(signal, refresh) {
  let last = Promise.resolve();
  const once = async () => {
    if (signal.aborted) return;
    try {
      await refresh();
      hooks.onTrouble(null);
    } catch (error) {
      hooks.onTrouble(error.message);
    }
  };
  // One after another, so that an older answer never replaces a newer one.
  const run = () => (last = last.then(once));
  (async () => {
    await run();
    while (!signal.aborted) {
      await pause(2000);
      if (!document.hidden) await run();
    }
  })();
  return run;
}
