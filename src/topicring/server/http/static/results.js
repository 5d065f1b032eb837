// The list of results, its statistics, and the notice of a partial answer.

import { createElement, formatCount, formatRange, getElement, showAlert } from "./format.js";

export function showAnswer({ results, partial, missing_ranges, stats }, milliseconds, onLike) {
  showAlert("error", "");
  getElement("partial").hidden = !partial;
  getElement("missing").textContent =
    `Missing ranges: ${missing_ranges.map(formatRange).join(", ")}`;
  getElement("stats").textContent = [
    `${formatCount(results.length, partial ? "result" : "exact result")} in ${milliseconds} ms`,
    `${formatCount(stats.ranges_searched, "range")} searched`,
    `${formatCount(stats.peers_contacted, "peer")} contacted`,
  ].join(" · ");
  getElement("results").replaceChildren(...results.map((hit) => createResult(hit, onLike)));
}

export function showFailure(message) {
  showAlert("error", message);
  getElement("partial").hidden = true;
  getElement("stats").replaceChildren();
  getElement("results").replaceChildren();
}

function createResult(hit, onLike) {
  const { title, ...fields } = hit.metadata;
  const details = Object.entries(fields).map(([name, value]) => `${name}: ${formatValue(value)}`);
  const description = createElement("div", { className: "description" },
    createElement("span", { className: "title" }, formatValue(title ?? "")),
    createSource(hit.source),
    createElement("span", { className: "muted" }, [hit.publisher, ...details].join(" · ")));
  const ranking = createElement("div", { className: "ranking" },
    createElement("span", { className: "muted" }, `distance ${hit.distance.toPrecision(3)}`),
    createElement("button", { type: "button", onclick: () => onLike(hit.id) }, "More like this"));
  return createElement("li", {}, description, ranking);
}

function createSource(source) {
  const isLink = /^https?:\/\//i.test(source);
  const link = isLink ? { href: source, target: "_blank", rel: "noopener noreferrer" } : {};
  return createElement(isLink ? "a" : "span", { className: "source", ...link }, source);
}

function formatValue(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}
