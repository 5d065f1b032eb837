// Connects the views to the peer that served the page. Paths are relative, for proxies.

import { formatCount, getElement, showAlert } from "./format.js";
import { showAnswer, showFailure } from "./results.js";
import { RingView } from "./ring.js";
import { TopicEditor } from "./topic.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 10000;

const ringView = new RingView();
let editor;
let latestQueryNumber = 0;

async function fetchJson(path, body) {
  const headers = { "Content-Type": "application/json" };
  const options = body ? { method: "POST", headers, body: JSON.stringify(body) } : {};
  const signal = AbortSignal.timeout(REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { ...options, signal });
  if (response.ok) return response.json();
  const failure = await response.json().catch(() => null);
  throw new Error(failure?.error?.message ?? `HTTP ${response.status}`);
}

// Queries the vector that `getVector` resolves to. An outdated answer is dropped.
async function runQuery(getVector) {
  const queryNumber = ++latestQueryNumber;
  getElement("answer").ariaBusy = "true";
  try {
    const vector = await getVector();
    const k = getElement("k").valueAsNumber;
    if (queryNumber !== latestQueryNumber) return;
    if (getVector !== readVector) editor.setVector(vector);
    const startTime = performance.now();
    const answer = await fetchJson("v1/query", { vector, k, explain: true });
    if (queryNumber !== latestQueryNumber) return;
    showAnswer(answer, Math.round(performance.now() - startTime), queryLike);
    ringView.setAnswer(answer);
  } catch (error) {
    if (queryNumber !== latestQueryNumber) return;
    showFailure(error.message);
    ringView.setAnswer(null);
  }
  getElement("answer").ariaBusy = "false";
}

function queryLike(id) {
  // The clicked result may be far down the list, and the new nearest ones are at its top.
  getElement("answer").firstElementChild.scrollIntoView({ block: "nearest" });
  runQuery(() => fetchVector(id));
}

function readVector() {
  return editor.getVector();
}

async function fetchVector(id) {
  return (await fetchJson(`v1/descriptors/${id}`)).vector;
}

// Returns the vector of the descriptor nearest to a random point.
async function fetchRandomVector({ dimensions, bounds: [low, high] }) {
  const vector = Array.from({ length: dimensions }, () => low + (high - low) * Math.random());
  const { results } = await fetchJson("v1/query", { vector, k: 1 });
  return results.length ? fetchVector(results[0].id) : vector;
}

function createEditor(exchange) {
  getElement("exchange").textContent =
    `${exchange.topic_space} · ${exchange.dimensions} axes · ${exchange.metric} distance`;
  getElement("random").addEventListener("click", () => runQuery(() => fetchRandomVector(exchange)));
  getElement("topic").addEventListener("submit", (event) => {
    event.preventDefault();
    runQuery(readVector);
  });
  return new TopicEditor(exchange, () => runQuery(readVector));
}

function describeRingProblem(ranges, isComplete) {
  const count = ranges.filter((range) => range.leaderless).length;
  if (count) return `No live leader in ${formatCount(count, "range")}. Run topicring status.`;
  return isComplete ? "" : "This peer does not know every range yet.";
}

async function pollPeer() {
  try {
    editor ??= createEditor(await fetchJson("v1/exchange"));
    if (!document.hidden) {
      const { ranges, complete } = await fetchJson("v1/ring");
      ringView.setRanges(ranges);
      showAlert("ring-error", describeRingProblem(ranges, complete));
    }
  } catch (error) {
    showAlert("ring-error", `This peer does not answer, so the ring is outdated: ${error.message}`);
  }
  setTimeout(pollPeer, POLL_INTERVAL_MS);
}

pollPeer();
