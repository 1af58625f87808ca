// Reads into a GraphModel. The caller runs these functions one at a time for each model.
// Each takes an AbortSignal that cancels its requests.

import { ApiError, fetchJson, postQueries } from "./api.js";
import { getNodeKey, GraphNode } from "./graph_elements.js";
import { EXPANSION_EDGE_COUNT, GraphModel } from "./graph_model.js";
import {
  createDegreeStatements,
  createEdgeStatements,
  createExpansionStatement,
  createNodeStatements,
} from "./graph_queries.js";
import { readTimeoutMs } from "./query_editor.js";
import { convertToNumber, startStopwatch } from "./values.js";

function postStatements(queries, epochOptions, signal) {
  return postQueries("graph", { queries, timeout_ms: readTimeoutMs(), ...epochOptions }, signal);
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

async function readDegrees(model, nodes, signal) {
  model.schema ??= await fetchJson("v1/schema", signal);
  const statements = createDegreeStatements(nodes, model.schema);
  const { results } = await postStatements(statements, { at_epoch: model.epoch }, signal);
  for (const [value, ...counts] of results.flatMap(({ rows = [] }) => rows)) {
    const node = model.nodes.get(getNodeKey(value));
    node.setProperties(value.props);
    node.degrees = new Map(counts.map(([pattern, count]) => [pattern, convertToNumber(count)]));
    node.baselineDegrees ??= node.degrees;
  }
  // One label's failure is thrown only after the counts of the others are stored.
  results.forEach(getRows);
}

/** Reads the edge counts and the properties of the nodes that lack `degrees`. */
export async function loadDegrees(model, signal) {
  const listNodes = () =>
    [...model.nodes.values()].filter((node) => !node.degrees && !node.isDeleted);
  if (listNodes().length === 0) return;
  try {
    await readDegrees(model, listNodes(), signal);
  } catch (error) {
    // The schema was read after the model's epoch, and has a newer edge type.
    if (error.code !== "INVALID_QUERY") throw error;
    model.schema = undefined;
    await moveToLatestEpoch(model, signal);
    await readDegrees(model, listNodes(), signal);
  }
}

/** Reads, at the baseline epoch, the elements that were first read after it, unless it expired. */
export async function loadBaselines(model, signal) {
  const elements = model.listElements().filter((element) => model.hasLaterBaseline(element));
  if (elements.length === 0) return;
  const nodes = elements.filter((element) => element instanceof GraphNode);
  const edges = elements.filter((element) => !(element instanceof GraphNode));
  const statements = [...createNodeStatements(nodes), ...createEdgeStatements(edges)];
  try {
    const reply = await postStatements(statements, { at_epoch: model.baselineEpoch }, signal);
    // A label or type that was declared later had no elements.
    const results = reply.results.filter(({ error }) => error?.code !== "INVALID_QUERY");
    const baseline = new GraphModel({ ...reply, rows: results.map(getRows) });
    baseline.schema = model.baselineSchema;
    if (baseline.schema && baseline.nodes.size > 0)
      await readDegrees(baseline, [...baseline.nodes.values()], signal);
    model.setBaselines(elements, baseline);
  } catch (error) {
    if (error.code !== "SNAPSHOT_EXPIRED") throw error;
  }
}

/**
 * Reads every element again in one request, and so at one epoch. `requestedExpansions` are
 * {node, pattern} objects for the same request. The rows of `result`, the reply of a run at or
 * before that epoch, are merged and read too. A failure leaves `model` unchanged.
 */
async function moveGraph(model, epochOptions, signal, { result, requestedExpansions = [] }) {
  // Only where all edges were shown is every other edge known to be new.
  const expansions = [...model.nodes.values()]
    .filter((node) => !node.isExpandable() && model.isExpanded(node))
    .map((node) => ({ node, isAdded: true }))
    .concat(requestedExpansions);
  const isResultOlder = result && !epochOptions.at_epoch;
  const statements = [
    ...expansions.map(createNextPageStatement),
    ...(isResultOlder ? [model, new GraphModel(result)] : [model]).flatMap(({ nodes, edges }) => [
      ...createNodeStatements([...nodes.values()]),
      ...createEdgeStatements(edges.values()),
    ]),
  ];
  const getElapsedMs = startStopwatch();
  const reply = await postStatements(statements, epochOptions, signal);
  const rowLists = reply.results.map(getRows);
  if (isResultOlder) model.mergeResult(result);
  model.moveToEpoch(reply, rowLists.slice(expansions.length), getElapsedMs);
  expansions.forEach(({ node, isAdded = false }, index) =>
    model.addExpansion(node, rowLists[index], { isAdded }),
  );
  if (result && !isResultOlder) model.mergeResult(result);
}

export function moveToLatestEpoch(model, signal, requestedExpansions) {
  const result = model.pendingResult;
  const minEpoch = [model.epoch, result?.epoch ?? model.epoch].reduce((left, right) =>
    convertToNumber(left) > convertToNumber(right) ? left : right,
  );
  return moveGraph(model, { min_epoch: minEpoch }, signal, { result, requestedExpansions });
}

/** Moves to `model.pendingResult`. After a failure, the next move merges it. */
export async function moveToResult(model, signal) {
  const result = model.pendingResult;
  if (result) await moveGraph(model, { at_epoch: result.epoch }, signal, { result });
}

/** Adds edges of `node` that match `pattern`, or any. Moves the model if its epoch has expired. */
export async function expandNode(model, node, pattern, signal) {
  if (model.nodes.get(getNodeKey(node)) !== node || !node.isExpandable(pattern)) return;
  try {
    const statement = createNextPageStatement({ node, pattern });
    const { results } = await postStatements([statement], { at_epoch: model.epoch }, signal);
    model.addExpansion(node, getRows(results[0]), { isAdded: false });
  } catch (error) {
    if (error.code !== "SNAPSHOT_EXPIRED") throw error;
    await moveToLatestEpoch(model, signal, [{ node, pattern }]);
  }
}
