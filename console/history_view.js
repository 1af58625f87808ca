// The history of successful queries, which all tabs share through local storage.

import { containsToken } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { truncateText } from "./values.js";
import { loadValue, storeValue } from "./web_storage.js";

const HISTORY_KEY = "epochgraph-history";
const MAX_ENTRY_COUNT = 50;
// MAX_ENTRY_COUNT entries of this length fit into the usual quota of 5 MiB. index.html states it.
const MAX_ENTRY_LENGTH = 32_000;
const MAX_PREVIEW_LENGTH = 400;

/** Returns {query, parameters, time} objects, the newest first. `parameters` is JSON text. */
function loadHistory() {
  return loadValue("localStorage", HISTORY_KEY) ?? [];
}

export function addHistoryEntry({ query, parameters }) {
  const text = `${query}\n${parameters}`;
  if (text.length > MAX_ENTRY_LENGTH || containsToken(text)) return;
  const others = loadHistory().filter(
    (entry) => entry.query !== query || entry.parameters !== parameters,
  );
  const entries = [{ query, parameters, time: Date.now() }, ...others];
  storeValue("localStorage", HISTORY_KEY, entries.slice(0, MAX_ENTRY_COUNT));
}

function createEntry(entry, onSelect) {
  const restoreEntry = () => {
    getElement("history-dialog").close();
    onSelect(entry);
  };
  return createButton(
    { class: "history-entry" },
    restoreEntry,
    createElement("time", { class: "muted" }, new Date(entry.time).toLocaleString()),
    createElement("code", {}, truncateText(entry.query, MAX_PREVIEW_LENGTH)),
    createElement("span", { class: "muted" }, truncateText(entry.parameters, MAX_PREVIEW_LENGTH)),
  );
}

function showEntries(onSelect) {
  const entries = loadHistory().map((entry) => createEntry(entry, onSelect));
  const placeholder = createElement("p", { class: "placeholder" }, "No queries yet");
  getElement("history-entries").replaceChildren(...(entries.length > 0 ? entries : [placeholder]));
}

/** `onSelect` receives the entry that the user clicks. */
export function initializeHistory(onSelect) {
  const dialog = getElement("history-dialog");
  getElement("show-history").addEventListener("click", () => {
    showEntries(onSelect);
    dialog.showModal();
  });
  getElement("close-history").addEventListener("click", () => dialog.close());
  getElement("clear-history").addEventListener("click", () => {
    storeValue("localStorage", HISTORY_KEY, []);
    showEntries(onSelect);
  });
}
