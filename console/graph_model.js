// The nodes and edges of one query and of its expansions. Does no I/O; see graph_loader.js.
// Invariant: each element was read at `epoch`, or has `isDeleted` and does not exist at `epoch`.

import { getEdgeKey, getNodeKey, GraphEdge, GraphNode } from "./graph_elements.js";
import { computeHopCounts, groupNeighbors } from "./graph_layout.js";
import { convertToNumber, formatValue, isEdge, isMap, isNode } from "./values.js";

export const MAX_NODE_COUNT = 300;
export const MAX_EDGE_COUNT = 1000;
export const EXPANSION_EDGE_COUNT = 25;

function deleteValues(map, shouldDelete) {
  for (const [key, value] of map) if (shouldDelete(value)) map.delete(key);
}

/** Adds the keys of all nodes and edges in `value` to the set `keys`. */
function collectKeys(value, keys) {
  if (isNode(value)) keys.add(getNodeKey(value));
  else if (isEdge(value))
    keys.add(getEdgeKey(value)).add(getNodeKey(value.from)).add(getNodeKey(value.to));
  else if (Array.isArray(value) || isMap(value))
    for (const member of Object.values(value)) collectKeys(member, keys);
  return keys;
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
  /** The epoch of the last run whose rows the model has. */
  queryEpoch;
  /** The reply of a later run, until its rows are merged. */
  pendingResult;
  /** A schema that is valid at `epoch`. Absent until it is read. */
  schema;
  /** Likewise for `baselineEpoch`. */
  baselineSchema;
  /** Measures the age of `epoch`. Absent without a move. */
  getAgeMs;
  #resultRows = [];

  constructor(reply) {
    this.#setEpoch(reply);
    this.resultEpoch = reply.epoch;
    this.#addResult(reply);
  }

  listElements() {
    return [...this.edges.values(), ...this.nodes.values()];
  }

  /** `rows` has those of the model's elements that exist at the epoch of `reply`. */
  moveToEpoch(reply, rows, getElapsedMs) {
    if (!this.baselineEpoch) this.baselineSchema = this.schema;
    this.baselineEpoch ??= this.epoch;
    this.schema = undefined;
    this.getAgeMs = () => convertToNumber(reply.age_ms) + getElapsedMs();
    this.#setEpoch(reply);
    for (const element of this.listElements()) element.isDeleted = true;
    for (const node of this.nodes.values()) node.degrees = undefined;
    this.#addRows(rows);
  }

  /** Adds the rows of another run of the query, and marks the differences from the earlier runs. */
  mergeResult(reply) {
    const previousElements = new Set(this.listElements());
    // The previous rows include those that did not fit.
    const previousKeys = collectKeys(this.#resultRows, new Set());
    for (const element of previousElements) element.isUnmatched ||= element.isFromQuery;
    for (const element of this.#addResult(reply)) {
      const key = element instanceof GraphNode ? getNodeKey(element) : getEdgeKey(element);
      element.isAdded ||= !previousElements.has(element) && !previousKeys.has(key);
    }
    if (this.pendingResult === reply) this.pendingResult = undefined;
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

  /** Whether `element` was first read after `baselineEpoch`, and its state then is unknown. */
  hasLaterBaseline(element) {
    if (!this.baselineEpoch) return false;
    return formatValue(element.baselineEpoch) !== formatValue(this.baselineEpoch);
  }

  /** `baseline` is a model with those of `elements` that exist at `baselineEpoch`. */
  setBaselines(elements, baseline) {
    for (const element of elements) {
      const earlier =
        element instanceof GraphNode
          ? baseline.nodes.get(getNodeKey(element))
          : baseline.edges.get(getEdgeKey(element));
      element.baselineEpoch = this.baselineEpoch;
      element.isAbsentAtBaseline = !earlier;
      element.isAdded ||= !earlier;
      if (!earlier) continue;
      element.baselineProps = earlier.props;
      if (earlier.degrees) element.baselineDegrees = earlier.degrees;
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
    for (const element of this.listElements()) {
      element.resetBaseline();
      element.baselineEpoch = this.epoch;
    }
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

  #addResult({ rows, epoch }) {
    this.queryEpoch = epoch;
    this.#resultRows = rows;
    this.isTruncated = false;
    const elements = this.#addRows(rows, epoch);
    this.#isResultTruncated = this.isTruncated;
    for (const element of elements)
      Object.assign(element, { isFromQuery: true, isUnmatched: false, expandedNode: undefined });
    return elements;
  }

  /** `rows` were read at `epoch`. Returns the set of elements that were added or updated. */
  #addRows(rows, epoch = this.epoch) {
    const elements = new Set();
    this.#addValue(rows, elements);
    for (const element of elements) element.baselineEpoch ??= epoch;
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
