// Calls to the wallet. It announces "signed-out", and "trouble" with a message or null.

export const announcements = new EventTarget();
let csrfToken = "";

export class ApiError extends Error {
  constructor(status, error) {
    super(error.message);
    this.code = error.code;
    this.details = error;
    // The same call may succeed later, and one that got no answer may have taken effect.
    this.passes = status === 0 || status >= 500;
  }
}

function announce(name, detail) {
  announcements.dispatchEvent(new CustomEvent(name, { detail }));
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
    "X-CSRF-Token": csrfToken,
  };
  let response, answer;
  try {
    response = await fetch(target, { method, headers, body: isFile ? body : JSON.stringify(body) });
    answer = await response.json();
  } catch {
    throw new ApiError(0, { code: "unreachable", message: "The wallet cannot be reached." });
  }
  csrfToken = answer.csrf_token ?? csrfToken;
  if (response.ok) return answer;
  if (answer.error.code === "not_signed_in") announce("signed-out");
  throw new ApiError(response.status, answer.error);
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
      announce("trouble", null);
    } catch (error) {
      announce("trouble", error.message);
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
