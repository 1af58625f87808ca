// A result as a table, rendered one page at a time.

import { isolateText } from "./bidi.js";
import { createElement, getElement } from "./dom.js";
import { appendLongText } from "./long_text.js";
import { formatCount, formatPlainValue, formatValue } from "./values.js";

const PAGE_ROW_COUNT = 200;

function createCell(value) {
  const type = value === null ? "null" : JSON.isRawJSON(value) ? "number" : typeof value;
  const cell = createElement("td", { class: type });
  return appendLongText(cell, formatPlainValue(value), type === "string" ? isolateText : undefined);
}

export function showTable({ columns, rows, profile }) {
  const headings = columns.map((name) => createElement("th", { scope: "col" }, name));
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const body = createElement("tbody");
  const moreButton = createElement("button", { id: "more-rows", type: "button" });
  const appendPage = () => {
    const firstIndex = body.childElementCount;
    const page = rows.slice(firstIndex, firstIndex + PAGE_ROW_COUNT);
    body.append(...page.map((row) => createElement("tr", {}, ...row.map(createCell))));
    const remainingCount = rows.length - body.childElementCount;
    moreButton.textContent = `Show more (${formatCount(remainingCount, "row")} remaining)`;
    moreButton.hidden = remainingCount === 0;
  };
  moreButton.addEventListener("click", appendPage);
  appendPage();

  const view = getElement("table-view");
  view.replaceChildren(createElement("table", {}, head, body), moreButton);
  if (profile) {
    const { plan, ...counters } = profile;
    const lines = [formatValue(counters), plan].flat();
    view.append(createElement("pre", { id: "profile" }, lines.join("\n")));
  }
}
