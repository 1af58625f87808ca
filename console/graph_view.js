// Draws a GraphModel, and handles selection and expansion.

import { isolateText } from "./bidi.js";
import { createDefinitions, createElement, getElement } from "./dom.js";
import { computeLayout } from "./graph_layout.js";
import { MAX_EDGE_COUNT, MAX_NODE_COUNT } from "./graph_model.js";
import {
  assignCurvatures,
  createEdgeShape,
  createNodeShape,
  positionEdgeShape,
  positionNodeShape,
} from "./graph_shapes.js";
import { GraphViewport } from "./graph_viewport.js";
import { hideError, showError } from "./query_editor.js";
import { createLabelCaption } from "./schema_view.js";
import { formatCount, formatPlainValue, formatValue, listProperties } from "./values.js";

export class GraphView {
  #viewport = new GraphViewport(getElement("graph"), getElement("graph-content"));
  #model = null;
  #selection = null;
  /** The SVG element of each node and edge of #model. */
  #shapes = new Map();

  constructor() {
    getElement("fit-graph").addEventListener("click", () => this.#viewport.fitContent());
    new ResizeObserver(() => this.#viewport.fitContent()).observe(getElement("graph"));
    getElement("graph").addEventListener("click", (event) => {
      if (event.target === event.currentTarget) this.#selectElement(null);
    });
  }

  /** A null `model` discards the replies of pending expansions. */
  setModel(model) {
    this.#model = model;
    this.#selection = null;
    if (model) this.#drawGraph();
  }

  #drawGraph() {
    const nodes = [...this.#model.nodes.values()];
    const edges = [...this.#model.edges.values()];
    if (nodes.some((node) => !node.position)) computeLayout(nodes, edges);
    assignCurvatures(nodes, edges);
    const hadFocus = getElement("graph").contains(document.activeElement);
    this.#shapes = new Map([
      ...edges.map((edge) => [edge, this.#createEdge(edge)]),
      ...nodes.map((node) => [node, this.#createNode(node)]),
    ]);
    getElement("graph-content").replaceChildren(...this.#shapes.values());
    if (hadFocus) this.#shapes.get(this.#selection)?.focus({ preventScroll: true });
    const labels = [...new Set(nodes.map((node) => node.label))];
    getElement("legend").replaceChildren(...labels.sort().map(createLabelCaption));
    this.#positionShapes();
    this.#selectElement(this.#selection);
    this.#viewport.fitContent();
  }

  #createEdge(edge) {
    const shape = createEdgeShape(edge);
    this.#viewport.addDragHandler(
      shape,
      () => {},
      () => this.#selectElement(edge),
    );
    return shape;
  }

  #createNode(node) {
    const shape = createNodeShape(node);
    const moveNode = (deltaX, deltaY) => {
      node.position = { x: node.position.x + deltaX, y: node.position.y + deltaY };
      node.isPinned = true;
      this.#positionShapes();
    };
    this.#viewport.addDragHandler(shape, moveNode, () => this.#expandNode(node));
    shape.addEventListener("keydown", (event) => event.key === "Enter" && this.#expandNode(node));
    return shape;
  }

  #positionShapes() {
    for (const node of this.#model.nodes.values()) positionNodeShape(this.#shapes.get(node), node);
    for (const edge of this.#model.edges.values()) positionEdgeShape(this.#shapes.get(edge), edge);
  }

  async #expandNode(node) {
    const model = this.#model;
    this.#selectElement(node);
    if (node.isExpanding || node.hasMoreEdges === false) return;
    node.isExpanding = true;
    try {
      await model.expandNode(node);
      if (model !== this.#model) return;
      hideError();
      this.#drawGraph();
    } catch (error) {
      if (model !== this.#model) return;
      const advice = error.code === "SNAPSHOT_EXPIRED" ? ". Run the query again." : "";
      showError({ code: error.code ?? error.name, message: error.message + advice });
    } finally {
      node.isExpanding = false;
    }
  }

  #selectElement(selection) {
    this.#selection = selection;
    for (const [element, shape] of this.#shapes)
      shape.classList.toggle("selected", element === selection);
    getElement("graph-message").textContent = this.#describeGraph();
    if (!selection) return getElement("inspector").replaceChildren();
    const properties = listProperties(selection).map(([name, value]) => [
      name,
      isolateText(formatPlainValue(value)),
    ]);
    getElement("inspector").replaceChildren(
      createElement("strong", {}, selection.type ?? createLabelCaption(selection.label)),
      createElement("dl", {}, ...createDefinitions(properties)),
    );
  }

  #describeGraph() {
    const { nodes, edges, epoch, isTruncated } = this.#model;
    const counts = `${formatCount(nodes.size, "node")} and ${formatCount(edges.size, "edge")}`;
    let hint = "Click a node to expand it.";
    if (this.#selection?.hasMoreEdges) hint = "This node has more edges; click it again.";
    if (isTruncated)
      hint = `Incomplete: the view holds ${MAX_NODE_COUNT} nodes and ${MAX_EDGE_COUNT} edges.`;
    return `${counts} at epoch ${formatValue(epoch)}. ${hint}`;
  }
}
