// Downloads of a result or of its graph, each with the query and the epoch.

import { createElement } from "./dom.js";
import { formatPlainValue, formatValue } from "./values.js";

// Text that a spreadsheet may evaluate as a formula, full-width signs included. Text that starts
// with an apostrophe matches too, so that removing one leading apostrophe restores every value.
const FORMULA_START = /^(?:['\t\r\n]|[\s\p{C}]*[=+\-@\uff1d\uff0b\uff0d\uff20])/u;
// Without it, Excel does not decode a CSV file as UTF-8.
const BYTE_ORDER_MARK = "\ufeff";
const OBJECT_URL_LIFETIME_MS = 60_000;

function downloadFile(name, type, text) {
  const url = URL.createObjectURL(new Blob([text], { type }));
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), OBJECT_URL_LIFETIME_MS);
}

function downloadJson(kind, { query, params }, content) {
  const text = JSON.stringify({ query, params, ...content }, null, 2);
  downloadFile(`${kind}-epoch-${formatValue(content.epoch)}.json`, "application/json", `${text}\n`);
}

function formatCsvField(value) {
  if (value === null) return "";
  const text = formatPlainValue(value);
  if (JSON.isRawJSON(value) || typeof value === "boolean") return text;
  return `"${FORMULA_START.test(text) ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

/** Readers drop a blank line, so a record's only null is quoted. */
function formatCsvRecord(record) {
  const line = record.map(formatCsvField).join(",");
  return `${line === "" && record.length > 0 ? '""' : line}\r\n`;
}

export function exportCsv({ request, reply }) {
  const records = [
    ["query", request.query],
    ["params", JSON.stringify(request.params)],
    ["epoch", reply.epoch],
    ["epoch_time", reply.epoch_time],
    ...(reply.unconfirmed_time ? [["unconfirmed_time", reply.unconfirmed_time]] : []),
    [],
    reply.columns,
    ...reply.rows,
  ];
  const text = records.map(formatCsvRecord).join("");
  downloadFile(`result-epoch-${formatValue(reply.epoch)}.csv`, "text/csv", BYTE_ORDER_MARK + text);
}

export function exportJson({ request, reply }) {
  const { epoch, epoch_time, unconfirmed_time, columns, rows, profile } = reply;
  downloadJson("result", request, { epoch, epoch_time, unconfirmed_time, columns, rows, profile });
}

/** JSON.stringify omits the fields that `element` lacks, which leaves the API's node or edge. */
function describeElement(element, model) {
  const { label, type, from, to, id, props, baselineProps } = element;
  const description = { label, type, from, to, id, props, change: element.getChange() };
  if (element.listChangedProperties().length > 0) description.baseline_props = baselineProps;
  if (model.hasLaterBaseline(element)) description.baseline_epoch = element.baselineEpoch;
  return description;
}

export function exportGraph({ request, model }) {
  const nodes = [...model.nodes.values()];
  const lacksMatches = model.isTruncated || model.pendingResult !== undefined;
  downloadJson("graph", request, {
    epoch: model.epoch,
    epoch_time: model.epochTime,
    query_epoch: model.queryEpoch,
    baseline_epoch: model.baselineEpoch,
    incomplete: lacksMatches || nodes.some((node) => node.isExpandable()),
    nodes: nodes.map((node) => ({
      ...describeElement(node, model),
      degree: node.getDegree(),
      exported_degree: node.getShownCount(),
    })),
    edges: [...model.edges.values()].map((edge) => describeElement(edge, model)),
  });
}
