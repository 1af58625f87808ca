// The result panel. A result is {draft, request, reply, warning, roundTripMs, getElapsedMs, model}.

import { createElement, getElement } from "./dom.js";
import { exportCsv, exportGraph, exportJson } from "./export.js";
import { moveToResult } from "./graph_loader.js";
import { GraphModel } from "./graph_model.js";
import { GraphView } from "./graph_view.js";
import { isCurrentDraft } from "./query_editor.js";
import { showTable } from "./table_view.js";
import { convertToNumber, formatAge, formatCount, formatValue, truncateText } from "./values.js";

const MAX_RESULT_COUNT = 10;
const MAX_QUERY_CAPTION_LENGTH = 2000;
const MAX_PARAMETERS_CAPTION_LENGTH = 200;
const AGE_INTERVAL_MS = 1000;
const EXPORT_BUTTON_IDS = ["export-csv", "export-json"];

function formatRequest({ query, params }) {
  return Object.keys(params).length > 0 ? `${query} · ${JSON.stringify(params)}` : query;
}

function describeMismatch({ params }) {
  const text = "This is not the result of the query and parameters in the editor.";
  if (Object.keys(params).length === 0) return text;
  return `${text} It is for ${truncateText(JSON.stringify(params), MAX_PARAMETERS_CAPTION_LENGTH)}`;
}

export class ResultView {
  #graphView = new GraphView();
  /** The last one is displayed, unless #isHidden. */
  #results = [];
  #isHidden = true;
  // A screen reader would otherwise announce every update.
  #age = createElement("span", { "aria-live": "off" });

  constructor() {
    const clickHandlers = {
      "show-graph": () => this.#selectView("graph"),
      "show-table": () => this.#selectView("table"),
      "export-csv": exportCsv,
      "export-json": exportJson,
      "export-graph": exportGraph,
    };
    for (const [id, handler] of Object.entries(clickHandlers))
      getElement(id).addEventListener("click", () => handler(this.#results.at(-1)));
    for (const type of ["input", "submit"])
      getElement("query-form").addEventListener(type, () => this.#showMismatch());
    setInterval(() => this.#updateAge(), AGE_INTERVAL_MS);
    document.addEventListener("visibilitychange", () => this.#updateAge());
  }

  /** `result` has no model yet. Another run of the displayed query keeps that query's graph. */
  addResult(result) {
    const previous = this.#results.at(-1);
    const isRepeated =
      previous && formatRequest(previous.request) === formatRequest(result.request);
    const keepsGraph = isRepeated && previous.model.nodes.size > 0;
    const model = keepsGraph ? previous.model : new GraphModel(result.reply);
    if (isRepeated) this.#results.pop();
    this.#results = [...this.#results, { ...result, model }].slice(-MAX_RESULT_COUNT);
    if (keepsGraph)
      Object.assign(model, { resultEpoch: result.reply.epoch, pendingResult: result.reply });
    const keepsTable = keepsGraph && !this.#isHidden && getElement("graph-view").hidden;
    this.#showResult(keepsTable ? "table" : "graph");
    if (keepsGraph) this.#graphView.updateModel(model, moveToResult);
    else this.#graphView.updateModel(model);
  }

  /** Returns the result that is then displayed. */
  restorePreviousResult() {
    if (!this.#isHidden) this.#results.pop();
    this.#showResult("graph");
    return this.#results.at(-1);
  }

  /** Empties the panel unless its result belongs to the editor's text. Back restores it. */
  hideMismatchedResult() {
    if (!this.#isMismatched()) return;
    this.#isHidden = true;
    this.#selectView("table");
    const placeholder = createElement("p", { class: "placeholder" }, "Run the query.");
    getElement("table-view").replaceChildren(placeholder);
    for (const id of ["result-label", "result-query"]) getElement(id).replaceChildren();
    for (const id of ["show-graph", ...EXPORT_BUTTON_IDS]) getElement(id).disabled = true;
    getElement("previous-result").disabled = false;
    getElement("warning").hidden = true;
    this.#showMismatch();
  }

  #isMismatched() {
    return !this.#isHidden && !isCurrentDraft(this.#results.at(-1).draft);
  }

  #showMismatch() {
    getElement("result-mismatch").hidden = !this.#isMismatched();
  }

  #selectView(selectedName) {
    for (const name of ["graph", "table"]) {
      getElement(`${name}-view`).hidden = name !== selectedName;
      getElement(`show-${name}`).setAttribute("aria-pressed", name === selectedName);
    }
    this.#graphView.setModel(selectedName === "graph" ? this.#results.at(-1).model : null);
  }

  #updateAge() {
    this.#graphView.updateAge();
    if (this.#results.length === 0) return;
    const { reply, getElapsedMs } = this.#results.at(-1);
    this.#age.replaceChildren(formatAge(convertToNumber(reply.age_ms) + getElapsedMs()));
  }

  #showResult(preferredView) {
    const { request, reply, warning, roundTripMs, model } = this.#results.at(-1);
    this.#isHidden = false;
    getElement("result-mismatch").replaceChildren(
      createElement("span", {}, describeMismatch(request)),
    );
    this.#showMismatch();
    for (const id of EXPORT_BUTTON_IDS) getElement(id).disabled = false;
    this.#updateAge();
    const label = getElement("result-label");
    label.title = `Epoch time: ${reply.epoch_time}`;
    label.replaceChildren(
      `${formatCount(reply.rows.length, "row")} · `,
      `epoch ${formatValue(reply.epoch)}${reply.closed ? "" : " (not closed)"} · age `,
      this.#age,
      ` · round trip ${Math.round(roundTripMs)} ms`,
      reply.unconfirmed_time ? ` · unconfirmed time ${reply.unconfirmed_time}` : "",
    );
    const caption = truncateText(formatRequest(request), MAX_QUERY_CAPTION_LENGTH);
    getElement("result-query").replaceChildren(createElement("code", { title: caption }, caption));
    getElement("result-actions").hidden = false;
    getElement("previous-result").disabled = this.#results.length < 2;
    getElement("warning").replaceChildren(createElement("span", {}, warning));
    getElement("warning").hidden = !warning;
    showTable(request, reply);
    getElement("show-graph").disabled = model.nodes.size === 0;
    this.#selectView(model.nodes.size > 0 ? preferredView : "table");
  }
}
