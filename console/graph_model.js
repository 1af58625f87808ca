// The nodes and edges of one query and of its expansions. Does no I/O; see graph_loader.js.
// Invariant: each element was read at `epoch`, or has `isDeleted` and does not exist at `epoch`.

import { getEdgeKey, getNodeKey, GraphEdge, GraphNode } from "./graph_elements.js";
import { computeHopCounts, groupNeighbors } from "./graph_layout.js";
import { isEdge, isMap, isNode } from "./values.js";

export const MAX_NODE_COUNT = 300;
export const MAX_EDGE_COUNT = 1000;
export const EXPANSION_EDGE_COUNT = 25;

function deleteValues(map, shouldDelete) {
  for (const [key, value] of map) if (shouldDelete(value)) map.delete(key);
}

export class GraphModel {
  /** GraphNode by key. */
  nodes = new Map();
  /** GraphEdge by key. */
  edges = new Map();
  /** Whether an element was omitted because of MAX_NODE_COUNT or MAX_EDGE_COUNT. */
  isTruncated = false;
  #isResultTruncated = false;
  /** The epoch before the first move since the marks were cleared. Absent without a move. */
  baselineEpoch;
  /** The epoch of the query's last run, which the table shows. */
  resultEpoch;

  constructor(reply) {
    this.#setEpoch(reply);
    this.resultEpoch = reply.epoch;
    this.#addResult(reply.rows);
  }

  listElements() {
    return [...this.edges.values(), ...this.nodes.values()];
  }

  /** `rows` has those of the model's elements that exist at the epoch of `reply`. */
  moveToEpoch(reply, rows) {
    this.baselineEpoch ??= this.epoch;
    this.#setEpoch(reply);
    for (const element of this.listElements()) element.isDeleted = true;
    for (const node of this.nodes.values()) node.degrees = undefined;
    this.#addRows(rows);
  }

  /** Adds the rows of another run of the query, and marks the differences from the earlier runs. */
  mergeResult(rows) {
    const previousElements = new Set(this.listElements().filter((element) => element.isFromQuery));
    for (const element of previousElements) element.isUnmatched = true;
    for (const element of this.#addResult(rows)) element.isAdded ||= !previousElements.has(element);
  }

  /** Adds up to EXPANSION_EDGE_COUNT of the [edge, neighbor] `rows` that the model lacks. */
  addExpansion(node, rows, { isAdded }) {
    const previousElements = new Set(this.listElements());
    const newRows = rows.filter(([edge]) => !this.edges.has(getEdgeKey(edge)));
    for (const element of this.#addRows(newRows.slice(0, EXPANSION_EDGE_COUNT))) {
      if (!previousElements.has(element)) element.isAdded = isAdded;
      if (element instanceof GraphEdge) element.expandedNode = node;
    }
  }

  isExpanded(node) {
    return [...this.edges.values()].some((edge) => edge.expandedNode === node);
  }

  collapseNode(node) {
    this.#removeElements((element) => element.expandedNode === node);
  }

  /** Makes the current state the baseline, and removes deleted and unmatched elements. */
  clearMarks() {
    this.baselineEpoch = undefined;
    for (const node of this.nodes.values()) {
      if (this.isExpanded(node) && !node.isDeleted) node.isRetained = true;
      if (node.isUnmatched) node.isFromQuery = false;
    }
    this.#removeElements(
      (element) => element.isDeleted || (element instanceof GraphEdge && element.isUnmatched),
    );
    for (const element of this.listElements()) element.resetBaseline();
    const connectedNodes = this.#findConnectedNodes((node) => node.isFromQuery);
    for (const node of connectedNodes.keys()) node.isRetained = false;
  }

  #setEpoch({ epoch, epoch_time }) {
    this.epoch = epoch;
    this.epochTime = epoch_time;
  }

  #findConnectedNodes(isStart) {
    const nodes = [...this.nodes.values()];
    return computeHopCounts(nodes.filter(isStart), groupNeighbors(nodes, this.edges.values()));
  }

  /** Also removes whatever loses its connection to the query's nodes and the retained ones. */
  #removeElements(shouldRemove) {
    deleteValues(this.edges, shouldRemove);
    deleteValues(this.nodes, shouldRemove);
    const connectedNodes = this.#findConnectedNodes((node) => node.isFromQuery || node.isRetained);
    deleteValues(this.nodes, (node) => !connectedNodes.has(node));
    deleteValues(this.edges, (edge) => !connectedNodes.has(edge.source));
    this.isTruncated = this.#isResultTruncated;
    this.#updateShownCounts();
  }

  #updateShownCounts() {
    for (const node of this.nodes.values()) node.shownCounts.clear();
    for (const edge of this.edges.values()) if (!edge.isDeleted) edge.incrementShownCounts();
  }

  #addResult(rows) {
    this.isTruncated = false;
    const elements = this.#addRows(rows);
    this.#isResultTruncated = this.isTruncated;
    for (const element of elements)
      Object.assign(element, { isFromQuery: true, isUnmatched: false, expandedNode: undefined });
    return elements;
  }

  /** Returns the set of elements that were added or updated. */
  #addRows(rows) {
    const elements = new Set();
    this.#addValue(rows, elements);
    this.#updateShownCounts();
    return elements;
  }

  #addValue(value, elements) {
    if (isNode(value)) {
      if (this.#hasCapacityFor([value])) elements.add(this.#addNode(value));
    } else if (isEdge(value)) {
      const edge = this.#addEdge(value);
      if (edge) elements.add(edge).add(edge.source).add(edge.target);
    } else if (Array.isArray(value) || isMap(value)) {
      for (const member of Object.values(value)) this.#addValue(member, elements);
    }
  }

  #hasCapacityFor(nodes, newEdgeCount = 0) {
    const newNodeCount = nodes.filter((node) => !this.nodes.has(getNodeKey(node))).length;
    const hasCapacity =
      this.nodes.size + newNodeCount <= MAX_NODE_COUNT &&
      this.edges.size + newEdgeCount <= MAX_EDGE_COUNT;
    this.isTruncated ||= !hasCapacity;
    return hasCapacity;
  }

  #addNode(value) {
    const key = getNodeKey(value);
    if (!this.nodes.has(key)) this.nodes.set(key, new GraphNode(value));
    this.nodes.get(key).setProperties(value.props);
    return this.nodes.get(key);
  }

  #addEdge(value) {
    const key = getEdgeKey(value);
    if (!this.edges.has(key) && this.#hasCapacityFor([value.from, value.to], 1))
      this.edges.set(key, new GraphEdge(value, this.#addNode(value.from), this.#addNode(value.to)));
    this.edges.get(key)?.setProperties(value.props);
    return this.edges.get(key);
  }
}
