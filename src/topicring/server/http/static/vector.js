// Reads a vector as people paste it: from Python, NumPy, R, a spreadsheet or the command line.

export const NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const MAX_MAGNITUDE = 1e15;
const DECIMAL_COMMA_MESSAGE = "Write decimals with a point, as in 0.9.";

// Throws an Error whose message is a sentence for the user.
export function parseVector(text, labels) {
  if (/[\d.] *\t *\t\s*[-+−.\d]/.test(text)) throw new Error("A cell is empty in the topic.");
  const content = text
    .replace(/^ *#[#>]/gm, "") // The output of R Markdown.
    .replace(/\[(,\d+|\d+,)\](?= +[-+.\d[]| *\n *\[\d+,\])/g, "") // The labels of an R matrix.
    .replace(/,\s*dtype=[\w.']+/, "")
    .replace(/\b(np|numpy|torch)\.\w+(?=\()|\b(array|tensor|c)(?=\()/g, "")
    .replaceAll("−", "-");
  if (content.includes("=")) return parsePairs(text, labels);
  const list = removeIndexLabels(content).replace(/[[\](){}]/g, " ").trim().replace(/\s*,$/, "");
  if (hasDecimalComma(list)) throw new Error(DECIMAL_COMMA_MESSAGE);
  if (list.includes(";") && list.includes(",")) throw new Error(DECIMAL_COMMA_MESSAGE);
  const vector = list ? list.split(/\s*[,;]\s*|\s+/).map(parseCoordinate) : [];
  if (vector.length !== labels.length) {
    throw new Error(`The topic needs ${labels.length} numbers, but has ${vector.length}.`);
  }
  return vector;
}

// R starts each line with the index of its first number, as in "[9] 0.5".
function removeIndexLabels(text) {
  const [start, ...parts] = text.split(/\[(\d+)\]\s+(?=[-+.\d])/);
  let list = start;
  for (let index = 0; index < parts.length; index += 2) {
    if (Number(parts[index]) !== 1 + (list.match(/\S+/g)?.length ?? 0)) {
      throw new Error(`The index “[${parts[index]}]” does not match the numbers before it. Paste the whole vector.`);
    }
    list += ` ${parts[index + 1]}`;
  }
  if (/[\])}]\s*[-+.\d]/.test(list)) throw new Error("The topic has a number after a closing bracket.");
  return list;
}

// In "0,7 0,9" the commas are decimal. They are separators if every gap has one, and the list
// has a point or several commas in one word, as "0.7, 0,9" and "1, 0,0,0, 0,1" do.
function hasDecimalComma(list) {
  const words = list.split(/[\s;]+/);
  const areSeparators = !/[^\s,]\s+[^\s,]|;/.test(list) && /\.|,\S+,\S/.test(list);
  const hasPair = words.length > 1 && words.some((word) => /^[+-]?\d+,\d+(e[+-]?\d+)?,?$/i.test(word));
  return /(?<![.\d])\d+,0\d+(?![.\d])/.test(list) || (hasPair && !areSeparators);
}

function parsePairs(text, labels) {
  const names = labels.map((label) => label.toLowerCase());
  const vector = labels.map(() => null);
  for (const pair of text.replace(/(=\s*[-+.\de]+)\s/gi, "$1,").split(/[,\n]/).filter((part) => part.trim())) {
    const separator = pair.lastIndexOf("=");
    if (/^\d+$/.test(pair)) throw new Error(DECIMAL_COMMA_MESSAGE);
    if (separator < 0) throw new Error(`Write ${quoteText(pair.trim())} as axis=number.`);
    const name = pair.slice(0, separator).trim().toLowerCase();
    const axis = names.includes(name)
      ? names.indexOf(name) : names.findIndex((_, index) => name === `v${index}`);
    if (axis < 0) throw new Error(`No axis is named ${quoteText(name)}.`);
    if (vector[axis] !== null) throw new Error(`The axis ${quoteText(name)} is set twice.`);
    vector[axis] = parseCoordinate(pair.slice(separator + 1).trim());
  }
  return vector.map((value) => value ?? 0);
}

function parseCoordinate(text) {
  if (!text) throw new Error("A number is missing in the topic.");
  if (!NUMBER.test(text)) throw new Error(`${quoteText(text)} in the topic is not a number.`);
  if (Math.abs(text) > MAX_MAGNITUDE) throw new Error(`${quoteText(text)} in the topic is too large.`);
  return Number(text);
}

function quoteText(text) {
  return `“${text.length > 30 ? `${text.slice(0, 30)}…` : text}”`;
}
