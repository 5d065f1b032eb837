// The filter fields of the form, as URL parameters and as a query's `filter`.

import { listSpellings, planComparison } from "./comparisons.js";
import { listSelections } from "./facets.js";
import { createElement, getElement } from "./format.js";
import { findAmbiguity, readField, readValue } from "./values.js";

const OPERATORS = {
  in: "is", not_in: "is not", gte: "≥", gt: ">", lte: "≤", lt: "<", prefix: "starts with",
  words: "has words", exists: "is present", not_exists: "is missing",
};
const MAX_COMPARED_FIELD_COUNT = 4; // Each doubles the queries.

export function addCondition(field = "", operator = "in", value = "") {
  const options = Object.entries(OPERATORS).map(([name, label]) =>
    createElement("option", { value: name, selected: name === operator }, label));
  const fieldInput = createElement("input",
    { name: "field", value: field, placeholder: "field", ariaLabel: "Metadata field" });
  fieldInput.setAttribute("list", "field-names");
  const removeRow = () => {
    row.remove();
    getElement("topic").dispatchEvent(new Event("input"));
  };
  const row = createElement("div", { className: "condition" },
    fieldInput,
    createElement("select", { name: "operator", ariaLabel: "Operator" }, ...options),
    createElement("input", { name: "value", value, placeholder: "value", ariaLabel: "Value" }),
    createElement("button", { type: "button", ariaLabel: "Remove condition", onclick: removeRow }, "×"));
  getElement("conditions").append(row);
  return fieldInput;
}

export function showFilters(parameters) {
  getElement("publisher").value = parameters.get("publisher") ?? "";
  getElement("prefix").value = parameters.get("prefix") ?? "";
  getElement("any").checked = parameters.has("any");
  getElement("conditions").replaceChildren();
  for (const condition of listConditions(parameters)) addCondition(...condition);
  if (["publisher", "prefix", "field"].some((name) => parameters.get(name))) {
    getElement("filters").open = true;
  }
}

export function suggestFields(results) {
  const names = new Set(results.flatMap((hit) => Object.keys(hit.metadata)));
  getElement("field-names").replaceChildren(
    ...[...names].slice(0, 100).map((value) => createElement("option", { value })));
}

// Returns alternatives. A hit qualifies if it passes the `filter` and all `tests` of any.
export function buildFilter(parameters) {
  const [filter, operandsByKey] = [{}, new Map()];
  const [publisher, prefix] = readFixedInputs(parameters);
  if (publisher) filter.publisher = readValue(publisher);
  if (prefix) filter.source = { prefix: readValue(prefix) };
  for (const [name, operator, text] of listConditions(parameters)) {
    if (!name && !text) continue;
    const [key, isExistence] = [readKey(name), operator?.endsWith("exists")];
    if (!name || !(text || isExistence)) throw new Error("A condition needs both a field and a value.");
    if (!operandsByKey.has(key)) operandsByKey.set(key, {});
    const condition = operandsByKey.get(key);
    if (operator === "in" || operator === "not_in") {
      (condition[operator] ??= []).push(text);
    } else if (operator === "words") {
      if (!/[\p{L}\p{N}]/u.test(text)) throw new Error(`“${text}” has no word.`);
      condition.words = `${condition.words ?? ""} ${text}`.trim();
    } else if (Object.hasOwn(condition, isExistence ? "exists" : operator)) {
      throw new Error(`“${readField(name)}” has two conditions with “${OPERATORS[operator]}”. Remove one.`);
    } else if (isExistence) {
      condition.exists = operator === "exists";
    } else {
      condition[operator] = text;
    }
  }
  const plans = [...operandsByKey].map(([key, operands]) =>
    planComparison(operands).map(({ condition, testValue }) => ({
      filter: { [key]: condition },
      tests: testValue ? [(hit) => [getValue(hit, key)].flat().some(testValue)] : [],
    })));
  let alternatives = [{ filter, tests: [] }];
  for (const plan of parameters.has("any") && plans.length > 1 ? [unitePlans(plans.flat())] : plans) {
    alternatives = plan.flatMap((added) => alternatives.map(({ filter, tests }) =>
      ({ filter: { ...filter, ...added.filter }, tests: [...tests, ...added.tests] })));
    if (alternatives.length > 2 ** MAX_COMPARED_FIELD_COUNT) {
      throw new Error(`Compare at most ${MAX_COMPARED_FIELD_COUNT} fields with numbers or dates.`);
    }
  }
  const selections = listSelections(parameters);
  return alternatives.map(({ filter, tests }) => ({ filter: selections.reduce(intersectFilters, filter), tests }));
}

// The alternatives without tests need only one query.
function unitePlans(alternatives) {
  const filters = alternatives.filter(({ tests }) => !tests.length).map(({ filter }) => filter);
  return [{ filter: { any_of: filters }, tests: [] }, ...alternatives.filter(({ tests }) => tests.length)];
}

// A key occurs once in a filter, so its second condition goes into every alternative.
function intersectFilters(filter, added) {
  if (!Object.keys(added).some((key) => Object.hasOwn(filter, key))) return { ...filter, ...added };
  return { ...filter, any_of: (filter.any_of ?? [{}]).map((other) => intersectFilters(other, added)) };
}

// A name that starts with a slash is a JSON Pointer, unless it is in quotation marks.
function readKey(name) {
  return name.startsWith("/") ? `metadata${readField(name)}` : `metadata.${readField(name)}`;
}

function getValue({ metadata }, key) {
  const steps = key.startsWith("metadata.") ? [key.slice("metadata.".length)]
    : key.split("/").slice(1).map((step) => step.replaceAll("~1", "/").replaceAll("~0", "~"));
  return steps.reduce((value, step) => value?.[step], metadata);
}

// Returns the values that may be typing mistakes: each is one unless a source passes its `filter`.
export function listAmbiguities(parameters) {
  const [publisher, prefix] = readFixedInputs(parameters);
  const conditions = listConditions(parameters)
    .filter(([, operator]) => ["in", "not_in", "prefix"].includes(operator))
    .map(([name, operator, text]) => [readKey(name), operator, text]);
  return [["publisher", "in", publisher], ["source", "prefix", prefix], ...conditions]
    .map(([key, operator, text]) => ({
      error: text && findAmbiguity(text),
      filter: text && { [key]: operator === "prefix" ? { prefix: text } : { in: listSpellings(text) } },
    }))
    .filter(({ error }) => error);
}

function readFixedInputs(parameters) {
  return ["publisher", "prefix"].map((name) => parameters.get(name)?.trim());
}

function listConditions(parameters) {
  const [operators, values] = [parameters.getAll("operator"), parameters.getAll("value")];
  return parameters.getAll("field").map((field, index) =>
    [field.trim(), operators[index], values[index]?.trim()]);
}
