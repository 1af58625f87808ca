// The state of each Kafka source, from GET /v1/sources.

import { createElement, getElement } from "./dom.js";
import { formatAge } from "./values.js";

const BADGE_CLASS_BY_STATE = { running: "serving", halted: "down" };

function describeSource({ halt, lag_ms }) {
  const lag = `lag ${formatAge(lag_ms)}`;
  if (halt?.offset === undefined) return lag;
  return `at partition ${halt.partition}, offset ${halt.offset} · ${lag}`;
}

function createSourceRow({ name, state, error }) {
  const badgeClass = BADGE_CLASS_BY_STATE[state] ?? "recovering";
  return createElement(
    "div",
    { class: "source" },
    createElement("strong", {}, name),
    " ",
    createElement("span", { class: `badge ${badgeClass}` }, state),
    createElement("div", { class: "source-position muted" }),
    error ? createElement("details", {}, createElement("summary", {}, "Cause"), error) : "",
  );
}

let shownStates = "";

export function showSources({ sources }) {
  getElement("sources").hidden = sources.length === 0;
  const list = getElement("source-list");
  // New rows would close an open cause and clear the selection in it.
  const states = JSON.stringify(sources.map(({ name, state, error }) => [name, state, error]));
  if (states !== shownStates) list.replaceChildren(...sources.map(createSourceRow));
  shownStates = states;
  list
    .querySelectorAll(".source-position")
    .forEach((element, index) => (element.textContent = describeSource(sources[index])));
}
