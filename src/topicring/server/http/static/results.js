// The list of results, its statistics, and the notices above it.

import { createElement, formatCount, formatNames, formatValue, getElement, showAlert } from "./format.js";

export function showAnswer({ results, partial, stats }, { milliseconds, hasFilter, origin, onLike }) {
  getElement("partial").hidden = !partial;
  const bound = stats.query_count > 1 ? "at least " : "";
  getElement("stats").textContent = [
    `${formatCount(results.length, partial ? "result" : "exact result")} in ${milliseconds} ms`,
    `${bound}${formatCount(stats.ranges_searched, "range")} searched`,
    `${bound}${formatCount(stats.peers_contacted, "peer")} contacted`,
  ].join(" · ");
  const emptyReason = hasFilter ? "No source matches the filters." : "This exchange has no sources yet.";
  showAlert("empty", results.length || partial ? "" : emptyReason);
  getElement("origin").hidden = !origin;
  getElement("origin-name").replaceChildren(...(origin ? createName(origin) : []));
  getElement("exports").hidden = !results.length;
  getElement("results").replaceChildren(...results.map((hit) => createResult(hit, onLike)));
}

export function clearAnswer(hint) {
  for (const id of ["partial", "empty", "origin", "exports"]) getElement(id).hidden = true;
  getElement("stats").textContent = hint;
  getElement("results").replaceChildren();
}

export function showFailure(error) {
  getElement("error").hidden = !error;
  getElement("error-message").textContent = error?.message ?? "";
  Object.assign(getElement("error-details"), { hidden: !error?.cause, open: false });
  getElement("error-cause").textContent = error?.cause ?? "";
  // The notice of an earlier "More like this" has the same button.
  getElement("leave-origin").hidden = !(error?.isOriginMissing && getElement("origin").hidden);
}

export function showMissingRanges(ranges) {
  const count = ranges.reduce((sum, range) => sum + range.descriptor_count, 0);
  const institutions = formatNames(ranges.flatMap((range) => range.institutions));
  const peers = formatNames(ranges.flatMap((range) => [...range.voters, ...range.learners]));
  const text = ranges.length
    ? `Up to about ${formatCount(count, "descriptor")} could not be searched. `
      + `Too few of their peers${institutions && `, run by ${institutions},`} could answer. They are held by ${peers}.`
    : "This peer does not know yet which peers hold them.";
  // A screen reader announces every change of an alert, and each refresh of the ring calls this.
  if (getElement("missing").textContent !== text) getElement("missing").textContent = text;
}

// On a narrow screen the answer is below the form, and after "More like this" it starts far above.
export function scrollToAnswer() {
  const { top } = getElement("answer").getBoundingClientRect();
  if (top < 0 || top > innerHeight / 3) getElement("answer").scrollIntoView();
}

function createResult(hit, onLike) {
  const { title, description: summary, _text_digest, ...others } = hit.metadata;
  const details = Object.entries(others)
    .map(([name, value]) => `${name}: ${formatValue(value)}`);
  const description = createElement("div", { className: "description" },
    ...createName(hit),
    createElement("span", { className: "summary" }, formatValue(summary ?? "")),
    createElement("span", { className: "muted" }, [hit.publisher, ...details].join(" · ")));
  const ranking = createElement("div", { className: "ranking" },
    createElement("span", { className: "muted" }, `distance ${hit.distance.toPrecision(3)}`),
    createElement("button", { type: "button", onclick: () => onLike(hit.id) }, "More like this"));
  return createElement("li", {}, description, ranking);
}

function createName({ source, metadata }) {
  const isLink = /^https?:\/\//i.test(source);
  const link = isLink ? { href: source, target: "_blank", rel: "noopener noreferrer" } : {};
  return [
    createElement("span", { className: "title" }, formatValue(metadata.title ?? "")),
    createElement(isLink ? "a" : "span", { className: "source", ...link }, source),
  ];
}
