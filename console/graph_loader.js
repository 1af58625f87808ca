// Reads into a GraphModel. The caller runs these functions one at a time for each model.

import { ApiError, fetchJson, postQueries } from "./api.js";
import { getNodeKey } from "./graph_elements.js";
import { EXPANSION_EDGE_COUNT } from "./graph_model.js";
import {
  createDegreeStatements,
  createEdgeStatements,
  createExpansionStatement,
  createNodeStatements,
} from "./graph_queries.js";
import { readTimeoutMs } from "./query_editor.js";
import { convertToNumber } from "./values.js";

function postStatements(queries, epochOptions) {
  return postQueries({ queries, timeout_ms: readTimeoutMs(), ...epochOptions });
}

function getRows({ rows, error }) {
  if (error) throw new ApiError({ code: error.code, message: error.message });
  return rows;
}

function createNextPageStatement({ node, pattern }) {
  // LIMIT without ORDER BY may return any rows, so the limit allows for all that are shown.
  const limit = node.getShownCount(pattern) + EXPANSION_EDGE_COUNT;
  return createExpansionStatement(node, limit, pattern);
}

/** Reads the edge counts and the properties of the nodes that lack `degrees`. */
export async function loadDegrees(model) {
  const nodes = [...model.nodes.values()].filter((node) => !node.degrees && !node.isDeleted);
  if (nodes.length === 0) return;
  const statements = createDegreeStatements(nodes, await fetchJson("v1/schema"));
  const { results } = await postStatements(statements, { at_epoch: model.epoch });
  for (const [value, ...counts] of results.flatMap(({ rows = [] }) => rows)) {
    const node = model.nodes.get(getNodeKey(value));
    node.setProperties(value.props);
    node.degrees = new Map(counts.map(([pattern, count]) => [pattern, convertToNumber(count)]));
    node.baselineDegrees ??= node.degrees;
  }
  // One label's failure is thrown only after the counts of the others are stored.
  results.forEach(getRows);
}

/**
 * Reads every element again in one request, and so at one epoch. `requestedExpansions` are
 * {node, pattern} objects for the same request. A failure leaves `model` unchanged.
 */
async function moveGraph(model, epochOptions, requestedExpansions = []) {
  const nodes = [...model.nodes.values()];
  // Only where all edges were shown is every other edge known to be new.
  const expansions = nodes
    .filter((node) => !node.isExpandable() && model.isExpanded(node))
    .map((node) => ({ node, isAdded: true }))
    .concat(requestedExpansions);
  const statements = [
    ...expansions.map(createNextPageStatement),
    ...createNodeStatements(nodes),
    ...createEdgeStatements(model.edges.values()),
  ];
  const reply = await postStatements(statements, epochOptions);
  const rowLists = reply.results.map(getRows);
  model.moveToEpoch(reply, rowLists.slice(expansions.length));
  expansions.forEach(({ node, isAdded = false }, index) =>
    model.addExpansion(node, rowLists[index], { isAdded }),
  );
}

export function moveToLatestEpoch(model, requestedExpansions) {
  return moveGraph(model, { min_epoch: model.epoch }, requestedExpansions);
}

/** `reply` is from another run of the model's query. */
export async function moveToResult(model, reply) {
  model.resultEpoch = reply.epoch;
  await moveGraph(model, { at_epoch: reply.epoch });
  model.mergeResult(reply.rows);
}

/** Adds edges of `node` that match `pattern`, or any. Moves the model if its epoch has expired. */
export async function expandNode(model, node, pattern) {
  if (model.nodes.get(getNodeKey(node)) !== node || !node.isExpandable(pattern)) return;
  try {
    const statement = createNextPageStatement({ node, pattern });
    const { results } = await postStatements([statement], { at_epoch: model.epoch });
    model.addExpansion(node, getRows(results[0]), { isAdded: false });
  } catch (error) {
    if (error.code !== "SNAPSHOT_EXPIRED") throw error;
    await moveToLatestEpoch(model, [{ node, pattern }]);
  }
}
