// The HTTP client and the token dialog. The token is kept in this tab's session storage.

import { getElement } from "./dom.js";
import { parseExactJson } from "./values.js";

export const OWN_NAME_PREFIX = "console: ";
const TOKEN_KEY = "epochgraph-token";
const LOOKUP_TIMEOUT_MS = 5000;
const DEFAULT_QUERY_TIMEOUT_MS = 5000;
// A running gateway responds within timeout_ms; this covers the network.
const RESPONSE_MARGIN_MS = 5000;
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** Has the fields of the API's error object: code, message, and possibly line and column. */
export class ApiError extends Error {
  constructor(fields) {
    super();
    Object.assign(this, fields);
  }
}

function showTokenDialog(message) {
  const dialog = getElement("token-dialog");
  if (dialog.open) return;
  getElement("token-message").textContent = message;
  dialog.showModal();
}

function storeToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
  getElement("forget-token").hidden = false;
}

export function containsToken(text) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  return token !== null && text.includes(token);
}

export function initializeTokenEntry() {
  getElement("forget-token").hidden = !sessionStorage.getItem(TOKEN_KEY);
  getElement("forget-token").addEventListener("click", () => {
    sessionStorage.removeItem(TOKEN_KEY);
    location.reload();
  });
  getElement("token-form").addEventListener("submit", (event) => {
    event.preventDefault();
    storeToken(getElement("token").value.trim());
    event.target.reset();
    getElement("token-dialog").close();
  });
}

function parseError(status, text) {
  try {
    const { error } = JSON.parse(text);
    if (error.code) return new ApiError(error);
  } catch {
    // A proxy's error page is not JSON.
  }
  return new ApiError({ code: `HTTP ${status}`, message: "the response is not an API error" });
}

/** Returns the response body, or throws an ApiError. `timeoutMs` ends with the headers. */
async function sendRequest(path, options, timeoutMs) {
  const token = sessionStorage.getItem(TOKEN_KEY);
  const headers = token ? { Authorization: `Bearer ${token}` } : {};
  let response, text;
  const controller = new AbortController();
  const abortRequest = () => controller.abort(new Error(`timeout after ${timeoutMs} ms`));
  const timer = timeoutMs && setTimeout(abortRequest, Math.min(timeoutMs, MAX_TIMER_DELAY_MS));
  const signal = AbortSignal.any([controller.signal, options.signal].filter(Boolean));
  try {
    response = await fetch(path, { ...options, signal, headers, cache: "no-store" });
    clearTimeout(timer);
    text = await response.text();
  } catch (error) {
    throw new ApiError({
      code: "NO_RESPONSE",
      message: `no response from the gateway: ${error.message}`,
    });
  }
  if (response.ok) return text;
  if (response.status === 401 && token === sessionStorage.getItem(TOKEN_KEY)) {
    showTokenDialog(
      token
        ? "The gateway refused that token."
        : "This cluster requires a token. Queries need the role read or admin.",
    );
  }
  throw parseError(response.status, text);
}

export async function fetchJson(path, signal) {
  const signals = [AbortSignal.timeout(LOOKUP_TIMEOUT_MS), signal].filter(Boolean);
  return JSON.parse(await sendRequest(path, { signal: AbortSignal.any(signals) }));
}

/** Numbers in the reply are exact; see parseExactJson. */
async function postJson(path, request, signal) {
  const body = JSON.stringify(request);
  const timeoutMs = (request.timeout_ms ?? DEFAULT_QUERY_TIMEOUT_MS) + RESPONSE_MARGIN_MS;
  return parseExactJson(await sendRequest(path, { method: "POST", body, signal }, timeoutMs));
}

export function postQuery(request, signal) {
  return postJson("v1/query", request, signal);
}

/** For the console's own reads. They share one row of the statistics for each `purpose`. */
export function postQueries(purpose, request, signal) {
  const queries = request.queries.map((each) => ({ ...each, name: OWN_NAME_PREFIX + purpose }));
  return postJson("v1/queries", { ...request, queries }, signal);
}
