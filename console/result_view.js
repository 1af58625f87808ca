// The result panel. A result is {request, reply, warning, roundTripMs, getElapsedMs, model}.

import { createElement, getElement } from "./dom.js";
import { exportCsv, exportGraph, exportJson } from "./export.js";
import { moveToResult } from "./graph_loader.js";
import { GraphModel } from "./graph_model.js";
import { GraphView } from "./graph_view.js";
import { hideError } from "./query_editor.js";
import { showTable } from "./table_view.js";
import { convertToNumber, formatAge, formatCount, formatValue, truncateText } from "./values.js";

const MAX_RESULT_COUNT = 10;
const MAX_QUERY_CAPTION_LENGTH = 2000;
const AGE_INTERVAL_MS = 1000;

function formatRequest({ query, params }) {
  return Object.keys(params).length > 0 ? `${query} · ${JSON.stringify(params)}` : query;
}

export class ResultView {
  #graphView = new GraphView();
  /** The last one is displayed. */
  #results = [];
  // A screen reader would otherwise announce every update.
  #age = createElement("span", { "aria-live": "off" });

  constructor() {
    const clickHandlers = {
      "show-graph": () => this.#selectView("graph"),
      "show-table": () => this.#selectView("table"),
      "previous-result": () => this.#restorePreviousResult(),
      "export-csv": exportCsv,
      "export-json": exportJson,
      "export-graph": exportGraph,
    };
    for (const [id, handler] of Object.entries(clickHandlers))
      getElement(id).addEventListener("click", () => handler(this.#results.at(-1)));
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
    this.#showResult(keepsGraph && getElement("graph-view").hidden ? "table" : "graph");
    if (keepsGraph) this.#graphView.updateModel(model, moveToResult);
    else this.#graphView.updateModel(model);
  }

  #restorePreviousResult() {
    this.#results.pop();
    hideError();
    this.#showResult("graph");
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
    this.#updateAge();
    const label = getElement("result-label");
    label.title = `Epoch time: ${reply.epoch_time}`;
    label.replaceChildren(
      `${formatCount(reply.rows.length, "row")} · `,
      `epoch ${formatValue(reply.epoch)}${reply.closed ? "" : " (not closed)"} · age `,
      this.#age,
      ` · round trip ${Math.round(roundTripMs)} ms`,
    );
    const caption = truncateText(formatRequest(request), MAX_QUERY_CAPTION_LENGTH);
    getElement("result-query").replaceChildren(createElement("code", { title: caption }, caption));
    getElement("result-actions").hidden = false;
    getElement("previous-result").disabled = this.#results.length < 2;
    getElement("warning").replaceChildren(createElement("span", {}, warning));
    getElement("warning").hidden = !warning;
    showTable(reply);
    getElement("show-graph").disabled = model.nodes.size === 0;
    this.#selectView(model.nodes.size > 0 ? preferredView : "table");
  }
}
