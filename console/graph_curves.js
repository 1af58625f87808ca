// Bends edges around other nodes and away from their parallel edges. An edge is a quadratic curve
// whose control point is `curvature` away from the middle of its endpoints.

import { NODE_RADIUS } from "./graph_shapes.js";

const CURVATURE_STEP = 26;
const CLEARANCE = NODE_RADIUS + 6;
// Of the curvatures that are tried for one edge.
const CANDIDATE_COUNT = 25;

/** Returns a function that counts the `nodes` that the curve from `first` to `second` touches. */
function createCrossingCounter(nodes, first, second) {
  const from = first.position;
  const [deltaX, deltaY] = [second.position.x - from.x, second.position.y - from.y];
  const length = Math.max(1, Math.hypot(deltaX, deltaY));
  const obstacles = [];
  for (const node of nodes) {
    const [x, y] = [node.position.x - from.x, node.position.y - from.y];
    const fraction = (x * deltaX + y * deltaY) / length ** 2;
    if (fraction > 0 && fraction < 1 && node !== first && node !== second)
      obstacles.push({ fraction, offset: (y * deltaX - x * deltaY) / length });
  }
  return (curvature) =>
    obstacles.filter(({ fraction, offset }) => {
      const gap = offset - 2 * fraction * (1 - fraction) * curvature;
      const slope = (2 * (1 - 2 * fraction) * curvature) / length;
      return gap ** 2 < CLEARANCE ** 2 * (1 + slope ** 2);
    }).length;
}

/** Returns `count` distinct curvatures: the straightest of those that touch the fewest nodes. */
function chooseCurvatures(count, countCrossings) {
  if (count === 1 && countCrossings(0) === 0) return [0];
  return Array.from({ length: count + CANDIDATE_COUNT - 1 }, (_, rank) => {
    const curvature = CURVATURE_STEP * (rank % 2 === 0 ? 1 : -1) * Math.ceil(rank / 2);
    return { curvature, crossingCount: countCrossings(curvature) };
  })
    .sort((left, right) => left.crossingCount - right.crossingCount)
    .map(({ curvature }) => curvature);
}

/** Sets `curvature` on each edge. */
export function assignCurvatures(nodes, edges) {
  const indexByNode = new Map(nodes.map((node, index) => [node, index]));
  const formatPair = ({ source, target }) =>
    [indexByNode.get(source), indexByNode.get(target)].sort().join();
  for (const group of Map.groupBy(edges, formatPair).values()) {
    const { source, target } = group[0];
    const curvatures =
      source === target
        ? group.map((_edge, rank) => CURVATURE_STEP * rank)
        : chooseCurvatures(group.length, createCrossingCounter(nodes, source, target));
    group.forEach((edge, rank) => {
      edge.curvature = edge.source === source ? curvatures[rank] : -curvatures[rank];
    });
  }
}
