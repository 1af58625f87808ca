// The cluster's health and each partition's lag, from GET /v1/status.

import { createDefinitions, createElement, createSvgElement, getElement } from "./dom.js";
import { formatAge, formatCount } from "./values.js";

const HISTORY_LENGTH = 60;
const CHART_HEIGHT = 20;
// The lag in epochs at the top of a chart, unless a sample is higher.
const MIN_CHART_RANGE = 10;
const MAX_STREAM_COUNT = 20;
// A selection holds back changed figures for this long, so that the text can be copied.
const MAX_SELECTION_HOLD_MS = 10_000;
const lagHistoryByPartition = new Map();
let shownProblems = { problems: [], time: 0 };

/** Epochs between the newest committed one and the replica's applied one; Infinity if down. */
function getReplicaLag(replica, status) {
  if (replica.state === "down") return Infinity;
  return Math.max(0, status.committed_epoch - replica.applied_epoch);
}

/** The lag that a majority of the voting replicas is within. */
function getPartitionLag(partition, status) {
  const voters = partition.replicas.filter((replica) => !replica.learner);
  const lags = voters.map((replica) => getReplicaLag(replica, status));
  return lags.sort((left, right) => left - right)[Math.floor(lags.length / 2)];
}

function createLagChart(history) {
  const range = Math.max(MIN_CHART_RANGE, ...history.filter(Number.isFinite));
  const points = history.map((lag, index) => [
    HISTORY_LENGTH - history.length + index,
    CHART_HEIGHT - 1 - (CHART_HEIGHT - 2) * Math.min(1, lag / range),
  ]);
  const viewBox = `0 0 ${HISTORY_LENGTH - 1} ${CHART_HEIGHT}`;
  const line = createSvgElement("polyline", { points: points.join(" ") });
  return createSvgElement(
    "svg",
    { viewBox, preserveAspectRatio: "none", "aria-hidden": true },
    line,
  );
}

function createReplicaBadge(replica, status) {
  const details = replica.state === "serving" ? [] : [replica.state];
  if (replica.learner) details.push("learner");
  if (replica.state !== "down") details.push(getReplicaLag(replica, status));
  return createElement(
    "span",
    { class: `badge ${replica.state}` },
    `${replica.node}: ${details.join(" ")}`,
  );
}

function createPartitionRow(partition, status) {
  const lag = getPartitionLag(partition, status);
  const history = [...(lagHistoryByPartition.get(partition.id) ?? []), lag].slice(-HISTORY_LENGTH);
  lagHistoryByPartition.set(partition.id, history);
  const isBlocking = status.blocking_partition === partition.id || !Number.isFinite(lag);
  const badges = partition.replicas.map((replica) => createReplicaBadge(replica, status));
  return createElement(
    "div",
    { class: isBlocking ? "partition blocking" : "partition" },
    createElement("span", {}, `Partition ${partition.id}`),
    createLagChart(history),
    createElement("strong", {}, Number.isFinite(lag) ? lag : "no quorum"),
    createElement("div", { class: "replicas" }, ...badges),
  );
}

/** Replacing an element would clear the selection in it. */
function showProblems(problems) {
  const list = getElement("problems");
  const time = performance.now();
  if (JSON.stringify(problems) !== JSON.stringify(shownProblems.problems)) {
    const isSelected = !getSelection().isCollapsed && getSelection().containsNode(list, true);
    if (isSelected && problems.length > 0 && time - shownProblems.time < MAX_SELECTION_HOLD_MS)
      return;
    list.replaceChildren(...problems.map((problem) => createElement("li", {}, problem)));
  }
  shownProblems = { problems, time };
}

function showHealth(text, state, problems) {
  const badge = getElement("health");
  // Each assignment is announced by screen readers.
  if (badge.textContent !== text) badge.textContent = text;
  badge.className = `badge ${state}`;
  showProblems(problems);
}

/** Those that lag most, and then those that advanced last. */
function describeStreams({ streams, stream_count }) {
  const entries = streams
    .toSorted((left, right) => right.lag_ms - left.lag_ms || left.idle_ms - right.idle_ms)
    .slice(0, MAX_STREAM_COUNT)
    .sort((left, right) => streams.indexOf(left) - streams.indexOf(right))
    .map((stream) => [stream.name, `lag ${formatCount(stream.lag_events, "event")}`]);
  if (streams.length <= MAX_STREAM_COUNT) return entries;
  return [...entries, ["…", `${formatCount(stream_count, "stream")} in all`]];
}

function showDetails(summary, partitionRows, streams) {
  getElement("cluster-summary").replaceChildren(...createDefinitions(summary));
  getElement("partitions").replaceChildren(...partitionRows);
  getElement("streams").replaceChildren(...createDefinitions(streams));
}

export function showStatus(status) {
  if (status.healthy) showHealth("Healthy", "serving", []);
  else showHealth(formatCount(status.problems.length, "problem"), "recovering", status.problems);
  showDetails(
    [
      ["Closed epoch", status.closed_epoch],
      ["Age", formatAge(status.age_ms)],
      ["Leader", status.leader ?? "none"],
    ],
    status.partitions.map((partition) => createPartitionRow(partition, status)),
    describeStreams(status),
  );
}

/** Removes the figures, so that old ones do not look current. */
export function showStatusError(error) {
  showHealth("Not connected", "down", [error.message]);
  showDetails([], [], []);
}
