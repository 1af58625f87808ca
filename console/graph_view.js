// Draws a GraphModel, and handles selection, expansion and the move to a newer epoch.

import { createElement, getElement } from "./dom.js";
import { assignCaptions } from "./graph_captions.js";
import { assignCurvatures } from "./graph_curves.js";
import { CHANGE_CAPTIONS, GraphNode } from "./graph_elements.js";
import { computeLayout } from "./graph_layout.js";
import { expandNode, loadBaselines, loadDegrees, moveToLatestEpoch } from "./graph_loader.js";
import { MAX_EDGE_COUNT, MAX_NODE_COUNT } from "./graph_model.js";
import { hideCoveredTexts, separateNodes } from "./graph_overlaps.js";
import {
  createEdgeShape,
  createNodeShape,
  measureTexts,
  positionEdgeShape,
  positionNodeShape,
  updateCaptions,
} from "./graph_shapes.js";
import { GraphViewport } from "./graph_viewport.js";
import { showInspector } from "./inspector_view.js";
import { hideError, showError, updateCancelButton } from "./query_editor.js";
import { createLabelCaption } from "./schema_view.js";
import { formatAge, formatCount, formatValue } from "./values.js";

export class GraphView {
  #viewport = new GraphViewport(getElement("graph"), getElement("graph-content"));
  #model = null;
  #selection = null;
  /** The SVG element of each node and edge of #model. */
  #shapes = new Map();
  #transformByModel = new WeakMap();
  #lastUpdateByModel = new WeakMap();
  /** The AbortController of a model's running and queued updates. */
  #controllerByModel = new WeakMap();
  // A screen reader would otherwise announce every update.
  #age = createElement("span", { "aria-live": "off" });

  constructor() {
    const clickHandlers = {
      "fit-graph": () => this.#viewport.fitContent(),
      "arrange-graph": () => this.#arrangeGraph(),
      "refresh-graph": () => this.#runAction(moveToLatestEpoch),
      "clear-marks": () => this.#runAction((model) => model.clearMarks()),
      cancel: () => this.#cancelUpdates(this.#model),
    };
    for (const [id, handler] of Object.entries(clickHandlers))
      getElement(id).addEventListener("click", handler);
    this.#viewport.onBackgroundClick = () => this.#selectElement(null);
    this.#viewport.onChange = () => this.#hideCoveredTexts();
  }

  /** Requires a visible view, unless `model` is null. Restores the model's last pan and zoom. */
  setModel(model) {
    if (model === this.#model) return;
    if (this.#model) this.#transformByModel.set(this.#model, this.#viewport.getTransform());
    this.#model = model;
    this.#selectElement(null);
    this.#showBusyState();
    if (!model) return;
    this.#drawGraph();
    const transform = this.#transformByModel.get(model);
    if (transform) this.#viewport.setTransform(transform);
    else this.#viewport.fitContent();
  }

  updateAge() {
    const getAgeMs = this.#model?.getAgeMs;
    this.#age.textContent = getAgeMs ? ` (age ${formatAge(getAgeMs())})` : "";
  }

  /**
   * Calls `modifyModel(model, signal)` after the earlier updates of `model`, unless one of them
   * fails or is cancelled. Then reads missing degrees and baselines.
   */
  async updateModel(model, modifyModel = () => {}) {
    if (!this.#controllerByModel.has(model))
      this.#controllerByModel.set(model, new AbortController());
    const update = this.#runUpdate(model, modifyModel, this.#lastUpdateByModel.get(model));
    this.#lastUpdateByModel.set(model, update);
    this.#showBusyState();
    await update;
    if (this.#lastUpdateByModel.get(model) === update) this.#lastUpdateByModel.delete(model);
    this.#showBusyState();
  }

  #cancelUpdates(model) {
    this.#controllerByModel.get(model)?.abort();
    this.#controllerByModel.delete(model);
  }

  async #runUpdate(model, modifyModel, previousUpdate) {
    const { signal } = this.#controllerByModel.get(model);
    await previousUpdate;
    const steps = [
      [modifyModel, "the graph was not updated"],
      [loadDegrees, "the graph lacks edge counts"],
      [loadBaselines, "the graph lacks some marks"],
    ];
    for (const [runStep, failureText] of steps) {
      try {
        signal.throwIfAborted();
        await runStep(model, signal);
      } catch ({ code, name, message }) {
        if (signal.aborted) return;
        this.#cancelUpdates(model);
        if (model === this.#model) showError({ code, name, message: `${failureText}: ${message}` });
        return;
      } finally {
        if (model === this.#model) this.#drawGraph();
      }
    }
  }

  #runAction(modifyModel) {
    hideError();
    this.updateModel(this.#model, modifyModel);
  }

  #showBusyState() {
    getElement("graph-view").setAttribute("aria-busy", this.#lastUpdateByModel.has(this.#model));
    updateCancelButton();
  }

  #arrangeGraph() {
    for (const node of this.#model.nodes.values()) node.position = undefined;
    this.#drawGraph();
    this.#viewport.fitContent();
  }

  #drawGraph() {
    const nodes = [...this.#model.nodes.values()];
    const edges = [...this.#model.edges.values()];
    assignCaptions(nodes);
    this.#updateShapes();
    for (const node of nodes) node.textWidths = measureTexts(this.#shapes.get(node));
    const newNodes = new Set(nodes.filter((node) => !node.position));
    if (newNodes.size > 0) {
      computeLayout(nodes, edges);
      separateNodes(nodes, newNodes);
    }
    const labels = [...new Set(nodes.map((node) => node.label))];
    getElement("legend").replaceChildren(...labels.sort().map(createLabelCaption));
    this.#positionShapes();
    this.#selectElement(this.#shapes.has(this.#selection) ? this.#selection : null);
    this.#showSummary();
    this.#showChanges();
  }

  /** Existing shapes are reused, so that a reply does not interrupt a drag or a double click. */
  #updateShapes() {
    const elements = new Set(this.#model.listElements());
    for (const [element, shape] of this.#shapes) {
      if (elements.has(element)) continue;
      shape.remove();
      this.#shapes.delete(element);
    }
    for (const element of elements) {
      const isNode = element instanceof GraphNode;
      if (!this.#shapes.has(element))
        this.#shapes.set(element, isNode ? this.#appendNode(element) : this.#appendEdge(element));
      const [shape, change] = [this.#shapes.get(element), element.getChange()];
      for (const name of Object.keys(CHANGE_CAPTIONS))
        shape.classList.toggle(name, name === change);
      if (isNode) updateCaptions(shape, element);
    }
  }

  #appendEdge(edge) {
    const shape = createEdgeShape(edge);
    this.#viewport.addDragHandler(
      shape,
      () => {},
      () => this.#selectElement(edge),
    );
    return getElement("graph-edges").appendChild(shape);
  }

  #appendNode(node) {
    const shape = createNodeShape(node);
    const moveNode = (deltaX, deltaY) => {
      node.position = { x: node.position.x + deltaX, y: node.position.y + deltaY };
      this.#positionShapes();
    };
    this.#viewport.addDragHandler(shape, moveNode, () => this.#selectElement(node));
    shape.addEventListener("dblclick", () => this.#expandNode(node));
    shape.addEventListener("keydown", (event) => {
      if (![" ", "Enter", "Backspace"].includes(event.key)) return;
      event.preventDefault();
      this.#selectElement(node);
      if (event.key === "Enter") this.#expandNode(node);
      if (event.key === "Backspace") this.#collapseNode(node);
    });
    return getElement("graph-nodes").appendChild(shape);
  }

  #positionShapes() {
    assignCurvatures([...this.#model.nodes.values()], this.#model.edges.values());
    for (const [element, shape] of this.#shapes) {
      if (element instanceof GraphNode) positionNodeShape(shape, element);
      else positionEdgeShape(shape, element);
    }
    this.#hideCoveredTexts();
  }

  #hideCoveredTexts() {
    const nodes = [...this.#shapes.keys()].filter((element) => element instanceof GraphNode);
    const boxes = ["graph", "legend"].map((id) => this.#viewport.getBounds(getElement(id)));
    hideCoveredTexts(nodes, this.#shapes, ...boxes);
  }

  #expandNode(node, pattern) {
    this.#runAction((model, signal) => expandNode(model, node, pattern, signal));
  }

  #collapseNode(node) {
    this.#runAction((model) => model.collapseNode(node));
  }

  #selectElement(selection) {
    this.#selection = selection;
    for (const [element, shape] of this.#shapes) {
      shape.classList.toggle("selected", element === selection);
      shape.classList.toggle("incident", [element.source, element.target].includes(selection));
    }
    showInspector(selection, {
      isExpanded: this.#model?.isExpanded(selection),
      onExpand: (pattern) => this.#expandNode(selection, pattern),
      onCollapse: () => this.#collapseNode(selection),
    });
  }

  #showSummary() {
    const { nodes, edges, epoch, epochTime, resultEpoch, isTruncated } = this.#model;
    const formatExisting = (elements, noun) =>
      formatCount([...elements.values()].filter((element) => !element.isDeleted).length, noun);
    const counts = `${formatExisting(nodes, "node")} and ${formatExisting(edges, "edge")}`;
    const notes = [];
    if (formatValue(resultEpoch) !== formatValue(epoch))
      notes.push(`The table is at epoch ${formatValue(resultEpoch)}.`);
    if (isTruncated)
      notes.push(`Incomplete: the view holds ${MAX_NODE_COUNT} nodes and ${MAX_EDGE_COUNT} edges.`);
    const hint = notes.join(" ") || "Double-click a node to expand it.";
    const message = getElement("graph-message");
    this.updateAge();
    message.replaceChildren(`${counts} at epoch ${formatValue(epoch)}`, this.#age, `. ${hint}`);
    message.title = `Epoch time: ${epochTime}`;
  }

  #showChanges() {
    const { epoch, baselineEpoch, queryEpoch } = this.#model;
    const elementsByChange = Map.groupBy(this.#model.listElements(), (element) =>
      element.getChange(),
    );
    const badges = Object.entries(CHANGE_CAPTIONS)
      .filter(([change]) => elementsByChange.has(change))
      .map(([change, caption]) =>
        createElement(
          "span",
          { class: `badge ${change}` },
          `${elementsByChange.get(change).length} ${caption}`,
        ),
      );
    getElement("graph-changes").hidden = !baselineEpoch;
    if (!baselineEpoch) return;
    const notes = [];
    const laterCount = this.#model
      .listElements()
      .filter((element) => this.#model.hasLaterBaseline(element)).length;
    if (laterCount > 0)
      notes.push(` · ${formatCount(laterCount, "element")} compared only since a later epoch`);
    if (formatValue(queryEpoch) !== formatValue(epoch))
      notes.push(
        ` · matches are from epoch ${formatValue(queryEpoch)}; run the query for new ones`,
      );
    getElement("change-summary").replaceChildren(
      `The graph moved from epoch ${formatValue(baselineEpoch)} to ${formatValue(epoch)}: `,
      ...(badges.length > 0 ? badges : ["no changes to the shown elements"]),
      ...notes,
    );
  }
}
