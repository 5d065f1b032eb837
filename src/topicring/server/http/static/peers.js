// The table of peers. The peer asks every range for it, so it is fetched only while it is open.

import { fetchJson } from "./api.js";
import { createElement, getElement } from "./format.js";

const POLL_INTERVAL_MS = 5000;
const MAX_ROW_COUNT = 500;
const STATES = ["up", "impaired", "down", "left"];

let peers = [];
let isOutdated = false;
let timer;

export function connectPeerTable() {
  getElement("peers").addEventListener("toggle", pollPeers);
  getElement("peer-filter").addEventListener("input", showRows);
}

async function pollPeers() {
  if (getElement("peers").open && !document.hidden) {
    try {
      ({ peers } = await fetchJson("v1/peers"));
      isOutdated = false;
    } catch {
      isOutdated = true;
    }
    showRows();
  }
  clearTimeout(timer);
  if (getElement("peers").open) timer = setTimeout(pollPeers, POLL_INTERVAL_MS);
}

function showRows() {
  const text = getElement("peer-filter").value.trim().toLowerCase();
  const matches = peers.filter((peer) =>
    [peer.name, peer.institution, peer.state, peer.version ?? ""].some((value) => value.toLowerCase().includes(text)));
  const counts = STATES.map((state) => [matches.filter((peer) => peer.state === state).length, state])
    .filter(([count]) => count).map(([count, state]) => `${count.toLocaleString("en")} ${state}`);
  const remainder = matches.length > MAX_ROW_COUNT ? `. The first ${MAX_ROW_COUNT} are shown.` : "";
  getElement("peer-counts").textContent = isOutdated ? "This peer does not answer, so the list is outdated."
    : (counts.join(", ") || "No peer matches.") + remainder;
  getElement("peer-rows").replaceChildren(...matches.slice(0, MAX_ROW_COUNT).map(createRow));
}

function createRow(peer) {
  const state = peer.cause ? `${peer.state} (${peer.cause.replaceAll("_", " ")})` : peer.state;
  const isRunning = peer.state === "up" || peer.state === "impaired";
  const lastSeen = isRunning ? "now" : peer.last_seen
    && new Date(1000 * peer.last_seen).toLocaleString("en", { dateStyle: "medium", timeStyle: "short" });
  const cells = [peer.name, state, peer.institution, peer.version, lastSeen];
  return createElement("tr", { className: peer.state }, ...cells.map((cell) => createElement("td", {}, cell || "–")));
}
