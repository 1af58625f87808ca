// Connects the editor, the result views and the status polling.

import { fetchJson, initializeTokenEntry, postQuery } from "./api.js";
import { getElement } from "./dom.js";
import { addHistoryEntry, initializeHistory } from "./history_view.js";
import { checkPatterns } from "./pattern_check.js";
import {
  createRequest,
  hideError,
  initializeEditor,
  setDraft,
  showError,
  updateCancelButton,
} from "./query_editor.js";
import { ResultView } from "./result_view.js";
import { showSchema } from "./schema_view.js";
import { showSources } from "./source_view.js";
import { initializeStatistics } from "./statistics_view.js";
import { showStatus, showStatusError } from "./status_view.js";
import { startStopwatch, supportsExactNumbers } from "./values.js";

const POLL_INTERVAL_MS = 1000;
const resultView = new ResultView();
let queryController = null;

function setRunning(isRunning) {
  getElement("result").setAttribute("aria-busy", isRunning);
  updateCancelButton();
  getElement("run-status").textContent = isRunning ? "Running…" : "Ctrl+Enter";
}

function cancelQuery() {
  queryController?.abort();
  setRunning(false);
}

/** `draft` has the texts `query` and `parameters`. A failure leaves the last result displayed. */
async function runQuery(draft) {
  cancelQuery();
  queryController = new AbortController();
  const { signal } = queryController;
  hideError();
  setRunning(true);
  try {
    const request = createRequest(draft);
    const getElapsedMs = startStopwatch();
    const reply = await postQuery(request, signal);
    const roundTripMs = getElapsedMs();
    const warning = await checkPatterns(request, signal);
    signal.throwIfAborted();
    resultView.addResult({ draft, request, reply, warning, roundTripMs, getElapsedMs });
    addHistoryEntry(draft);
  } catch (error) {
    if (signal.aborted) return;
    showError(error, draft.query);
  }
  setRunning(false);
}

async function pollResource(path, onValue, onError) {
  if (!document.hidden && !getElement("token-dialog").open)
    await fetchJson(path).then(onValue).catch(onError);
  setTimeout(pollResource, POLL_INTERVAL_MS, path, onValue, onError);
}

initializeTokenEntry();
initializeEditor(runQuery);
initializeStatistics();
initializeHistory((draft) => {
  cancelQuery();
  hideError();
  setDraft(draft);
  resultView.hideMismatchedResult();
});
getElement("previous-result").addEventListener("click", () => {
  cancelQuery();
  hideError();
  setDraft(resultView.restorePreviousResult().draft);
});
getElement("cancel").addEventListener("click", cancelQuery);
if (!supportsExactNumbers) {
  getElement("query-form").inert = true;
  showError({
    code: "UNSUPPORTED_BROWSER",
    message: "queries need JSON.rawJSON to keep 64-bit integers exact; update the browser",
  });
}
pollResource("v1/status", showStatus, showStatusError);
// An old state must not look current. The status panel lists halted sources among its problems.
pollResource("v1/sources", showSources, () => showSources({ sources: [] }));
// The status panel reports connection errors, so the last schema stays.
pollResource(
  "v1/schema",
  (schema) => showSchema(schema, (query) => runQuery({ query, parameters: "" })),
  () => {},
);
