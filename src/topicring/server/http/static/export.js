// The displayed answer as a file, or on the clipboard.

import { createElement, formatValue } from "./format.js";

// A spreadsheet would run such text as a formula.
const FORMULA_START = /^(\s*[=+\-@＝＋－＠]|[\t\r\n])/;

export function downloadCsv(answer) {
  // Without the byte order mark, Excel does not read UTF-8.
  downloadFile(answer, "csv", "text/csv", `\ufeff${formatTable(answer, ",")}`);
}

export function downloadJson(answer) {
  downloadFile(answer, "json", "application/json", `${JSON.stringify(answer, null, 2)}\n`);
}

// Returns whether it succeeded. navigator.clipboard does not exist on a page served by plain HTTP.
export function copyTable(answer) {
  const setData = (event) => {
    event.clipboardData.setData("text/plain", formatTable(answer, "\t"));
    event.preventDefault();
  };
  document.addEventListener("copy", setData);
  const isCopied = document.execCommand("copy");
  document.removeEventListener("copy", setData);
  return isCopied;
}

function formatTable({ results, partial }, separator) {
  const fields = [...new Set(results.flatMap((hit) => Object.keys(hit.metadata)))]
    .filter((name) => name !== "_text_digest");
  const header = ["distance", "source", "publisher", "id", "partial"];
  const rows = results.map(({ distance, source, publisher, id, metadata }) => [
    distance, source, publisher, id, partial,
    ...fields.map((name) => (Object.hasOwn(metadata, name) ? metadata[name] : "")),
  ]);
  return [[...header, ...fields.map((name) => `metadata.${name}`)], ...rows]
    .map((row) => `${row.map(formatCell).join(separator)}\r\n`).join("");
}

function formatCell(value) {
  const isFormula = typeof value === "string" && FORMULA_START.test(value);
  const text = (isFormula ? "'" : "") + formatValue(value);
  return /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

function downloadFile({ partial }, extension, type, text) {
  const href = URL.createObjectURL(new Blob([text], { type }));
  createElement("a", { href, download: `sources${partial ? "-partial" : ""}.${extension}` }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}
