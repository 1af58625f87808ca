// Keeps right-to-left text from reordering the digits and punctuation beside it.

import { escapeInvisibleCharacters } from "./visible_text.js";

// The Unicode blocks of right-to-left scripts, and the right-to-left mark.
const RIGHT_TO_LEFT =
  "[\\u0590-\\u08ff\\u200f\\ufb1d-\\ufdff\\ufe70-\\ufefe\\u{10800}-\\u{10fff}\\u{1e800}-\\u{1efff}]";
const HAS_RIGHT_TO_LEFT = new RegExp(RIGHT_TO_LEFT, "u");
const STRING_OR_PHRASE = new RegExp(
  `("(?:[^"\\\\]|\\\\.)*"?|${RIGHT_TO_LEFT}+(?: +${RIGHT_TO_LEFT}+)*)`,
  "u",
);

/** Returns a child for an element that lays out `text` by itself, in its own direction. */
export function isolateText(text) {
  const escaped = escapeInvisibleCharacters(text);
  if (!HAS_RIGHT_TO_LEFT.test(text)) return escaped;
  const element = document.createElement("bdi");
  element.append(escaped);
  return element;
}

/** Returns children that lay out `text` from left to right, with each string and name isolated. */
export function isolateParts(text) {
  return (HAS_RIGHT_TO_LEFT.test(text) ? text.split(STRING_OR_PHRASE) : [text]).map(isolateText);
}
