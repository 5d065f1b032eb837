// Element and text helpers. Text enters the page as text nodes only, never as markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export function showAlert(id, message) {
  Object.assign(getElement(id), { textContent: message, hidden: !message });
}

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatRange({ start, end }) {
  const shortenBoundary = (boundary) => boundary.replace(/0+$/, "") || "0";
  return `[${shortenBoundary(start)}, ${end === null ? "end" : shortenBoundary(end)})`;
}

export function formatValue(value) {
  return typeof value === "string" ? value : JSON.stringify(value);
}

export function formatNames(names, maxCount = 8) {
  const unique = [...new Set(names)];
  const remainder = unique.length > maxCount ? [`${unique.length - maxCount} more`] : [];
  return new Intl.ListFormat("en").format([...unique.slice(0, maxCount), ...remainder]);
}
