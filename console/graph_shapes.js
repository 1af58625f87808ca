// The SVG elements of nodes and edges.

import { createSvgElement, setAttributes } from "./dom.js";
import { getColorClass } from "./schema_view.js";
import { formatPlainValue, truncateText } from "./values.js";

const NODE_RADIUS = 15;
const MAX_CAPTION_LENGTH = 20;
const PARALLEL_EDGE_SPACING = 26;

export function createNodeShape(node) {
  const caption = formatPlainValue(node.id);
  return createSvgElement(
    "g",
    {
      class: `node ${getColorClass(node.label)}`,
      role: "button",
      tabindex: 0,
      "aria-label": `${node.label} ${caption}`,
    },
    createSvgElement("title", {}, `${node.label} ${caption}`),
    createSvgElement("circle", { class: "change-ring", r: NODE_RADIUS + 2.5 }),
    createSvgElement("circle", { class: "disc", r: NODE_RADIUS }),
    createSvgElement(
      "text",
      { class: "caption", y: NODE_RADIUS + 16 },
      truncateText(caption, MAX_CAPTION_LENGTH),
    ),
    createSvgElement("text", { class: "degree", y: NODE_RADIUS + 28 }),
  );
}

export function updateDegreeCaption(shape, node) {
  const isRelevant = node.degrees && (node.isExpandable() || node.getDegreeDelta() !== 0);
  shape.lastChild.textContent = isRelevant ? node.formatDegree() : "";
}

export function positionNodeShape(shape, { position }) {
  shape.setAttribute("transform", `translate(${position.x} ${position.y})`);
}

export function createEdgeShape(edge) {
  const caption = createSvgElement("text", { dy: 3 }, truncateText(edge.type, MAX_CAPTION_LENGTH));
  const paths = ["hit-area", "line"].map((name) => createSvgElement("path", { class: name }));
  return createSvgElement("g", { class: "edge" }, ...paths, caption);
}

/** Sets `curvature` on each edge, so that edges between the same two nodes do not overlap. */
export function assignCurvatures(nodes, edges) {
  const indexByNode = new Map(nodes.map((node, index) => [node, index]));
  const countByPair = new Map();
  for (const edge of edges) {
    const [from, to] = [indexByNode.get(edge.source), indexByNode.get(edge.target)];
    const pair = `${Math.min(from, to)} ${Math.max(from, to)}`;
    const rank = countByPair.get(pair) ?? 0;
    countByPair.set(pair, rank + 1);
    const side = (rank % 2 === 0) === from < to ? 1 : -1;
    edge.curvature = PARALLEL_EDGE_SPACING * (from === to ? rank : side * Math.ceil(rank / 2));
  }
}

function getBoundaryPoint(center, toward) {
  const angle = Math.atan2(toward.y - center.y, toward.x - center.x);
  const radius = NODE_RADIUS + 4;
  return `${center.x + radius * Math.cos(angle)} ${center.y + radius * Math.sin(angle)}`;
}

function getLoopGeometry({ x, y }, curvature) {
  const size = 45 + curvature;
  const [left, right] = [-1, 1].map((side) => ({ x: x + side * size, y: y - 1.4 * size }));
  const [start, end] = [left, right].map((control) => getBoundaryPoint({ x, y }, control));
  return {
    path: `M${start} C${left.x} ${left.y} ${right.x} ${right.y} ${end}`,
    transform: `translate(${x} ${y - 1.1 * size})`,
  };
}

function getCurveGeometry(from, to, curvature) {
  const angle = Math.atan2(to.y - from.y, to.x - from.x);
  const [control, middle] = [curvature, curvature / 2].map((offset) => ({
    x: (from.x + to.x) / 2 - offset * Math.sin(angle),
    y: (from.y + to.y) / 2 + offset * Math.cos(angle),
  }));
  const degrees = (angle * 180) / Math.PI + (to.x < from.x ? 180 : 0);
  return {
    path: `M${getBoundaryPoint(from, control)} Q${control.x} ${control.y} ${getBoundaryPoint(to, control)}`,
    transform: `translate(${middle.x} ${middle.y}) rotate(${degrees})`,
  };
}

export function positionEdgeShape(shape, { source, target, curvature }) {
  const { path, transform } =
    source === target
      ? getLoopGeometry(source.position, curvature)
      : getCurveGeometry(source.position, target.position, curvature);
  for (const element of shape.querySelectorAll("path")) setAttributes(element, { d: path });
  setAttributes(shape.lastChild, { transform });
}
