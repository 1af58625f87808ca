// A node's caption is shown whole or not at all, because a part of one id reads as another id.
// A box is {left, right, top, bottom} in graph coordinates.

import { GOLDEN_ANGLE } from "./graph_layout.js";
import { NODE_RADIUS, TEXT_LINES } from "./graph_shapes.js";

// Covers the change ring of a disc and the outline of a text, and separates adjacent captions.
const MARGIN = 5;
// Reserved for an edge count, which is read after the layout.
const MIN_RESERVED_WIDTH = 40;
const SEARCH_STEP = 9;

function createBox({ x, y }, width, top, bottom) {
  const halfWidth = width / 2 + MARGIN;
  return { left: x - halfWidth, right: x + halfWidth, top: y + top, bottom: y + bottom };
}

function createDiscBox(position) {
  return createBox(position, 2 * NODE_RADIUS, -NODE_RADIUS - MARGIN, NODE_RADIUS + MARGIN);
}

function overlapsAny({ left, right, top, bottom }, boxes) {
  return boxes.some(
    (box) => left < box.right && box.left < right && top < box.bottom && box.top < bottom,
  );
}

function isInside({ left, right, top, bottom }, box) {
  return left >= box.left && right <= box.right && top >= box.top && bottom <= box.bottom;
}

function listReservedBoxes({ position, textWidths }) {
  const width = Math.max(MIN_RESERVED_WIDTH, ...Object.values(textWidths));
  const textBox = createBox(position, width, TEXT_LINES.caption.top, TEXT_LINES.degree.bottom);
  return [createDiscBox(position), textBox];
}

/** Moves each node of the set `newNodes` along a spiral until it and its texts overlap nothing. */
export function separateNodes(nodes, newNodes) {
  const boxes = nodes.filter((node) => !newNodes.has(node)).flatMap(listReservedBoxes);
  for (const node of newNodes) {
    const { x, y } = node.position;
    for (let index = 1; listReservedBoxes(node).some((box) => overlapsAny(box, boxes)); ++index) {
      const [radius, angle] = [SEARCH_STEP * Math.sqrt(index), index * GOLDEN_ANGLE];
      node.position = { x: x + radius * Math.cos(angle), y: y + radius * Math.sin(angle) };
    }
    boxes.push(...listReservedBoxes(node));
  }
}

/** Hides each text that leaves `viewBox` or overlaps a disc, an earlier text or `overlayBox`. */
export function hideCoveredTexts(nodes, shapeByNode, viewBox, overlayBox) {
  const boxes = [overlayBox, ...nodes.map((node) => createDiscBox(node.position))];
  for (const [name, { top, bottom }] of Object.entries(TEXT_LINES)) {
    for (const node of nodes) {
      if (node.textWidths[name] === 0) continue;
      const box = createBox(node.position, node.textWidths[name], top, bottom);
      const isCovered = !isInside(box, viewBox) || overlapsAny(box, boxes);
      shapeByNode.get(node).querySelector(`.${name}`).classList.toggle("covered", isCovered);
      if (!isCovered) boxes.push(box);
    }
  }
}
