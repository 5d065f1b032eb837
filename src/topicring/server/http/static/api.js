// Requests to the peer that served the page. Paths are relative, for proxies.

const REQUEST_TIMEOUT_MS = 10000;

const MESSAGES = {
  not_found: "The source that this search starts from has been withdrawn or changed.",
  overloaded: "The exchange is busy. Try again in a moment.",
  unavailable: "The peers that hold this topic do not answer. Try again in a moment.",
  too_large: "The search is too large. Remove some filters.",
  invalid_request: "The peer refused this search. Check the topic, the filters and the link.",
};

// Throws an Error whose message is a sentence for the user, with the peer's `code` if it has one.
export async function fetchJson(path, body) {
  const headers = { "Content-Type": "application/json" };
  const options = body ? { method: "POST", headers, body: JSON.stringify(body) } : {};
  let response, text;
  try {
    response = await fetch(path, { ...options, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    text = await response.text();
  } catch {
    throw new Error("This peer does not answer. Check your connection, or open another peer.");
  }
  let content;
  try {
    content = parseJson(text);
  } catch {
    content = null; // A proxy's error page.
  }
  if (response.ok && content) return content;
  const message = MESSAGES[content?.error?.code] ?? "The peer failed. Try again, or open another peer.";
  const cause = content?.error?.message ?? `HTTP ${response.status}`;
  throw Object.assign(new Error(message, { cause }), { code: content?.error?.code });
}

// An integer that a Number would round stays raw JSON, which JSON.stringify writes unchanged.
export function parseJson(text) {
  return JSON.parse(text, (_, value, context) =>
    Math.abs(typeof value === "number" ? value : 0) > Number.MAX_SAFE_INTEGER
    && /^-?\d+$/.test(context?.source) ? JSON.rawJSON(context.source) : value);
}
