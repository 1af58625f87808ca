// A deterministic layout. Stress minimization removes most edge crossings, then a force simulation
// separates the nodes. Each iteration is quadratic in the node count, which GraphModel bounds.

const EDGE_LENGTH = 105;
const STRESS_ITERATION_COUNT = 60;
const FORCE_ITERATION_COUNT = 150;
const REPULSION = 16000;
const STIFFNESS = 0.12;
// Stronger vertically, because the view is wider than it is high.
const GRAVITY = { x: 0.006, y: 0.02 };
// The minimum distance from an inserted node to the earlier nodes, and to those inserted with it.
const EARLIER_NODE_CLEARANCE = 100;
const INSERTED_NODE_CLEARANCE = 56;
// Larger horizontally, for the same reason as GRAVITY.
const SEARCH_STEP = { x: 13, y: 9 };
export const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

function moveNode({ position }, deltaX, deltaY) {
  position.x += deltaX;
  position.y += deltaY;
}

/** Gives each node a distinct position, next to a neighbor that has one if possible. */
function assignInitialPositions(nodes, neighborsByNode) {
  nodes.forEach((node, index) => {
    const neighbor = neighborsByNode.get(node).find((candidate) => candidate.position);
    const center = neighbor?.position ?? { x: 0, y: 0 };
    const radius = neighbor ? EDGE_LENGTH : (EDGE_LENGTH / 2) * Math.sqrt(index);
    const angle = index * GOLDEN_ANGLE;
    node.position = {
      x: center.x + radius * Math.cos(angle),
      y: center.y + radius * Math.sin(angle),
    };
  });
}

/** Returns a map from each node to the list of its neighbors in either direction. */
export function groupNeighbors(nodes, edges) {
  const neighborsByNode = new Map(nodes.map((node) => [node, []]));
  for (const { source, target } of edges) {
    neighborsByNode.get(source).push(target);
    neighborsByNode.get(target).push(source);
  }
  return neighborsByNode;
}

/** Returns a map from each node that is connected to `startNodes` to its distance in edges. */
export function computeHopCounts(startNodes, neighborsByNode) {
  const hopCounts = new Map(startNodes.map((node) => [node, 0]));
  for (const [node, hopCount] of hopCounts) {
    for (const neighbor of neighborsByNode.get(node)) {
      if (!hopCounts.has(neighbor)) hopCounts.set(neighbor, hopCount + 1);
    }
  }
  return hopCounts;
}

/** Moves each pair of nodes toward a distance that is proportional to its hop count. */
function minimizeStress(nodes, neighborsByNode) {
  const pairs = nodes.flatMap((first, index) => {
    const hopCounts = computeHopCounts([first], neighborsByNode);
    return nodes
      .slice(0, index)
      .map((second) => ({ first, second, hopCount: hopCounts.get(second) }));
  });
  for (let iteration = 0; iteration < STRESS_ITERATION_COUNT; ++iteration) {
    const stepSize = 20 * 0.9 ** iteration;
    for (const { first, second, hopCount } of pairs) {
      const deltaX = first.position.x - second.position.x;
      const deltaY = first.position.y - second.position.y;
      const distance = Math.max(1, Math.sqrt(deltaX * deltaX + deltaY * deltaY));
      const error = distance - EDGE_LENGTH * (hopCount ?? 1);
      // Unconnected nodes have only a minimum distance.
      if (!hopCount && error > 0) continue;
      const scale = (Math.min(1, stepSize / (hopCount ?? 1) ** 2) * error) / (2 * distance);
      moveNode(first, -deltaX * scale, -deltaY * scale);
      moveNode(second, deltaX * scale, deltaY * scale);
    }
  }
}

/** `getMagnitude` maps the distance to a force, which is positive for repulsion. */
function addPairForce(first, second, getMagnitude) {
  const deltaX = first.position.x - second.position.x;
  const deltaY = first.position.y - second.position.y;
  const distance = Math.max(1, Math.sqrt(deltaX * deltaX + deltaY * deltaY));
  const scale = getMagnitude(distance) / distance;
  first.forceX += deltaX * scale;
  first.forceY += deltaY * scale;
  second.forceX -= deltaX * scale;
  second.forceY -= deltaY * scale;
}

const getRepulsion = (distance) => REPULSION / (distance * distance);
const getSpringForce = (distance) => STIFFNESS * (EDGE_LENGTH - distance);

function simulateForces(nodes, edges) {
  const bodies = nodes.map(({ position }) => ({ position, forceX: 0, forceY: 0 }));
  const bodyByNode = new Map(nodes.map((node, index) => [node, bodies[index]]));
  for (let iteration = 0; iteration < FORCE_ITERATION_COUNT; ++iteration) {
    bodies.forEach((body, index) => {
      body.forceX = -GRAVITY.x * body.position.x;
      body.forceY = -GRAVITY.y * body.position.y;
      for (let other = 0; other < index; ++other) addPairForce(body, bodies[other], getRepulsion);
    });
    for (const { source, target } of edges) {
      addPairForce(bodyByNode.get(source), bodyByNode.get(target), getSpringForce);
    }
    const maxStep = (EDGE_LENGTH / 8) * (1 - iteration / FORCE_ITERATION_COUNT);
    for (const body of bodies) {
      const scale = Math.min(2, maxStep / Math.hypot(body.forceX, body.forceY));
      moveNode(body, body.forceX * scale, body.forceY * scale);
    }
  }
}

function isClearOf(positions, { x, y }, clearance) {
  return positions.every((other) => (other.x - x) ** 2 + (other.y - y) ** 2 >= clearance ** 2);
}

/** Gives each node without a position the first free one on a spiral around a neighbor. */
function insertNodes(nodes, neighborsByNode) {
  const earlierPositions = nodes.flatMap((node) => node.position ?? []);
  const insertedPositions = [];
  for (const node of nodes.filter(({ position }) => !position)) {
    const neighbor = neighborsByNode.get(node).find((candidate) => candidate.position);
    const center = neighbor?.position ?? earlierPositions[0];
    for (let index = 0; !node.position; ++index) {
      const point = {
        x: center.x + SEARCH_STEP.x * Math.sqrt(index) * Math.cos(index * GOLDEN_ANGLE),
        y: center.y + SEARCH_STEP.y * Math.sqrt(index) * Math.sin(index * GOLDEN_ANGLE),
      };
      const isFree =
        isClearOf(earlierPositions, point, EARLIER_NODE_CLEARANCE) &&
        isClearOf(insertedPositions, point, INSERTED_NODE_CLEARANCE);
      if (isFree) node.position = point;
    }
    insertedPositions.push(node.position);
  }
}

/** Sets `position` on each node that lacks one. The other nodes do not move. */
export function computeLayout(nodes, edges) {
  const neighborsByNode = groupNeighbors(nodes, edges);
  if (nodes.some((node) => node.position)) return insertNodes(nodes, neighborsByNode);
  assignInitialPositions(nodes, neighborsByNode);
  minimizeStress(nodes, neighborsByNode);
  simulateForces(nodes, edges);
}
