// The SVG elements of nodes and edges.

import { createSvgElement, setAttributes } from "./dom.js";
import { MAX_CAPTION_LENGTH } from "./graph_captions.js";
import { getColorClass } from "./schema_view.js";
import { formatVisibleValue, truncateText } from "./values.js";

export const NODE_RADIUS = 15;
/** The texts below a node's center, by class. The gap above them leaves room for an arrowhead. */
export const TEXT_LINES = {
  caption: { top: 27, baseline: 38, bottom: 42 },
  degree: { top: 42, baseline: 51, bottom: 55 },
};
const MAX_TITLE_LENGTH = 2000;

export function createNodeShape(node) {
  const caption = truncateText(formatVisibleValue(node.id), MAX_TITLE_LENGTH);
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
    ...Object.entries(TEXT_LINES).map(([name, { baseline }]) =>
      createSvgElement("text", { class: name, y: baseline }),
    ),
  );
}

function formatDegreeCaption(node) {
  if (!node.degrees) return node.isDeleted ? "" : `${node.getShownCount()} of ?`;
  return node.isExpandable() || node.getDegreeDelta() !== 0 ? node.formatDegree() : "";
}

export function updateCaptions(shape, node) {
  shape.querySelector(".caption").textContent = node.caption;
  shape.querySelector(".degree").textContent = formatDegreeCaption(node);
}

/** Returns the width of each of TEXT_LINES. */
export function measureTexts(shape) {
  const measureText = (name) => [name, shape.querySelector(`.${name}`).getComputedTextLength()];
  return Object.fromEntries(Object.keys(TEXT_LINES).map(measureText));
}

export function positionNodeShape(shape, { position }) {
  shape.setAttribute("transform", `translate(${position.x} ${position.y})`);
}

export function createEdgeShape(edge) {
  const caption = createSvgElement("text", { dy: 3 }, truncateText(edge.type, MAX_CAPTION_LENGTH));
  const paths = ["hit-area", "line"].map((name) => createSvgElement("path", { class: name }));
  return createSvgElement("g", { class: "edge" }, ...paths, caption);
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
