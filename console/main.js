// Connects the editor, the result views and the status polling.

import { fetchJson, initializeTokenEntry, postQuery } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { GraphModel } from "./graph_model.js";
import { GraphView } from "./graph_view.js";
import { hideError, initializeEditor, readRequest, showError } from "./query_editor.js";
import { showSchema } from "./schema_view.js";
import { showStatus, showStatusError } from "./status_view.js";
import { clearTable, showTable } from "./table_view.js";
import { formatAge, formatCount, formatValue, supportsExactNumbers } from "./values.js";

const POLL_INTERVAL_MS = 1000;
const graphView = new GraphView();
let queryController = null;
let updateResultAge = () => {};

function selectView(selectedName) {
  for (const name of ["graph", "table"]) {
    getElement(`${name}-view`).hidden = name !== selectedName;
    getElement(`show-${name}`).setAttribute("aria-pressed", name === selectedName);
  }
}

function setRunning(isRunning) {
  getElement("result").setAttribute("aria-busy", isRunning);
  getElement("cancel").disabled = !isRunning;
  getElement("result-label").textContent = isRunning ? "Running…" : "";
}

function clearResult() {
  hideError();
  clearTable();
  graphView.setModel(null);
  getElement("show-graph").disabled = true;
  selectView("table");
}

/** Returns a function that measures the milliseconds since this call. */
function startStopwatch() {
  // The monotonic clock may stop while the machine sleeps, and the wall clock may be set back.
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

function showResult(reply, getElapsedMs) {
  // A screen reader would otherwise announce every update.
  const age = createElement("span", { "aria-live": "off" });
  const initialAgeMs = Number(formatValue(reply.age_ms));
  updateResultAge = () => age.replaceChildren(formatAge(initialAgeMs + getElapsedMs()));
  updateResultAge();
  const label = getElement("result-label");
  label.title = `Epoch time: ${reply.epoch_time}`;
  label.replaceChildren(
    `${formatCount(reply.rows.length, "row")} · `,
    `epoch ${formatValue(reply.epoch)}${reply.closed ? "" : " (not closed)"} · age `,
    age,
    ` · round trip ${Math.round(getElapsedMs())} ms`,
  );
  showTable(reply);
  const model = new GraphModel(reply);
  if (model.nodes.size === 0) return;
  getElement("show-graph").disabled = false;
  selectView("graph");
  graphView.setModel(model);
}

function cancelQuery() {
  queryController?.abort();
  setRunning(false);
}

async function runQuery() {
  cancelQuery();
  queryController = new AbortController();
  const { signal } = queryController;
  clearResult();
  setRunning(true);
  let request;
  try {
    request = readRequest();
    const getElapsedMs = startStopwatch();
    const reply = await postQuery(request, signal);
    setRunning(false);
    showResult(reply, getElapsedMs);
  } catch (error) {
    if (signal.aborted) return;
    setRunning(false);
    showError(error, request?.query);
  }
}

async function pollResource(path, onValue, onError) {
  if (!document.hidden && !getElement("token-dialog").open)
    await fetchJson(path).then(onValue).catch(onError);
  setTimeout(pollResource, POLL_INTERVAL_MS, path, onValue, onError);
}

initializeTokenEntry();
initializeEditor(runQuery);
getElement("cancel").addEventListener("click", cancelQuery);
getElement("show-graph").addEventListener("click", () => selectView("graph"));
getElement("show-table").addEventListener("click", () => selectView("table"));
if (!supportsExactNumbers) {
  getElement("query-form").inert = true;
  showError({
    code: "UNSUPPORTED_BROWSER",
    message: "queries need JSON.rawJSON to keep 64-bit integers exact; update the browser",
  });
}
setInterval(() => updateResultAge(), POLL_INTERVAL_MS);
document.addEventListener("visibilitychange", () => updateResultAge());
pollResource("v1/status", showStatus, showStatusError);
// The status panel reports connection errors, and a schema only grows, so the last one stays.
pollResource("v1/schema", showSchema, () => {});
