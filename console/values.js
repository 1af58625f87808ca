// Query values. Numbers stay JSON.rawJSON objects, because a double cannot hold 64-bit integers.

import { formatVisibleString } from "./visible_text.js";

// The age_ms of an epoch whose age the gateway cannot measure.
const UNKNOWN_AGE_MS = 1e12;

export const supportsExactNumbers = "rawJSON" in JSON;

/** JSON.stringify writes each number of the result back as its source text. */
export function parseExactJson(text) {
  return JSON.parse(text, (_key, value, context) =>
    typeof value === "number" ? JSON.rawJSON(context.source) : value,
  );
}

/** For counts and durations, where rounding beyond 2^53 is harmless. */
export function convertToNumber({ rawJSON }) {
  return Number(rawJSON);
}

export function isMap(value) {
  return (
    typeof value === "object" && value !== null && !Array.isArray(value) && !JSON.isRawJSON(value)
  );
}

function hasNodeIdentity(value) {
  return (
    isMap(value) &&
    typeof value.label === "string" &&
    (typeof value.id === "string" || JSON.isRawJSON(value.id))
  );
}

export function isNode(value) {
  return hasNodeIdentity(value) && isMap(value.props) && Object.keys(value).length === 3;
}

export function isEdge(value) {
  return (
    isMap(value) &&
    typeof value.type === "string" &&
    hasNodeIdentity(value.from) &&
    hasNodeIdentity(value.to) &&
    isMap(value.props) &&
    Object.keys(value).length === 5
  );
}

/** The properties of a node or an edge as [name, value] pairs, with the id first if it has one. */
export function listProperties({ id, props }) {
  return [...(id === null ? [] : [["id", id]]), ...Object.entries(props ?? {})];
}

function formatEntries(entries) {
  return `{${entries.map(([name, value]) => `${name}: ${formatValue(value)}`).join(", ")}}`;
}

function formatElement(name, element) {
  const properties = listProperties(element);
  return properties.length > 0 ? `:${name} ${formatEntries(properties)}` : `:${name}`;
}

function isSameNode(left, right) {
  return left.label === right.label && formatValue(left.id) === formatValue(right.id);
}

function isEdgeBetween(edge, source, target) {
  return isSameNode(edge.from, source) && isSameNode(edge.to, target);
}

/** Whether `list` alternates between nodes and the edges that join them. */
function isPath(list) {
  const isValidElement = (element, index) => {
    if (index % 2 === 0) return isNode(element);
    const [previous, next] = [list[index - 1], list[index + 1]];
    if (!isEdge(element) || !isNode(next)) return false;
    return isEdgeBetween(element, previous, next) || isEdgeBetween(element, next, previous);
  };
  return list.length > 1 && list.every(isValidElement);
}

function formatNode(node) {
  return `(${formatElement(node.label, node)})`;
}

function formatPath(path) {
  const formatStep = (element, index) => {
    if (index % 2 === 0) return formatNode(element);
    const text = `-[${formatElement(element.type, element)}]-`;
    return isSameNode(element.from, path[index - 1]) ? `${text}>` : `<${text}`;
  };
  return path.map(formatStep).join("");
}

/** Formats a value in Cypher notation. An edge includes its endpoints, to show its direction. */
export function formatValue(value) {
  if (Array.isArray(value))
    return isPath(value) ? formatPath(value) : `[${value.map(formatValue).join(", ")}]`;
  if (isNode(value)) return formatNode(value);
  if (isEdge(value)) return formatPath([value.from, value, value.to]);
  return isMap(value) ? formatEntries(Object.entries(value)) : JSON.stringify(value);
}

/** Like formatValue, but a string is not quoted. */
export function formatPlainValue(value) {
  return typeof value === "string" ? value : formatValue(value);
}

/** Like formatPlainValue, but for display: no two strings look alike. */
export function formatVisibleValue(value) {
  return typeof value === "string" ? formatVisibleString(value) : formatValue(value);
}

/** Returns `index`, or the one before it if it is inside a surrogate pair. */
export function alignToCodePoint(text, index) {
  return text.codePointAt(index - 1) > 0xffff ? index - 1 : index;
}

export function truncateText(text, maxLength) {
  if (text.length <= maxLength) return text;
  return `${text.slice(0, alignToCodePoint(text, maxLength - 1))}…`;
}

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

/** Returns a function that measures the milliseconds since this call. */
export function startStopwatch() {
  // The monotonic clock may stop while the machine sleeps, and the wall clock may be set back.
  const [monotonicStart, wallStart] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - monotonicStart, Date.now() - wallStart);
}

export function formatAge(ageMs) {
  if (ageMs === null || ageMs >= UNKNOWN_AGE_MS) return "unknown";
  if (ageMs < 1000) return `${Math.ceil(ageMs)} ms`;
  const seconds = Math.floor(ageMs / 1000);
  if (seconds < 120) return `${seconds} s`;
  return seconds < 7200 ? `${Math.floor(seconds / 60)} min` : `${Math.floor(seconds / 3600)} h`;
}

/** Formats a label or an edge type for use in query text. */
export function quoteName(name) {
  return /^[A-Za-z_]\w*$/.test(name) ? name : `\`${name.replaceAll("`", "``")}\``;
}
