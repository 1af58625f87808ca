// The list of labels and edge types, and the color of each label.

import { createButton, createDefinitions, createElement, getElement } from "./dom.js";
import { quoteName } from "./values.js";

const COLOR_COUNT = 8;
const colorIndexByLabel = new Map();
let displayedSchemaText = "";

export function getColorClass(label) {
  if (!colorIndexByLabel.has(label)) colorIndexByLabel.set(label, colorIndexByLabel.size);
  return `color-${colorIndexByLabel.get(label) % COLOR_COUNT}`;
}

export function createLabelCaption(label) {
  return createElement("span", { class: `label-caption ${getColorClass(label)}` }, label);
}

function createEntry(caption, query, { id, props = {}, endpoints = [] }, runQuery) {
  const button = createButton({ title: query }, () => runQuery(query), caption);
  const properties = Object.entries(id ? { id, ...props } : props);
  return createElement(
    "div",
    { class: "schema-entry" },
    button,
    ...endpoints.map(([from, to]) => createElement("div", { class: "endpoints" }, from, " → ", to)),
    createElement("dl", {}, ...createDefinitions(properties)),
  );
}

function showEntries(id, entries) {
  const placeholder = createElement("p", { class: "muted" }, "None declared");
  getElement(id).replaceChildren(...(entries.length > 0 ? entries : [placeholder]));
}

/** A click on an entry calls `runQuery` with the text of a query for a sample. */
export function showSchema(schema, runQuery) {
  // Rebuilding an unchanged list would remove the keyboard focus.
  if (displayedSchemaText === JSON.stringify(schema)) return;
  displayedSchemaText = JSON.stringify(schema);
  showEntries(
    "schema-labels",
    Object.entries(schema.nodes ?? {}).map(([label, definition]) =>
      createEntry(
        createLabelCaption(label),
        `MATCH (n:${quoteName(label)}) RETURN n LIMIT 25`,
        definition,
        runQuery,
      ),
    ),
  );
  showEntries(
    "schema-types",
    Object.entries(schema.edges ?? {}).map(([type, definition]) =>
      createEntry(
        type,
        `MATCH (a)-[r:${quoteName(type)}]->(b) RETURN a, r, b LIMIT 25`,
        definition,
        runQuery,
      ),
    ),
  );
}
