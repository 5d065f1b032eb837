// A condition applies to a value as the list displays it, whether it is stored as a number or as
// text. A peer compares only within a type, so a condition can need one query for each type, and
// the page then tests the results itself.

import { NUMBER } from "./vector.js";

const ISO_DATE = /^(\d{4})-\d\d(?!\d)/;
const YEAR = /^\d{4}$/;
const PERIOD_START = /^(\d{4}(?:-\d\d)*?)(-01){0,2}(T00)?$/;
const TRAILING_TIME_ZEROS = /(:00)*(\.0+)?$|(?<=\.\d+)0+$/;
const EXPONENT_FORM_START = /^-?[1-9](\.\d*)?(e[+-]?\d*)?$/; // As 1 starts 1e-7.
const YEAR_RANGE = { gte: 1000, lte: 9999 };
const NUMERIC_TEXT = { gte: "+", lt: ":" }; // It starts with a sign, a point or a digit.
const DATE_TEXT = { gte: "0", lt: ":" }; // It starts with a digit, unlike "unknown".
const LAST_CHARACTER = "\u{10ffff}";
const COMPARISONS = {
  gte: (left, right) => left >= right,
  gt: (left, right) => left > right,
  lte: (left, right) => left <= right,
  lt: (left, right) => left < right,
};

// `operands` has the user's text for each operator of one field; for `in` and `not_in`, a list.
// Returns alternatives, each a peer's `condition` and, if that admits too much, `testValue`.
export function planComparison(operands) {
  const [shared, asNumber, asText, numberTests, timeTests] = [{}, {}, {}, [], []];
  let [mayBeNumber, hasNumber, hasDate] = [true, false, false];
  for (const [operator, operand] of Object.entries(operands)) {
    const text = operator in COMPARISONS ? normalizeSign(operand) : operand;
    if (Array.isArray(text)) {
      shared[operator] = text.flatMap(listSpellings);
    } else if (operator === "prefix") {
      asText.prefix = text;
      if (/^-?\d*\.?\d*$/.test(text) || EXPONENT_FORM_START.test(text)) hasNumber = true;
      else mayBeNumber = false;
    } else if (NUMBER.test(text)) {
      hasNumber = true;
      asNumber[operator] = encodeNumber(text);
      numberTests.push((value) => COMPARISONS[operator](readNumber(value), readNumber(text)));
    } else if (/^[+-]?\d[\d.]*(,[\d.]+)+$/.test(text)) {
      throw new Error(`Write “${text}” with a decimal point and without thousands separators.`);
    } else if (ISO_DATE.test(text)) {
      hasDate = true;
      const isPeriodEnd = operator === "lte" || operator === "gt";
      // A stored year, month or day counts as its start, so 2015 is not before 2015-01-01.
      const bound = isPeriodEnd ? normalizeTime(text) + LAST_CHARACTER
        : normalizeTime(text).replace(TRAILING_TIME_ZEROS, "").replace(PERIOD_START, "$1");
      asText[operator] = bound;
      asNumber[operator] = readNumber(text) + (isPeriodEnd || YEAR.test(bound) ? 0 : 1);
      if (bound.includes("T")) { // A time has several spellings, so the peer admits the whole day.
        asText[operator] = bound.split("T")[0] + (operator.startsWith("l") ? LAST_CHARACTER : "");
        timeTests.push((value) => COMPARISONS[operator](normalizeTime(value), bound));
      }
    } else {
      mayBeNumber = false;
      asText[operator] = text;
    }
  }
  const textAlternative = { condition: { ...(hasDate && DATE_TEXT), ...shared, ...asText } };
  const textTests = [...timeTests, ...numberTests];
  if (numberTests.length) {
    textAlternative.condition = { ...NUMERIC_TEXT, ...textAlternative.condition };
    if (hasDate) textTests.push((value) => ISO_DATE.test(value) || YEAR.test(value));
  }
  if (textTests.length) {
    textAlternative.testValue = (value) => typeof value === "string" && textTests.every((test) => test(value));
  }
  if (!(hasNumber || hasDate) || !mayBeNumber) return [textAlternative];
  const numberAlternative = { condition: { ...(hasDate && YEAR_RANGE), ...shared, ...asNumber } };
  if (operands.prefix) {
    const isBound = isStorableNumber(operands.prefix) && !EXPONENT_FORM_START.test(operands.prefix);
    const bound = isBound ? encodeNumber(operands.prefix) : 0;
    numberAlternative.condition[operands.prefix.startsWith("-") ? "lte" : "gte"] ??= bound;
  }
  if (operands.prefix || hasDate) {
    const testDigits = (digits) => digits.startsWith(operands.prefix ?? "") && (!hasDate || YEAR.test(digits));
    numberAlternative.testValue = (value) => testDigits(JSON.stringify(value));
  }
  return [numberAlternative, textAlternative];
}

function normalizeSign(text) {
  const ascii = text.replace(/[\u2212\u2013]/g, "-");
  return NUMBER.test(ascii.replaceAll(",", "")) || ISO_DATE.test(ascii) ? ascii : text;
}

function normalizeTime(text) {
  return text.replace(" ", "T").replace(/(Z|\+00:00)$/, "");
}

function listSpellings(text) {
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

// A date counts as its year. Other text is NaN, for which no comparison holds.
function readNumber(text) {
  if (/^-?\d+$/.test(text)) return BigInt(text);
  return Number(NUMBER.test(text) ? text : ISO_DATE.exec(text)?.[1]);
}
