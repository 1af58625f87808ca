// The properties, edge counts and actions of the selected node or edge.

import { isolateText } from "./bidi.js";
import { createButton, createDefinitions, createElement, getElement } from "./dom.js";
import { CHANGE_CAPTIONS, GraphNode } from "./graph_elements.js";
import { appendLongText } from "./long_text.js";
import { createLabelCaption } from "./schema_view.js";
import { formatVisibleValue, listProperties } from "./values.js";

function createValue(tag, value = null) {
  const attributes = value === null ? { class: "muted" } : {};
  return appendLongText(createElement(tag, attributes), formatVisibleValue(value), isolateText);
}

function listPropertyRows(element) {
  const values = new Map(listProperties(element));
  const baselineValues = new Map(Object.entries(element.baselineProps ?? {}));
  const changedNames = element.listChangedProperties();
  return [...new Set([...values.keys(), ...changedNames])].map((name) => {
    if (!changedNames.includes(name)) return [name, createValue("span", values.get(name))];
    const versions = [
      createValue("del", baselineValues.get(name)),
      createValue("ins", values.get(name)),
    ];
    return [name, createElement("span", {}, ...versions)];
  });
}

function listEndpointRows({ from, to }) {
  return Object.entries({ from, to }).map(([name, { label, id }]) => [
    name,
    createElement("span", {}, createLabelCaption(label), " ", createValue("span", id)),
  ]);
}

function createNodeControls(node, { isExpanded, onExpand, onCollapse }) {
  const patterns = [...(node.degrees?.keys() ?? [])].filter(
    (pattern) => node.getDegree(pattern) > 0 || node.getDegreeDelta(pattern) !== 0,
  );
  const createExpandButton = (attributes, pattern, ...children) => {
    const button = createButton(attributes, () => onExpand(pattern), ...children);
    button.disabled = !node.isExpandable(pattern);
    return button;
  };
  const createPatternButton = (pattern, index) =>
    createExpandButton(
      { id: `expand-pattern-${index}`, class: "edge-group", title: "Expand only these edges" },
      pattern,
      createElement("span", {}, pattern.replace("[r:", "[:").replace("(m:", "(:")),
      " ",
      createElement("span", {}, node.formatDegree(pattern)),
    );
  const expandButton = createExpandButton({ id: "expand-node" }, undefined, "Expand");
  const collapseButton = createButton({ id: "collapse-node" }, onCollapse, "Collapse");
  collapseButton.disabled = !isExpanded;
  return [
    createElement("h2", {}, node.degrees ? `Edges shown: ${node.formatDegree()}` : "Edges"),
    ...patterns.map(createPatternButton),
    createElement("div", { class: "toolbar" }, expandButton, collapseButton),
  ];
}

/** Hides the panel if `element` is null. `nodeActions` is {isExpanded, onExpand, onCollapse}. */
export function showInspector(element, nodeActions) {
  const panel = getElement("inspector");
  panel.hidden = !element;
  if (!element) return;
  const isNode = element instanceof GraphNode;
  const title = createElement("div", { class: "toolbar" });
  title.append(
    createElement("strong", {}, isNode ? createLabelCaption(element.label) : element.type),
  );
  const change = element.getChange();
  if (change)
    title.append(createElement("span", { class: `badge ${change}` }, CHANGE_CAPTIONS[change]));
  const rows = [...(isNode ? [] : listEndpointRows(element)), ...listPropertyRows(element)];
  const focusedId = panel.contains(document.activeElement) ? document.activeElement.id : "";
  panel.replaceChildren(
    title,
    createElement("dl", {}, ...createDefinitions(rows)),
    ...(isNode ? createNodeControls(element, nodeActions) : []),
  );
  if (focusedId) getElement(focusedId)?.focus();
}
