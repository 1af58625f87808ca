// A result as a table, rendered one page at a time.

import { isolateText } from "./bidi.js";
import { createElement, getElement } from "./dom.js";
import { appendLongText } from "./long_text.js";
import { MODE_PREFIX } from "./pattern_check.js";
import { formatCount, formatValue, formatVisibleValue } from "./values.js";

const PAGE_ROW_COUNT = 200;

function createCell(value) {
  const type = value === null ? "null" : JSON.isRawJSON(value) ? "number" : typeof value;
  const cell = createElement("td", { class: type });
  return appendLongText(
    cell,
    formatVisibleValue(value),
    type === "string" ? isolateText : undefined,
  );
}

/** The indentation of a plan's line is not data, so it needs no quotes. */
function createPlanCell(line) {
  return appendLongText(createElement("td", { class: "string" }), line);
}

export function showTable({ query }, { columns, rows, profile }) {
  const isPlan = !profile && MODE_PREFIX.test(query);
  const createRow = (row) =>
    createElement("tr", {}, ...row.map(isPlan ? createPlanCell : createCell));
  const headings = columns.map((name) => createElement("th", { scope: "col" }, name));
  const head = createElement("thead", {}, createElement("tr", {}, ...headings));
  const body = createElement("tbody");
  const moreButton = createElement("button", { id: "more-rows", type: "button" });
  const appendPage = () => {
    const firstIndex = body.childElementCount;
    const page = rows.slice(firstIndex, firstIndex + PAGE_ROW_COUNT);
    body.append(...page.map(createRow));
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
