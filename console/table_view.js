// A result as a table, rendered one page at a time.

import { isolateText } from "./bidi.js";
import { createElement, getElement } from "./dom.js";
import { formatCount, formatPlainValue, formatValue, truncateText } from "./values.js";

const PAGE_ROW_COUNT = 200;
const MAX_CELL_LENGTH = 2000;

function createCell(value) {
  const type = value === null ? "null" : JSON.isRawJSON(value) ? "number" : typeof value;
  const text = formatPlainValue(value);
  const createCellWith = (shownText) =>
    createElement("td", { class: type }, type === "string" ? isolateText(shownText) : shownText);
  const cell = createCellWith(truncateText(text, MAX_CELL_LENGTH));
  if (text.length > MAX_CELL_LENGTH) {
    const button = createElement("button", { type: "button" }, "Show all");
    button.addEventListener("click", () => cell.replaceWith(createCellWith(text)));
    cell.append(" ", button);
  }
  return cell;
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
