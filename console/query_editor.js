// The query form and its error panel.

import { ApiError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { isMap, parseExactJson } from "./values.js";
import { loadValue, storeValue } from "./web_storage.js";

const DRAFT_KEY = "epochgraph-draft";
const DRAFT_FIELDS = ["query", "parameters", "timeout"];
const EXCERPT_CONTEXT_LENGTH = 60;

/** The drafts before and after the last call of setDraft. */
let replacement = null;

function checkNumbers(name, value) {
  if (JSON.isRawJSON(value)) {
    const text = value.rawJSON;
    const isInRange = /^-?\d+$/.test(text)
      ? BigInt.asIntN(64, BigInt(text)) === BigInt(text)
      : Number.isFinite(Number(text));
    if (!isInRange) throw new RangeError(`${text} in $${name} does not fit 64 bits`);
  } else if (typeof value === "object" && value !== null) {
    for (const member of Object.values(value)) checkNumbers(name, member);
  }
}

/** JSON.parse would keep only the last value of a key. `text` is valid JSON. */
function checkKeysAreUnique(text) {
  const openObjects = [];
  // An escape is a token of its own, because a pattern for a whole long string exhausts the stack.
  const tokens = /\\.|["{}:]/g;
  let [stringStart, lastString] = [null, null];
  for (const { 0: token, index } of text.matchAll(tokens)) {
    if (token === '"') {
      if (stringStart !== null) lastString = text.slice(stringStart, index + 1);
      stringStart = stringStart === null ? index : null;
    }
    if (stringStart !== null) continue;
    if (token === "{") openObjects.push(new Set());
    if (token === "}") openObjects.pop();
    if (token !== ":") continue;
    const key = JSON.parse(lastString);
    if (openObjects.at(-1).has(key)) throw new SyntaxError(`the key ${lastString} is repeated`);
    openObjects.at(-1).add(key);
  }
}

function parseParameters(text) {
  try {
    const parameters = parseExactJson(text.trim() ? text : "{}");
    if (!isMap(parameters)) throw new TypeError("the value is not an object");
    checkKeysAreUnique(text);
    for (const [name, value] of Object.entries(parameters)) checkNumbers(name, value);
    return parameters;
  } catch (error) {
    throw new ApiError({
      code: "INVALID_REQUEST",
      message: `parameters must be a JSON object: ${error.message}`,
    });
  }
}

function readDraft() {
  return Object.fromEntries(DRAFT_FIELDS.map((id) => [id, getElement(id).value]));
}

function writeDraft({ query, parameters }) {
  getElement("query").value = query;
  getElement("parameters").value = parameters;
  getElement("query-form").dispatchEvent(new Event("input"));
}

/** Whether the editor holds the texts of `draft`. */
export function isCurrentDraft(draft) {
  const { query, parameters } = readDraft();
  return query === draft.query && parameters === draft.parameters;
}

/** The browser's own undo would restore only one field. */
function undoReplacement(event) {
  const isUndo = (event.ctrlKey || event.metaKey) && !event.shiftKey && event.key === "z";
  if (!isUndo || !replacement || !isCurrentDraft(replacement.after)) return;
  event.preventDefault();
  writeDraft(replacement.before);
  replacement = null;
}

/** Restores this tab's draft. `onSubmit` receives the text of each of DRAFT_FIELDS. */
export function initializeEditor(onSubmit) {
  const draft = loadValue("sessionStorage", DRAFT_KEY);
  if (draft) for (const id of DRAFT_FIELDS) getElement(id).value = draft[id];
  const form = getElement("query-form");
  form.addEventListener("input", () => storeValue("sessionStorage", DRAFT_KEY, readDraft()));
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    onSubmit(readDraft());
  });
  form.addEventListener("keydown", undoReplacement);
  form.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    event.preventDefault();
    form.requestSubmit();
  });
}

export function setDraft(draft) {
  getElement("query").focus();
  if (isCurrentDraft(draft)) return;
  const before = readDraft();
  writeDraft(draft);
  replacement = { before, after: readDraft() };
}

export function updateCancelButton() {
  getElement("cancel").disabled = !document.querySelector("[aria-busy=true]");
}

/** Returns undefined, which selects the gateway's default, if the field is invalid. */
export function readTimeoutMs() {
  const input = getElement("timeout");
  return input.validity.valid ? input.valueAsNumber : undefined;
}

/** Returns the body of POST /v1/query, or throws an ApiError. */
export function createRequest({ query, parameters }) {
  return { query, params: parseParameters(parameters), timeout_ms: readTimeoutMs() };
}

/** `line` and `column` start at 1, and `column` counts code points. */
function markErrorPosition(query, line, column) {
  const lines = query.split("\n");
  const characters = [...lines[line - 1]];
  const index = column - 1;
  const prefix = characters.slice(0, index);
  const editor = getElement("query");
  if (editor.value === query) {
    const offset = [...lines.slice(0, line - 1), prefix.join("")].join("\n").length;
    editor.focus();
    editor.setSelectionRange(offset, offset);
  }
  return createElement(
    "pre",
    {},
    prefix.slice(-EXCERPT_CONTEXT_LENGTH).join(""),
    createElement("mark", {}, characters[index] ?? " "),
    characters.slice(column, column + EXCERPT_CONTEXT_LENGTH).join(""),
  );
}

/** `query` is the text that the error's position refers to, if it has one. */
export function showError(error, query) {
  const panel = getElement("error");
  panel.replaceChildren(createElement("strong", {}, error.code ?? error.name), " ", error.message);
  if (error.line && error.column) panel.append(markErrorPosition(query, error.line, error.column));
  panel.hidden = false;
}

export function hideError() {
  getElement("error").hidden = true;
}
