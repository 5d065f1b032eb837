// Reads the text of a filter's input. A typing mistake would be a valid condition with the wrong
// results, so it is refused. Text in quotation marks is never taken for one.

import { NUMBER } from "./vector.js";

const QUOTED = /^(?:"(.*)"|'(.*)'|`(.*)`|[“„](.*)[”“]|‘(.*)’|«(.*)»)$/s;
const ISO_TIME = new RegExp(String.raw`^(\d{4}-\d\d)(?:(-\d\d)(?:[T ]([01]\d|2[0-3])`
  + String.raw`(?:(:[0-5]\d)(?:(:[0-5]\d|:60)(\.\d+)?)?)?(?:Z| ?([+-]\d\d)(?::?(\d\d))?)?)?)?$`, "i");
// A bound with digits is text only if it is one word that starts with a letter, as B12 is.
const CODE = /^\p{L}\S*$/u;
const MONTH = "(jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)";
const NAMED_DATE = new RegExp([
  String.raw`^(\p{L}{3,}\.?|[QH]\d)[-/](\d\d?[-/])?\d{4}$`,
  String.raw`^${MONTH}([-/.]?\d\d|\.?$)`,
  String.raw`^(now|today|yesterday|tomorrow)([-+/].*)?$|^(last|this|next) (week|month|year)$`,
].join("|"), "iu");

const DATE_ADVICE = "Write a date as 2020-06-01, and a time as 2020-06-01T12:00:00Z.";
const NUMBER_ADVICE = "Write a number as 10000.5, with a decimal point and without thousands separators or a unit.";
// The first pattern that occurs in a value names what it probably means.
const ADVICE = [
  [/([,;&|]\s|\s)[\w.]+\s*!?[=<>≠≤≥]|^[^?]*[,;&|][\w.]+!?[=<>]/, "Add a condition for each field."],
  [/^\d{4}-\d\d-\d\d[T ]\d/i, "To match a time in any spelling, use ≥ and ≤."],
  [/^\d{4}([-/.])\d\d?\1\d\d?$|^\d\d?([-/.]) ?\d\d?\2 ?\d{2,4}\b|\d\.? \p{L}{3,}\.? \d{4}$|\d, \d{4}$/u, DATE_ADVICE],
  [new RegExp(String.raw`^${MONTH}[-/., ]*\d{4}$`, "i"), DATE_ADVICE],
  [/^[-+−]?[\d.]+([\s,'’_][\d.]+)+$|^\d+(\.\d{3}){2,}$|^[$€£+][\d.]+$/, NUMBER_ADVICE],
  [/^[\d.-]+(\.\.|\sto\s|\s-\s|–)|^\d{4}[-:]\d{4}$|^\d+\+$/, "For a range, use ≥ and ≤."],
  [/[,;|]|\s(OR|AND)\s|^[[(]|^\S+\s(or|and)\s\S+$/, "Give one value in each condition."],
  [/\*|^%|\D%$/, "There are no wildcards, but there is “starts with”."],
  [/^not\s/i, "To exclude a value, use “is not”."],
  [/^(null|none|nan)$/i, "A null or a missing field matches “is missing”."],
];

export function readField(input) {
  if (!QUOTED.test(input) && /[=<>≠≤≥]|^metadata\.|^["'`“„‘«]|[:!~]$/.test(input)) {
    throw createError(input, "is not a field", "Write only its name, as the list shows it.");
  }
  return removeQuotes(input);
}

export function readValue(input) {
  if (!QUOTED.test(input) && /^[=<>!~^≠≤≥"'`“„‘«]/.test(input)) {
    throw createError(input, "is not a value", "Leave out its first sign, and choose an operator in the menu.");
  }
  return removeQuotes(input);
}

// Returns the `text` of a comparison's bound, and `isNumber` or its `date` if it is one of those.
export function readBound(input) {
  const literal = readValue(input);
  const text = normalizeSign(literal);
  if (NUMBER.test(text)) return { text, isNumber: true };
  const date = parseDate(text);
  if (date) return { text, date };
  if (!QUOTED.test(input) && ((/\p{Nd}/u.test(text) && !CODE.test(text)) || NAMED_DATE.test(text))) {
    throw createError(input, "is neither a valid date nor a number", `${DATE_ADVICE} ${NUMBER_ADVICE}`);
  }
  return { text: literal };
}

// Returns the error for a value that resembles another condition, to throw if no source has it.
export function findAmbiguity(input) {
  const advice = !QUOTED.test(input) && !(input.length <= 10 && parseDate(input))
    && ADVICE.find(([pattern]) => pattern.test(input.slice(0, 1000)))?.[1];
  return advice ? createError(input, "is the value of no source", advice) : null;
}

export function createDateError(text) {
  return new Error(`“${text}” is a number, but the field has dates. ${DATE_ADVICE}`);
}

export function normalizeSign(text) {
  const ascii = text.replace(/[\u2212\u2013]/g, "-");
  return NUMBER.test(ascii) || parseDate(ascii) ? ascii : text;
}

// Returns the `year` in UTC of a valid ISO date or time, and whether it `startsYear`.
function parseDate(text) {
  const match = ISO_TIME.exec(text);
  if (!match) return null;
  const [, month, day = "-01", hour = "00", minute = ":00", second = ":00", fraction = 0,
    offsetHours = "+00", offsetMinutes = "00"] = match;
  const time = new Date(`${month}${day}T${hour}${minute}${second.replace("60", "59")}${offsetHours}:${offsetMinutes}`);
  // `Date` reads February 30 as a day in March.
  if (isNaN(time) || !new Date(month + day).toISOString().startsWith(month)) return null;
  const startsYear = time.toISOString().includes("-01-01T00:00:00") && !Number(fraction);
  return { year: time.getUTCFullYear(), startsYear };
}

function removeQuotes(input) {
  return QUOTED.exec(input)?.slice(1).join("") ?? input;
}

function createError(input, problem, advice) {
  return new Error(`“${input}” ${problem}. ${advice} For exactly this text, put it in quotation marks.`);
}
