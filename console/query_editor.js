// The query form and its error panel.

import { ApiError } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { isMap, parseExactJson } from "./values.js";
import { loadValue, storeValue } from "./web_storage.js";

const DRAFT_KEY = "epochgraph-draft";
const DRAFT_FIELDS = ["query", "parameters", "timeout"];
const EXCERPT_CONTEXT_LENGTH = 60;

function parseParameters(text) {
  try {
    const parameters = parseExactJson(text.trim() || "{}");
    if (!isMap(parameters)) throw new TypeError("the value is not an object");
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
  form.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || !(event.ctrlKey || event.metaKey)) return;
    event.preventDefault();
    form.requestSubmit();
  });
}

export function setDraft({ query, parameters }) {
  for (const [id, text] of Object.entries({ parameters, query })) {
    getElement(id).focus();
    getElement(id).select();
    // Unlike an assignment to `value`, this can be undone with Ctrl+Z.
    document.execCommand("insertText", false, text);
  }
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
