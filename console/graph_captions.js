// Short captions that tell the nodes of one label apart.

import { alignToCodePoint, formatVisibleValue, truncateText } from "./values.js";

export const MAX_CAPTION_LENGTH = 20;
const PREFIX_LENGTH = 8;
// Of the common text before the first difference.
const CONTEXT_LENGTH = 3;

function formatId({ id }) {
  return formatVisibleValue(id);
}

function listCollisions(nodes) {
  const groups = Map.groupBy(nodes, ({ label, caption }) => JSON.stringify([label, caption]));
  return [...groups.values()].filter((group) => group.length > 1);
}

function countCommonCharacters([first, ...others]) {
  let count = 0;
  while (count < first.length && others.every((text) => text[count] === first[count])) ++count;
  return count;
}

/** Sets `caption` on each node. Long ids with a common start show where they differ. */
export function assignCaptions(nodes) {
  for (const node of nodes) node.caption = truncateText(formatId(node), MAX_CAPTION_LENGTH);
  for (const group of listCollisions(nodes)) {
    const texts = group.map(formatId);
    const index = countCommonCharacters(texts) - CONTEXT_LENGTH;
    if (index < PREFIX_LENGTH) continue;
    texts.forEach((text, textIndex) => {
      const rest = text.slice(alignToCodePoint(text, index));
      group[textIndex].caption =
        truncateText(text, PREFIX_LENGTH) + truncateText(rest, MAX_CAPTION_LENGTH - PREFIX_LENGTH);
    });
  }
  for (const group of listCollisions(nodes))
    group.forEach((node, index) => (node.caption += ` (${index + 1})`));
}
