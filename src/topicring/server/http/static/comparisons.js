// A condition applies to a value as the list displays it, whether it is stored as a number or as
// text. A peer compares only within a type, so a condition can need one query for each type, and
// the page then tests the results itself.

import { createDateError, normalizeSign, readBound, readValue } from "./values.js";
import { NUMBER } from "./vector.js";

const ISO_DATE = /^(\d{4})-\d\d(?!\d)/;
const PERIOD = /^(\d{4}) ?[-–/] ?\d{4}$/;
const YEAR = /^\d{4}$/;
const DATE_AS_NUMBER = /^\d{6,}$|^\d\d?\.\d{4}$|^\d{4}\.\d\d?$/; // As in 20200601 or 06.2020.
const EXPONENT_FORM_START = /^-?[1-9](\.\d*)?(e[+-]?\d*)?$/; // As 1 starts 1e-7.
const YEAR_RANGE = { gte: 1000, lte: 9999 };
const NUMERIC_TEXT = { gte: "+", lt: ":" }; // It starts with a sign, a point or a digit.
const COMPARISONS = {
  gte: (left, right) => left >= right,
  gt: (left, right) => left > right,
  lte: (left, right) => left <= right,
  lt: (left, right) => left < right,
};

// `operands` has the user's text for each operator of one field; for `in` and `not_in`, a list.
// Returns alternatives, each a peer's `condition` and, if that admits too much, `testValue`.
export function planComparison(operands) {
  const [shared, asNumber, asText, numberTests] = [{}, {}, {}, []];
  let [mayBeNumber, hasNumber, hasDate] = [true, false, false];
  const prefix = operands.prefix && readValue(operands.prefix);
  for (const [operator, operand] of Object.entries(operands)) {
    if (operator === "words" || operator === "exists") {
      shared[operator] = operand;
      continue;
    }
    if (Array.isArray(operand)) {
      shared[operator] = operand.map(readValue).flatMap(listSpellings);
      continue;
    }
    const { text, isNumber, date } = operator === "prefix" ? {} : readBound(operand);
    if (operator === "prefix") {
      asText.prefix = prefix;
      if (/^-?\d*\.?\d*$/.test(prefix) || EXPONENT_FORM_START.test(prefix)) hasNumber = true;
      else mayBeNumber = false;
    } else if (isNumber) {
      hasNumber = true;
      asNumber[operator] = encodeNumber(text);
      numberTests.push((value) => {
        if (ISO_DATE.test(value) && DATE_AS_NUMBER.test(text)) throw createDateError(text);
        return COMPARISONS[operator](readNumber(value), readNumber(text));
      });
    } else if (date) {
      hasDate = true;
      asText[operator] = { time: text };
      // A stored year counts as its start, so 2015 is before 2015-06 but not before 2015-01-01.
      asNumber[operator] = date.year + (operator === "lte" || operator === "gt" || date.startsYear ? 0 : 1);
    } else {
      mayBeNumber = false;
      asText[operator] = { text };
    }
  }
  const textAlternative = { condition: { ...shared, ...asText } };
  if (numberTests.length) {
    textAlternative.condition = { ...NUMERIC_TEXT, ...textAlternative.condition };
    textAlternative.testValue = (value) => typeof value === "string" && numberTests.every((test) => test(value));
  }
  if (!(hasNumber || hasDate) || !mayBeNumber) return [textAlternative];
  const numberAlternative = { condition: { ...(hasDate && YEAR_RANGE), ...shared, ...asNumber } };
  if (prefix) {
    const isBound = isStorableNumber(prefix) && !EXPONENT_FORM_START.test(prefix);
    numberAlternative.condition[prefix.startsWith("-") ? "lte" : "gte"] ??= isBound ? encodeNumber(prefix) : 0;
  }
  if (prefix || hasDate) {
    const testDigits = (digits) => digits.startsWith(prefix ?? "") && (!hasDate || YEAR.test(digits));
    numberAlternative.testValue = (value) => testDigits(JSON.stringify(value));
  }
  return [numberAlternative, textAlternative];
}

export function listSpellings(text) {
  if (normalizeSign(text) !== text) return [text, ...listSpellings(normalizeSign(text))];
  if (/^(true|false)$/i.test(text)) return [text, text.toLowerCase() === "true"];
  // A leading zero or plus marks a code, such as 007.
  return isStorableNumber(text) && !/^(0\d|\+)|e.?\d{3}/i.test(text) ? [text, encodeNumber(text)] : [text];
}

// A peer refuses other numbers, and metadata can have their digits only as text.
function isStorableNumber(text) {
  if (!NUMBER.test(text)) return false;
  const getDigits = (number) => number.replace(/e.*|\D/gi, "").replace(/^0+|0+$/g, "");
  const spellings = [String(Number(text)), Number(text).toPrecision(17)];
  return /^-?\d+\.?0*$/.test(text) || spellings.map(getDigits).includes(getDigits(text));
}

// Returns a value that JSON.stringify writes with all the digits of `text`.
function encodeNumber(text) {
  const json = text.replace(/^\+?(-?)0*(?=\d)|^\+/, "$1").replace(/^(-?)\./, "$10.").replace(/\.(?!\d)/, "");
  return JSON.rawJSON?.(json) ?? Number(json);
}

// A date counts as its year, and 2000-2009 as its first. Other text is NaN, for which no comparison holds.
function readNumber(text) {
  if (/^-?\d+$/.test(text)) return BigInt(text);
  return Number(NUMBER.test(text) ? text : (ISO_DATE.exec(text) ?? PERIOD.exec(text))?.[1]);
}
