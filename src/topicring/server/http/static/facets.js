// The counts of values over the nearest descriptors, and the values that a click has selected.

import { parseJson } from "./api.js";
import { createElement, formatCount, formatValue, getElement, showAlert } from "./format.js";
import { fetchAnswer } from "./search.js";

const FACET_K = 1000;
const MAX_FIELD_COUNT = 6;
const MAX_VALUE_COUNT = 8;
const MORE_VALUE_COUNT = 50;
const MAX_VALUE_LENGTH = 60;

// Each is a filter with one key, and its exact value or the list `in`.
export function listSelections(parameters) {
  return parameters.getAll("facet").map((text) => {
    try {
      return { ...parseJson(text) };
    } catch {
      throw new Error("The link is damaged. Remove the selected values.");
    }
  });
}

// They stand above the list, because on a phone the form is then off screen.
export function showSelections(texts) {
  getElement("selection-inputs").replaceChildren(
    ...texts.map((text) => createElement("input", { type: "hidden", name: "facet", value: text })));
  getElement("selections").replaceChildren(...texts.map((text) => {
    const onclick = () => {
      submitSelections(texts.filter((other) => other !== text));
      getElement("search").focus({ preventScroll: true }); // This button is gone.
    };
    return createElement("button", { type: "button", className: "small", title: "Remove", onclick },
      `${describeSelection(text)} ×`);
  }));
}

export function clearFacets() {
  getElement("facets").hidden = true;
}

// The counts of the previous search stay, dimmed, so that the page does not jump.
export function markOutdatedFacets() {
  getElement("facets").ariaBusy = "true";
}

// The list of results does not wait for this, and stays if it fails. The page counts by itself, since
// a peer can neither apply its tests nor count sources.
export async function showFacets({ vector, like, distinct }, alternatives, results, isLatest) {
  const names = chooseFields(results);
  const testedNames = alternatives.flatMap(({ filter, tests }) => tests.length ? Object.keys(filter) : [])
    .flatMap(listTopLevelNames);
  const query = { vector, like, k: FACET_K, fields: [...new Set([...names, ...testedNames])] };
  let [groups, scope, problem] = [[], "", ""];
  try {
    if (results.length) {
      const answer = await fetchAnswer(query, alternatives);
      groups = ["publisher", ...names.map((name) => `metadata.${name}`)]
        .map((key) => [key, countValues(key, answer.results, distinct ?? "id")]);
      scope = `In the nearest ${formatCount(answer.results.length, "descriptor")}`;
      if (answer.partial) problem = "These counts are partial, because part of the index did not answer.";
    }
  } catch (error) {
    problem = `The values could not be counted. ${error.message}`;
  }
  if (!isLatest()) return;
  Object.assign(getElement("facets"), { hidden: !results.length, ariaBusy: "false" });
  getElement("facet-scope").textContent = scope;
  showAlert("facet-problem", problem);
  const focusedKey = getElement("facets").contains(document.activeElement) && document.activeElement.value;
  getElement("facet-groups").replaceChildren(...groups.filter(([, counts]) => counts.length).map(createGroup));
  if (!focusedKey) return;
  const buttons = [...getElement("facets").querySelectorAll("button")];
  (buttons.find(({ value }) => value === focusedKey) ?? getElement("search")).focus({ preventScroll: true });
}

function listTopLevelNames(key) {
  if (key.startsWith("metadata.")) return [formatKey(key)];
  return key.startsWith("metadata/") ? [key.split("/")[1].replaceAll("~1", "/").replaceAll("~0", "~")] : [];
}

// Values that are displayed alike share a count, as in a condition. It is of different `hit[unit]`.
function countValues(key, hits, unit) {
  const entries = new Map();
  for (const hit of hits) {
    const name = formatKey(key);
    const field = key === "publisher" ? hit.publisher : Object.hasOwn(hit.metadata, name) ? hit.metadata[name] : null;
    for (const value of [field].flat().filter((element) => element !== null)) {
      const label = formatValue(value);
      if (!entries.has(label)) entries.set(label, { label, values: new Map(), units: new Set() });
      entries.get(label).values.set(JSON.stringify(value), value);
      entries.get(label).units.add(hit[unit]);
    }
  }
  return [...entries.values()]
    .map(({ label, values, units }) => ({ label, values: [...values.values()], count: units.size }))
    .sort((left, right) => right.count - left.count || (left.label > right.label) - (left.label < right.label));
}

// Returns the names of the fields in which the results repeat a short value, most frequent first.
function chooseFields(results) {
  const valuesByName = new Map();
  for (const [name, value] of results.flatMap((hit) => Object.entries(hit.metadata))) {
    if (!valuesByName.has(name)) valuesByName.set(name, []);
    valuesByName.get(name).push(...[value].flat().filter((element) => element !== null));
  }
  const isShort = (value) => isSelectable(value) && formatValue(value).length <= MAX_VALUE_LENGTH;
  return [...valuesByName]
    .filter(([name, values]) => !["title", "description", "_text_digest"].includes(name)
      && values.every(isShort) && new Set(values).size < values.length)
    .sort(([, left], [, right]) => right.length - left.length)
    .slice(0, MAX_FIELD_COUNT - 1).map(([name]) => name);
}

function createGroup([key, counts]) {
  const selected = readSelections();
  const items = counts.map(({ label, values, count }) => {
    const spellings = values.filter(isSelectable).sort((left, right) => (typeof left).localeCompare(typeof right));
    const text = JSON.stringify({ [key]: spellings.length > 1 ? { in: spellings } : values[0] });
    const isSelected = selected.includes(text);
    const onclick = () =>
      submitSelections(isSelected ? selected.filter((other) => other !== text) : [...selected, text]);
    const state = { value: text, disabled: !values.every(isSelectable), ariaPressed: String(isSelected) };
    return () => createElement("li", {}, createElement("button", { type: "button", ...state, onclick },
      createElement("span", {}, label.trim() ? label : JSON.stringify(label)), " ",
      createElement("span", { className: "muted" }, count.toLocaleString("en"))));
  });
  const list = createElement("ul");
  const appendItems = (count) => {
    list.append(...items.splice(0, count).map((createItem) => createItem()));
    if (!items.length) return;
    const onclick = () => {
      const last = list.lastChild.previousSibling;
      list.lastChild.remove();
      appendItems(MORE_VALUE_COUNT);
      last.nextSibling.firstChild.focus();
    };
    list.append(createElement("li", {}, createElement("button", { type: "button", className: "muted", onclick },
      `and ${formatCount(items.length, "other value")}`)));
  };
  appendItems(MAX_VALUE_COUNT);
  return createElement("div", {}, createElement("h3", {}, formatKey(key)), list);
}

function describeSelection(text) {
  try {
    return Object.entries(parseJson(text)).map(([key, value]) => `${formatKey(key)}: ${formatValue(value?.in?.[0] ?? value)}`).join();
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
