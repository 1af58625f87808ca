// Detects a relationship pattern that no declared edge can match, from the query's plan.

import { fetchJson, postQueries } from "./api.js";
import { quoteName } from "./values.js";

export const MODE_PREFIX = /^(?:\s|\/\/.*\n|\/\*(?:[^*]|\*(?!\/))*\*\/)*(?:EXPLAIN|PROFILE)\b/i;
// The groups are: left arrow, variable, types, property map, right arrow. The minimum is not 0.
const VARIABLE_LENGTH_EDGE = /(<?-)\[([^[\]:*]*)(:[^[\]*]*)?\*(?!\s*0)[\d.\s]*(\{[^[\]]*)?\](->?)/g;
const SHORTEST_PATH =
  /\b(?:shortestPath|allShortestPaths)\s*\(\s*(\([^()]*\)[^()]*\([^()]*\))\s*\)/gi;

/**
 * The plan of a variable-length edge does not depend on its endpoints' labels. This makes its first
 * and last hops fixed-length edges, whose plans do.
 */
function unrollVariableLengthEdges(query) {
  return query
    .replace(SHORTEST_PATH, "$1")
    .replace(VARIABLE_LENGTH_EDGE, "$1[$3]$5()-[$2$3*0..$4]-()$1[$3]$5");
}

/** An Expand line lists the declared endpoints that it can match after "over". */
function isEmptyExpansion([line]) {
  return /^\s*\d+ Expand/.test(line) && !line.includes(" over (");
}

/** Lists the declarations of the edge types that `query` names, or of all if it names none. */
function formatDeclarations(schema, query) {
  const types = Object.entries(schema.edges ?? {});
  const namedTypes = types.filter(([type]) => query.includes(type));
  return (namedTypes.length > 0 ? namedTypes : types)
    .flatMap(([type, { endpoints }]) =>
      endpoints.map(
        ([from, to]) => `(:${quoteName(from)})-[:${quoteName(type)}]->(:${quoteName(to)})`,
      ),
    )
    .join(", ");
}

/** Returns a warning, or "" if there is none or the check failed. Reads no graph data. */
export async function checkPatterns({ query, params, timeout_ms }, signal) {
  const text = query.replace(MODE_PREFIX, "");
  const variants = new Set([text, unrollVariableLengthEdges(text)]);
  const queries = [...variants].map((variant) => ({ query: `EXPLAIN ${variant}`, params }));
  try {
    const { results } = await postQueries("pattern check", { queries, timeout_ms }, signal);
    if (!results.some(({ rows }) => rows?.some(isEmptyExpansion))) return "";
    return (
      "A pattern in this query can never match: no edge type has that direction between those " +
      `labels. The schema declares ${formatDeclarations(await fetchJson("v1/schema"), query) || "no edge types"}.`
    );
  } catch {
    return "";
  }
}
