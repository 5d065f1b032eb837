// The counts of values over the nearest descriptors, and the values that a click has selected.

import { fetchJson, parseJson } from "./api.js";
import { createElement, formatCount, formatValue, getElement } from "./format.js";

const FACET_K = 1000;
const MAX_FIELD_COUNT = 6;
const MAX_VALUE_COUNT = 8;
const MAX_VALUE_LENGTH = 60;

// Each is a filter with one key and its exact value.
export function listSelections(parameters) {
  return parameters.getAll("facet").map((text) => {
    try {
      return { ...parseJson(text) };
    } catch {
      throw new Error("The link is damaged. Remove the selected values.");
    }
  });
}

export function showSelections(texts) {
  getElement("selections").replaceChildren(...texts.map((text) => {
    const onclick = () => submitSelections(texts.filter((other) => other !== text));
    return createElement("span", {},
      createElement("input", { type: "hidden", name: "facet", value: text }),
      createElement("button", { type: "button", className: "small", title: "Remove", onclick },
        `${describeSelection(text)} ×`));
  }));
}

export function clearFacets() {
  getElement("facets").hidden = true;
}

// The list of results does not wait for this, and stays if it fails.
export async function showFacets({ vector, like }, alternatives, results, isLatest) {
  const facets = chooseFields(results);
  const fetchCounts = (k, filters) =>
    fetchJson("v1/facets", { vector, like, k, facets, filter: filters.length > 1 ? { any_of: filters } : filters[0] });
  const [tested, exact] = [true, false].map((isTested) =>
    alternatives.filter(({ tests }) => tests.length > 0 === isTested).map(({ filter }) => filter));
  let answer = null;
  try {
    // A peer cannot apply the page's own tests, so its counts are exact only if no row needs one.
    const untested = results.length && tested.length && await fetchCounts(1, tested);
    if (results.length && exact.length && !(untested.total || untested.partial)) {
      answer = await fetchCounts(FACET_K, exact);
    }
  } catch {
    answer = null;
  }
  if (!isLatest()) return;
  const groups = Object.entries(answer?.facets ?? {}).filter(([, counts]) => counts.length);
  getElement("facets").hidden = !groups.length;
  getElement("facet-scope").textContent = !answer ? ""
    : `In the nearest ${formatCount(answer.total, "descriptor")}${answer.partial ? " that could be searched" : ""}`;
  getElement("facet-groups").replaceChildren(...groups.map(createGroup));
}

// Returns the keys of the fields in which the results repeat a short value, most frequent first.
function chooseFields(results) {
  const valuesByName = new Map();
  for (const [name, value] of results.flatMap((hit) => Object.entries(hit.metadata))) {
    if (!valuesByName.has(name)) valuesByName.set(name, []);
    valuesByName.get(name).push(...[value].flat().filter((element) => element !== null));
  }
  const isShort = (value) => isSelectable(value) && formatValue(value).length <= MAX_VALUE_LENGTH;
  const names = [...valuesByName]
    .filter(([name, values]) => !["title", "description", "_text_digest"].includes(name)
      && values.every(isShort) && new Set(values).size < values.length)
    .sort(([, left], [, right]) => right.length - left.length)
    .slice(0, MAX_FIELD_COUNT - 1);
  return ["publisher", ...names.map(([name]) => `metadata.${name}`)];
}

function createGroup([key, counts]) {
  const selected = readSelections();
  const items = counts.slice(0, MAX_VALUE_COUNT).map(({ value, count }) => {
    const text = JSON.stringify({ [key]: value });
    const isSelected = selected.includes(text);
    const onclick = () =>
      submitSelections(isSelected ? selected.filter((other) => other !== text) : [...selected, text]);
    return createElement("li", {}, createElement("button",
      { type: "button", disabled: !isSelectable(value), ariaPressed: String(isSelected), onclick },
      createElement("span", {}, formatValue(value)), " ",
      createElement("span", { className: "muted" }, count.toLocaleString("en"))));
  });
  const remainder = counts.length - items.length;
  if (remainder) items.push(createElement("li", { className: "muted" }, `and ${formatCount(remainder, "other value")}`));
  return createElement("div", {}, createElement("h3", {}, formatKey(key)), createElement("ul", {}, ...items));
}

function describeSelection(text) {
  try {
    return Object.entries(parseJson(text)).map(([key, value]) => `${formatKey(key)}: ${formatValue(value)}`).join();
  } catch {
    return text;
  }
}

function readSelections() {
  return new FormData(getElement("topic")).getAll("facet");
}

function submitSelections(texts) {
  showSelections(texts);
  getElement("topic").requestSubmit();
}

const formatKey = (key) => key.replace(/^metadata\./, "");
const isSelectable = (value) => typeof value !== "object" || Boolean(JSON.isRawJSON?.(value));
