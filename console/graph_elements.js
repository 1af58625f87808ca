// The nodes and edges of a GraphModel, and how each differs from its baseline: the state in which
// it was first read, or in which the marks were last cleared.

import { getEdgePatterns } from "./graph_queries.js";

export const CHANGE_CAPTIONS = {
  added: "new",
  changed: "changed",
  deleted: "deleted",
  unmatched: "no longer in the result",
};

export function getNodeKey({ label, id }) {
  return JSON.stringify([label, id]);
}

export function getEdgeKey({ type, from, to, id }) {
  return JSON.stringify([type, getNodeKey(from), getNodeKey(to), id]);
}

/** Returns the count of `pattern`, or without one the total. Undefined if `counts` is. */
function getCount(counts, pattern) {
  if (!counts) return undefined;
  if (pattern) return counts.get(pattern) ?? 0;
  return [...counts.values()].reduce((total, count) => total + count, 0);
}

class GraphElement {
  /** Absent on a node that is known only as an endpoint. */
  props;
  baselineProps;
  /** The epoch that the element is compared with. */
  baselineEpoch;
  /** Whether the element did not exist at `baselineEpoch`, and so has no old values. */
  isAbsentAtBaseline = false;
  /** Whether a run of the query returned the element, as opposed to only an expansion. */
  isFromQuery = false;
  isAdded = false;
  isDeleted = false;
  isUnmatched = false;

  setProperties(props) {
    this.props = props ?? this.props;
    this.baselineProps ??= props;
    this.isDeleted = false;
  }

  /** Returns the names of the properties that were set, modified or cleared. */
  listChangedProperties() {
    if (this.isAbsentAtBaseline) return [];
    const [current, baseline] = [this.props, this.baselineProps].map(
      (props) => new Map(Object.entries(props ?? {})),
    );
    return [...new Set([...current.keys(), ...baseline.keys()])].filter(
      (name) => JSON.stringify(current.get(name)) !== JSON.stringify(baseline.get(name)),
    );
  }

  isChanged() {
    return this.listChangedProperties().length > 0;
  }

  /** Returns a key of CHANGE_CAPTIONS, or undefined. */
  getChange() {
    if (this.isDeleted) return "deleted";
    if (this.isUnmatched) return "unmatched";
    if (this.isAdded) return "added";
    return this.isChanged() ? "changed" : undefined;
  }

  resetBaseline() {
    this.baselineProps = this.props;
    this.isAdded = this.isUnmatched = this.isAbsentAtBaseline = false;
  }
}

export class GraphNode extends GraphElement {
  /** Edge counts by the patterns of getEdgePatterns. Absent until they are read. */
  degrees;
  baselineDegrees;
  /** Likewise for the edges in the model that are not deleted. */
  shownCounts = new Map();
  /** Whether the node stays although clearing the marks disconnected it from the query's nodes. */
  isRetained = false;

  constructor({ label, id }) {
    super();
    Object.assign(this, { label, id });
  }

  getDegree(pattern) {
    return getCount(this.degrees, pattern);
  }

  getShownCount(pattern) {
    return getCount(this.shownCounts, pattern);
  }

  getDegreeDelta(pattern) {
    if (!this.degrees || this.isAbsentAtBaseline) return 0;
    return this.getDegree(pattern) - getCount(this.baselineDegrees, pattern);
  }

  isExpandable(pattern) {
    return !this.isDeleted && this.getShownCount(pattern) !== this.getDegree(pattern);
  }

  /** Returns a text such as "25 of 50,002 (+2)". Requires `degrees`. */
  formatDegree(pattern) {
    const counts = [this.getShownCount(pattern), this.getDegree(pattern)];
    const text = counts.map((count) => count.toLocaleString("en")).join(" of ");
    const delta = this.getDegreeDelta(pattern);
    return delta ? `${text} (${delta.toLocaleString("en", { signDisplay: "always" })})` : text;
  }

  isChanged() {
    const patterns = [...(this.degrees?.keys() ?? [])];
    return super.isChanged() || patterns.some((pattern) => this.getDegreeDelta(pattern) !== 0);
  }

  resetBaseline() {
    super.resetBaseline();
    this.baselineDegrees = this.degrees;
  }
}

export class GraphEdge extends GraphElement {
  /** The node whose expansion added the edge, if the query did not return it. */
  expandedNode;

  constructor({ type, from, to, id }, source, target) {
    super();
    Object.assign(this, { type, from, to, id, source, target });
  }

  incrementShownCounts() {
    getEdgePatterns(this.type, this.from.label, this.to.label).forEach((pattern, index) => {
      const { shownCounts } = index === 0 ? this.source : this.target;
      shownCounts.set(pattern, getCount(shownCounts, pattern) + 1);
    });
  }
}
