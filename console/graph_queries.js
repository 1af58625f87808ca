// The statements, for POST /v1/queries, that read the elements of a GraphModel.

import { quoteName } from "./values.js";

/** Returns the pattern that follows such an edge from its source, and the one from its target. */
export function getEdgePatterns(type, fromLabel, toLabel) {
  const edge = `-[r:${quoteName(type)}]-`;
  return [`${edge}>(m:${quoteName(toLabel)})`, `<${edge}(m:${quoteName(fromLabel)})`];
}

function listDeclaredPatterns(schema, label) {
  return Object.entries(schema.edges ?? {}).flatMap(([type, { endpoints }]) =>
    endpoints.flatMap((labels) =>
      getEdgePatterns(type, ...labels).filter((_pattern, index) => labels[index] === label),
    ),
  );
}

function createLabelStatements(nodes, getColumns) {
  return [...Map.groupBy(nodes, (node) => node.label)].map(([label, group]) => ({
    query: `MATCH (n:${quoteName(label)}) WHERE n.id IN $ids RETURN ${getColumns(label)}`,
    params: { ids: group.map((node) => node.id) },
  }));
}

/** Each row has one of `nodes` that exists. */
export function createNodeStatements(nodes) {
  return createLabelStatements(nodes, () => "n");
}

/** Each row has one of `nodes`, then a [pattern, edge count] pair for each declared pattern. */
export function createDegreeStatements(nodes, schema) {
  // A COUNT with one type and one label is computed from whole blocks, without a row per edge.
  const formatColumn = (pattern) => `[${JSON.stringify(pattern)}, COUNT { (n)${pattern} }]`;
  return createLabelStatements(nodes, (label) =>
    ["n", ...listDeclaredPatterns(schema, label).map(formatColumn)].join(", "),
  );
}

/** Each row has one of `edges` that exists. */
export function createEdgeStatements(edges) {
  const formatQuery = ({ type, from, to, id }) =>
    `UNWIND $keys AS key MATCH (:${quoteName(from.label)} {id: $ids[key[0]]})` +
    `-[r:${quoteName(type)}${id === null ? "" : " {id: key[2]}"}]->` +
    `(:${quoteName(to.label)} {id: $ids[key[1]]}) RETURN r`;
  return [...Map.groupBy(edges, formatQuery)].map(([query, group]) => {
    // A node's id may be long, so it is sent once.
    const nodes = [...new Set(group.flatMap(({ source, target }) => [source, target]))];
    const keys = group.map(({ source, target, id }) => [
      nodes.indexOf(source),
      nodes.indexOf(target),
      id,
    ]);
    return { query, params: { ids: nodes.map((node) => node.id), keys } };
  });
}

/** Each row has an edge of `node` that matches `pattern`, and its other endpoint. */
export function createExpansionStatement(node, limit, pattern = "-[r]-(m)") {
  return {
    query: `MATCH (:${quoteName(node.label)} {id: $id})${pattern} RETURN r, m LIMIT $limit`,
    params: { id: node.id, limit },
  };
}
