// The filter fields of the form, as URL parameters and as a query's `filter`.

import { listSpellings, planComparison } from "./comparisons.js";
import { createElement, getElement } from "./format.js";
import { findAmbiguity, readField, readValue } from "./values.js";

const OPERATORS = {
  in: "is", not_in: "is not", gte: "≥", gt: ">", lte: "≤", lt: "<", prefix: "starts with",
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
  const [filter, operandsByField] = [{}, new Map()];
  const [publisher, prefix] = readFixedInputs(parameters);
  if (publisher) filter.publisher = readValue(publisher);
  if (prefix) filter.source = { prefix: readValue(prefix) };
  for (const [name, operator, text] of listConditions(parameters)) {
    if (!name && !text) continue;
    const field = readField(name);
    if (!name || !text) throw new Error("A condition needs both a field and a value.");
    if (!operandsByField.has(field)) operandsByField.set(field, {});
    const condition = operandsByField.get(field);
    if (operator === "in" || operator === "not_in") {
      (condition[operator] ??= []).push(text);
    } else if (Object.hasOwn(condition, operator)) {
      throw new Error(`“${field}” has two conditions with “${OPERATORS[operator]}”. Remove one.`);
    } else {
      condition[operator] = text;
    }
  }
  let alternatives = [{ filter, tests: [] }];
  for (const [field, operands] of operandsByField) {
    alternatives = planComparison(operands).flatMap(({ condition, testValue }) =>
      alternatives.map(({ filter, tests }) => ({
        filter: { ...filter, [`metadata.${field}`]: condition },
        tests: testValue ? [...tests, (hit) => [hit.metadata[field]].flat().some(testValue)] : tests,
      })));
    if (alternatives.length > 2 ** MAX_COMPARED_FIELD_COUNT) {
      throw new Error(`Compare at most ${MAX_COMPARED_FIELD_COUNT} fields with numbers or dates.`);
    }
  }
  return alternatives;
}

// Returns the values that may be typing mistakes: each is one unless a source passes its `filter`.
export function listAmbiguities(parameters) {
  const [publisher, prefix] = readFixedInputs(parameters);
  const conditions = listConditions(parameters)
    .filter(([, operator]) => ["in", "not_in", "prefix"].includes(operator))
    .map(([name, operator, text]) => [`metadata.${readField(name)}`, operator, text]);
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
