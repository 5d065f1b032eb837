// Connects the views. A search is the form's fields, kept as parameters in the URL's fragment.

import { fetchJson } from "./api.js";
import { copyTable, downloadCsv, downloadJson } from "./export.js";
import { clearFacets, markOutdatedFacets, showFacets, showSelections } from "./facets.js";
import { addCondition, buildFilter, listAmbiguities, showFilters, suggestFields } from "./filters.js";
import { formatCount, getElement, showAlert } from "./format.js";
import { connectPeerTable } from "./peers.js";
import { clearAnswer, scrollToAnswer, showAnswer, showFailure, showMissingRanges } from "./results.js";
import { RingView } from "./ring.js";
import { MAX_K, checkAmbiguities, fetchAnswer } from "./search.js";
import { TopicEditor } from "./topic.js";
import { WordsEditor } from "./words.js";

const POLL_INTERVAL_MS = 2000;
const DEFAULT_K = "20";
const OPTIONAL_PARAMETERS = ["publisher", "prefix"];

const ringView = new RingView();
let editor;
let latestSearchNumber = 0;
let isSliderEntry = false; // Of the history, since it was created.
let savedTopic; // The editor's text when the URL was last written or read.
let displayed = null; // The answer in the list, and the search that it answers.

// `like` is the id of a descriptor that stands in for the topic, which the form keeps.
function readForm(like) {
  const parameters = new URLSearchParams(new FormData(getElement("topic")));
  for (const name of OPTIONAL_PARAMETERS) if (!parameters.get(name)) parameters.delete(name);
  if (!getElement("distinct").checked) parameters.set("distinct", "false");
  if (like) parameters.set("like", like);
  return parameters;
}

function readUrl() {
  return new URLSearchParams(location.hash.slice(1));
}

// "More like this" lasts until the topic is edited, or its source is withdrawn.
function getCurrentLike() {
  return editor.field.value === savedTopic ? readUrl().get("like") : null;
}

function restoreSearch() {
  const parameters = readUrl();
  isSliderEntry = false;
  editor.setText(parameters.get(editor.field.name));
  savedTopic = editor.field.value;
  getElement("k").value = parameters.get("k") ?? DEFAULT_K;
  getElement("distinct").checked = parameters.get("distinct") !== "false";
  showFilters(parameters);
  showSelections(parameters.getAll("facet"));
  if (parameters.has(editor.field.name) || parameters.has("like")) {
    runSearch(() => readForm(parameters.get("like")));
    return;
  }
  ++latestSearchNumber;
  displayed = null;
  clearAnswer(editor.hint);
  clearFacets();
  ringView.setAnswer(null);
  showFailure(null);
  showProgress(false);
}

// A run of slider movements makes one history entry.
function saveSearch(parameters, isSlider = false) {
  const hash = `#${parameters}`;
  const shouldReplace = hash === location.hash || (isSlider && isSliderEntry);
  isSliderEntry = isSlider;
  savedTopic = editor.field.value;
  history[shouldReplace ? "replaceState" : "pushState"](null, "", hash);
  return parameters;
}

function buildQuery(parameters) {
  const k = Number(parameters.get("k"));
  if (!Number.isInteger(k) || k < 1 || k > MAX_K) {
    throw new Error(`Top must be a whole number from 1 to ${MAX_K.toLocaleString("en")}.`);
  }
  const like = parameters.get("like");
  const topic = like ? { like } : editor.getTopic();
  const distinct = parameters.has("distinct") ? null : "source";
  return { ...topic, k, distinct, explain: true };
}

// `getParameters` may be asynchronous; it gets a function that tells whether this is still the
// latest search. A failure keeps the previous list.
async function runSearch(getParameters, shouldScroll = true) {
  const searchNumber = ++latestSearchNumber;
  const isLatest = () => searchNumber === latestSearchNumber;
  showFailure(null);
  showProgress(true);
  markOutdatedFacets();
  if (shouldScroll) scrollToAnswer();
  try {
    const parameters = await getParameters(isLatest);
    if (!isLatest()) return;
    const query = buildQuery(parameters);
    const alternatives = buildFilter(parameters);
    const origin = query.like && await fetchOrigin(query.like);
    await checkAmbiguities(query, listAmbiguities(parameters));
    const startTime = performance.now();
    const answer = await fetchAnswer(query, alternatives);
    if (!isLatest()) return;
    displayed = { answer, search: String(parameters) };
    showAnswer(answer, {
      milliseconds: Math.round(performance.now() - startTime),
      hasFilter: Object.keys(alternatives[0].filter).length > 0,
      origin,
      onLike: async (id) => {
        await runSearch(() => saveSearch(readForm(id)));
        // The new list has replaced the focused button.
        if (document.activeElement === document.body) getElement("origin").focus({ preventScroll: true });
      },
    });
    suggestFields(answer.results);
    showFacets({ ...query, vector: answer.vector ?? query.vector }, alternatives, answer.results, isLatest);
    ringView.setAnswer(answer);
    showMissingRanges(ringView.getMissingRanges());
  } catch (error) {
    if (!isLatest()) return;
    clearFacets();
    if (error.isOriginMissing) savedTopic = null; // The next search is of the topic.
    showFailure(error);
  }
  showProgress(false);
  if (shouldScroll) scrollToAnswer();
}

function showProgress(isRunning) {
  getElement("answer").ariaBusy = String(isRunning);
  getElement("progress").hidden = !isRunning;
  getElement("copy").textContent = "Copy";
  markOutdatedList();
}

function markOutdatedList() {
  const isRunning = getElement("answer").ariaBusy === "true";
  const isCurrent = !displayed || displayed.search === String(readForm(readUrl().get("like")));
  getElement("outdated").hidden = isRunning || isCurrent;
}

function fetchDescriptor(id) {
  return fetchJson(`v1/descriptors/${encodeURIComponent(id)}`);
}

async function fetchOrigin(id) {
  try {
    return await fetchDescriptor(id);
  } catch (error) {
    // The latter is the id of a damaged link.
    throw Object.assign(error, { isOriginMissing: ["not_found", "invalid_request"].includes(error.code) });
  }
}

// Returns the vector of the descriptor nearest to a random point.
async function fetchRandomVector({ dimensions, bounds: [low, high] }) {
  const vector = Array.from({ length: dimensions }, () => low + (high - low) * Math.random());
  const { results } = await fetchJson("v1/query", { vector, k: 1 });
  return results.length ? (await fetchDescriptor(results[0].id)).vector : vector;
}

function connectForm(exchange) {
  getElement("exchange").textContent =
    `${exchange.topic_space} · ${exchange.dimensions} axes · ${exchange.metric} distance`;
  editor = exchange.encoder
    ? new WordsEditor()
    : new TopicEditor(exchange, () => runSearch(() => saveSearch(readForm(), true), false));
  const searchTopic = () => runSearch(() => saveSearch(readForm()));
  const clickHandlers = {
    random: () => runSearch(async (isLatest) => {
      const vector = await fetchRandomVector(exchange);
      if (!isLatest()) return null;
      editor.setVector(vector);
      return saveSearch(readForm());
    }),
    "search-topic": searchTopic,
    "leave-origin": searchTopic,
    "add-condition": () => addCondition().focus(),
    copy: () => {
      getElement("copy").textContent = copyTable(displayed.answer) ? "Copied" : "Not copied";
    },
    csv: () => downloadCsv(displayed.answer),
    json: () => downloadJson(displayed.answer),
  };
  for (const [id, handler] of Object.entries(clickHandlers)) {
    getElement(id).addEventListener("click", handler);
  }
  for (const id of ["topic", "words"]) getElement(id).addEventListener("input", markOutdatedList);
  getElement("topic").addEventListener("submit", (event) => {
    event.preventDefault();
    runSearch(() => saveSearch(readForm(getCurrentLike())));
  });
  addEventListener("popstate", restoreSearch);
  getElement("fields").disabled = false;
  restoreSearch();
}

function describeRingProblem(ranges, isComplete) {
  const count = ranges.filter((range) => range.leaderless).length;
  if (count) return `No live leader in ${formatCount(count, "range")}. Run topicring status.`;
  return isComplete ? "" : "This peer does not know every range yet.";
}

async function pollPeer() {
  try {
    if (!editor) connectForm(await fetchJson("v1/exchange"));
    if (!document.hidden) {
      const { ranges, complete } = await fetchJson("v1/ring");
      ringView.setRanges(ranges, complete);
      showMissingRanges(ringView.getMissingRanges());
      showAlert("ring-error", describeRingProblem(ranges, complete));
    }
  } catch {
    showAlert("ring-error", "This peer does not answer, so the ring is outdated.");
  }
  setTimeout(pollPeer, POLL_INTERVAL_MS);
}

history.scrollRestoration = "manual"; // A restored search scrolls to its answer.
connectPeerTable();
pollPeer();
