// Text of any length. The layout of one long bidirectional paragraph would freeze the tab.

import { createButton, createElement } from "./dom.js";
import { alignToCodePoint, truncateText } from "./values.js";

const CHUNK_LENGTH = 2000;

function splitText(text) {
  const chunks = [];
  for (let begin = 0; begin < text.length; begin += chunks.at(-1).length)
    chunks.push(text.slice(begin, alignToCodePoint(text, begin + CHUNK_LENGTH)));
  return chunks;
}

/** Returns `element` with the start of `text`. `createChild` maps a part of `text` to a child. */
export function appendLongText(element, text, createChild = (part) => part) {
  const createChunk = (attributes, part) => createElement("span", attributes, createChild(part));
  element.append(...createChunk({}, truncateText(text, CHUNK_LENGTH)).childNodes);
  if (text.length <= CHUNK_LENGTH) return element;
  const showAll = () =>
    element.replaceChildren(
      ...splitText(text).map((part) => createChunk({ class: "text-chunk" }, part)),
    );
  element.append(" ", createButton({}, showAll, "Show all"));
  return element;
}
