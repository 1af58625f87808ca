// Element construction. Strings become text nodes, so no value is ever parsed as markup.

import { isolateParts } from "./bidi.js";
import { escapeInvisibleCharacters } from "./visible_text.js";

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

export function getElement(id) {
  return document.getElementById(id);
}

export function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const child of children) {
    for (const part of typeof child === "string" ? isolateParts(child) : [child])
      element.append(part);
  }
  return setAttributes(element, attributes);
}

export function createButton(attributes, onClick, ...children) {
  const button = createElement("button", { type: "button", ...attributes }, ...children);
  button.addEventListener("click", onClick);
  return button;
}

export function createSvgElement(tag, attributes = {}, ...children) {
  const element = document.createElementNS(SVG_NAMESPACE, tag);
  for (const child of children)
    element.append(typeof child === "string" ? escapeInvisibleCharacters(child) : child);
  return setAttributes(element, attributes);
}

/** Returns the children of a <dl> for a list of [term, description] pairs. */
export function createDefinitions(entries) {
  return entries.flatMap(([term, description]) => [
    createElement("dt", {}, term),
    createElement("dd", {}, description),
  ]);
}
