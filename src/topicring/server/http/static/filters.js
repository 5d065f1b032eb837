// The filter fields of the form, as URL parameters and as a query's `filter`.

import { parseJson } from "./api.js";
import { createElement, getElement } from "./format.js";

const OPERATORS = {
  in: "is", not_in: "is not", gte: "≥", gt: ">", lte: "≤", lt: "<", prefix: "starts with",
};
const JSON_NUMBER = /^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d{1,2})?$/i;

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

export function buildFilter(parameters) {
  const filter = {};
  const [publisher, prefix] = ["publisher", "prefix"].map((name) => parameters.get(name)?.trim());
  if (publisher) filter.publisher = publisher;
  if (prefix) filter.source = { prefix };
  for (const [field, operator, text] of listConditions(parameters)) {
    if (!field && !text) continue;
    if (!field || !text) throw new Error("A condition needs both a field and a value.");
    const condition = (filter[`metadata.${field}`] ??= {});
    const isNumber = JSON_NUMBER.test(text);
    if (operator === "in" || operator === "not_in") {
      // The user cannot see whether a publisher stored 2015 as a number or as text.
      const isLiteral = isNumber || text === "true" || text === "false";
      (condition[operator] ??= []).push(text, ...(isLiteral ? [parseJson(text)] : []));
    } else if (Object.hasOwn(condition, operator)) {
      throw new Error(`“${field}” has two conditions with “${OPERATORS[operator]}”. Remove one.`);
    } else {
      condition[operator] = isNumber && operator !== "prefix" ? parseJson(text) : text;
    }
  }
  return filter;
}

function listConditions(parameters) {
  const [operators, values] = [parameters.getAll("operator"), parameters.getAll("value")];
  return parameters.getAll("field").map((field, index) =>
    [field.trim(), operators[index], values[index]?.trim()]);
}
