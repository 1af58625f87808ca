// The dialog with each query's calls, latency and cost, from GET /v1/query-statistics.

import { fetchJson, OWN_NAME_PREFIX } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { formatCount, truncateText } from "./values.js";
import { escapeInvisibleCharacters, formatVisibleString } from "./visible_text.js";

const MAX_PREVIEW_LENGTH = 300;
const HEADING_BY_FIELD = {
  call_count: "Calls",
  error_count: "Errors",
  timeout_count: "Timeouts",
  p50_ms: "p50, ms",
  p99_ms: "p99, ms",
  cpu_ms: "CPU, ms",
  edges_read: "Edges read",
};
let queries = [];
let sortField = "cpu_ms";

function formatFigure(field, value) {
  const digitCount = field.endsWith("_ms") ? 2 : 0;
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value.toLocaleString("en-US", options);
}

function createPreview(query) {
  const text = query.trim().replace(/\s+/g, " ");
  const preview = escapeInvisibleCharacters(truncateText(text, MAX_PREVIEW_LENGTH));
  const element = createElement("div", { class: "muted" }, preview);
  if (text.length <= MAX_PREVIEW_LENGTH) return element;
  const showAll = () =>
    element.replaceWith(createElement("div", { class: "muted" }, escapeInvisibleCharacters(text)));
  element.append(" ", createButton({}, showAll, "Show all"));
  return element;
}

function isOwnQuery({ name }) {
  return name?.startsWith(OWN_NAME_PREFIX) ?? false;
}

function compareEntries(left, right) {
  return isOwnQuery(left) - isOwnQuery(right) || right[sortField] - left[sortField];
}

function createRow(entry) {
  const label = createElement(
    "td",
    {},
    entry.query_set ? `${entry.query_set} / ` : "",
    entry.name === null ? "" : createElement("strong", {}, formatVisibleString(entry.name)),
    createPreview(entry.query),
  );
  const figures = Object.keys(HEADING_BY_FIELD).map((field) =>
    createElement("td", { class: "number" }, formatFigure(field, entry[field])),
  );
  return createElement("tr", {}, label, ...figures);
}

function createHeading([field, heading]) {
  const button = createElement("button", { type: "button", id: `sort-${field}` }, heading);
  button.addEventListener("click", () => {
    sortField = field;
    showTable();
    getElement(button.id).focus();
  });
  const order = field === sortField ? "descending" : "none";
  return createElement("th", { scope: "col", "aria-sort": order }, button);
}

function showTable() {
  const headings = Object.entries(HEADING_BY_FIELD).map(createHeading);
  const head = createElement("tr", {}, createElement("th", { scope: "col" }, "Query"), ...headings);
  const rows = queries.toSorted(compareEntries).map(createRow);
  getElement("statistics-table").replaceChildren(
    createElement("thead", {}, head),
    createElement("tbody", {}, ...rows),
  );
}

function describeCoverage(statistics) {
  const sentences = [];
  if (statistics.queries.length === 0) sentences.push("No queries yet.");
  if (statistics.complete_since) {
    const time = new Date(statistics.complete_since).toLocaleString();
    sentences.push(`Complete since ${time}, the last start or reset of a gateway.`);
  }
  if (statistics.omitted_call_count > 0)
    sentences.push(`Omitted: ${formatCount(statistics.omitted_call_count, "call")}.`);
  if (statistics.missing_nodes.length > 0)
    sentences.push(`No answer from ${statistics.missing_nodes.join(", ")}.`);
  return sentences.join(" ");
}

async function loadStatistics() {
  const message = getElement("statistics-message");
  try {
    const statistics = await fetchJson("v1/query-statistics");
    queries = statistics.queries;
    message.textContent = describeCoverage(statistics);
  } catch (error) {
    queries = [];
    message.textContent = `${error.code}: ${error.message}`;
  }
  showTable();
}

export function initializeStatistics() {
  const dialog = getElement("statistics-dialog");
  getElement("show-statistics").addEventListener("click", () => {
    dialog.showModal();
    loadStatistics();
  });
  getElement("refresh-statistics").addEventListener("click", loadStatistics);
  getElement("close-statistics").addEventListener("click", () => dialog.close());
}
