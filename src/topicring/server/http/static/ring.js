// The ring diagram. Each range gets an equal angle, clockwise in id order: widths in key space
// differ by many orders of magnitude, so true proportions would hide most ranges.

import { createElement, formatCount, formatRange, getElement } from "./format.js";

const BASE_RADIUS = 120;
const MAX_SIZE_LENGTH = 66;
const MAX_MEMBERS_LENGTH = 16;
const INNER_RADIUS = BASE_RADIUS - MAX_MEMBERS_LENGTH - 5;
const OUTER_RADIUS = 199;
const KEY_STEPS = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 };

const listMembers = (range) => [...range.voters, ...range.learners];
const countMembers = (range) => listMembers(range).length;
const formatShare = (liveCount, count, noun, state = "up") =>
  liveCount < count ? `${liveCount.toLocaleString("en")} of ${formatCount(count, noun)} ${state}` : formatCount(count, noun);
const isBelow = (start, end) => end === null || start < end;
const hasOverlap = (range, others) =>
  others.some((other) => isBelow(range.start, other.end) && isBelow(other.start, range.end));

export class RingView {
  #ranges = [];
  #searched = [];
  #missing = [];
  #selectedId = ""; // An id rather than an index, so that the selection survives a split.
  #hasUserSelection = false; // Until then, the selection follows the answer.

  constructor() {
    getElement("ring").addEventListener("keydown", (event) => {
      const count = this.#ranges.length;
      if (!(event.key in KEY_STEPS) || count === 0) return;
      event.preventDefault();
      const index = (this.#getSelectedIndex() + KEY_STEPS[event.key] + count) % count;
      this.#hasUserSelection = true;
      this.#selectRange(this.#ranges[index].start);
    });
  }

  setRanges(ranges, isComplete) {
    this.#ranges = ranges;
    const live = ranges.filter((range) => !range.leaderless);
    const total = live.reduce((sum, range) => sum + range.descriptor_count, 0);
    const livePeers = new Set(live.flatMap((range) =>
      listMembers(range).filter((name) => !range.unreachable.includes(name))));
    const isLowerBound = !isComplete || live.length < ranges.length;
    getElement("ring-total").textContent = (isLowerBound ? "≥" : "")
      + total.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
    getElement("ring-ranges").textContent = formatShare(live.length, ranges.length, "range");
    // Only a leader reports which members of its range are reachable.
    const peerState = isLowerBound ? "known to be up" : "up";
    getElement("ring-peers").textContent =
      formatShare(livePeers.size, new Set(ranges.flatMap(listMembers)).size, "peer", peerState);
    this.#drawRing();
  }

  setAnswer(answer) {
    this.#searched = answer?.stats.searched_ranges ?? [];
    this.#missing = answer?.missing_ranges ?? [];
    if (!this.#hasUserSelection) {
      this.#selectedId = this.#missing[0]?.start ?? answer?.results[0]?.id ?? this.#selectedId;
    }
    this.#drawRing();
  }

  getMissingRanges() {
    return this.#ranges.filter((range) => hasOverlap(range, this.#missing));
  }

  #drawRing() {
    const ranges = this.#ranges;
    const maxima = {
      size: Math.max(1, ...ranges.map((range) => range.descriptor_count)),
      load: Math.max(10, ...ranges.map((range) => range.query_rate)),
      members: Math.max(1, ...ranges.map(countMembers)),
    };
    getElement("ranges").replaceChildren(...ranges.map((range, index) => {
      const shape = createRangeShape(range, index, ranges.length, maxima);
      shape.classList.toggle("searched", hasOverlap(range, this.#searched));
      shape.classList.toggle("missing", hasOverlap(range, this.#missing));
      shape.classList.toggle("down", range.leaderless);
      // Not "click": a refresh between the press and the release replaces the shape.
      shape.addEventListener("pointerdown", () => {
        this.#hasUserSelection = true;
        this.#selectRange(range.start);
      });
      return shape;
    }));
    getElement("handoffs").replaceChildren(...ranges.flatMap((range, index) =>
      range.handoff?.role === "source" ? [createHandoffShape(ranges, index)] : []));
    this.#selectRange(this.#selectedId);
  }

  #getSelectedIndex() {
    return Math.max(0, this.#ranges.findLastIndex((range) => range.start <= this.#selectedId));
  }

  #selectRange(id) {
    this.#selectedId = id;
    const selected = this.#getSelectedIndex();
    [...getElement("ranges").children].forEach((shape, index) =>
      shape.classList.toggle("selected", index === selected));
    const range = this.#ranges[selected];
    getElement("range-details").replaceChildren(...(range ? createDetails(range) : []));
  }
}

function createRangeShape(range, index, count, maxima) {
  const gap = Math.min(0.1 / count, 0.003);
  const [from, to] = [index / count + gap, (index + 1) / count - gap];
  const createSector = (name, inner, outer) =>
    createShape("path", { class: name, d: describeSector(from, to, inner, outer) });
  const sizeLength = 2 + (MAX_SIZE_LENGTH * range.descriptor_count) / maxima.size;
  const membersLength = (MAX_MEMBERS_LENGTH * countMembers(range)) / maxima.members;
  const shape = createShape("g", { class: "range" });
  shape.style.setProperty("--load", `${Math.round((100 * range.query_rate) / maxima.load)}%`);
  shape.append(
    createSector("target", INNER_RADIUS, OUTER_RADIUS),
    createSector("size", BASE_RADIUS, BASE_RADIUS + sizeLength),
    createSector("members", BASE_RADIUS - 2 - membersLength, BASE_RADIUS - 2));
  if (range.under_replicated) {
    const [cx, cy] = computePoint((from + to) / 2, OUTER_RADIUS - 5);
    shape.append(createShape("circle", { class: "degraded", cx, cy, r: 3 }));
  }
  return shape;
}

// An arrow across the boundary that the handoff moves, in the direction of the data.
function createHandoffShape(ranges, index) {
  const { end, handoff } = ranges[index];
  const isClockwise = handoff.range.end === end && handoff.partner !== ranges[index - 1]?.group;
  const direction = isClockwise ? 1 : -1;
  const boundary = (index + (isClockwise ? 1 : 0)) / ranges.length;
  const formatPoint = (turns, offset) =>
    computePoint(boundary + direction * turns, INNER_RADIUS - 7 + offset).join(" ");
  const tip = formatPoint(0.015, 0);
  const head = `M${formatPoint(0.007, -4)}L${tip}L${formatPoint(0.007, 4)}`;
  return createShape("path", { d: `M${formatPoint(-0.015, 0)}L${tip}${head}` });
}

function createDetails(range) {
  const { handoff } = range;
  const rows = {
    Range: formatRange(range),
    Descriptors: range.descriptor_count.toLocaleString("en"),
    Load: `${range.query_rate.toFixed(1)} searches/s, ${range.write_rate.toFixed(1)} writes/s`,
    Leader: range.leader ?? (range.leaderless ? "no live leader; these figures are outdated" : "none"),
    Institutions: range.institutions.join(", "),
    Voters: range.voters.join(", "),
    Learners: range.learners.join(", "),
    Unreachable: range.unreachable.join(", "),
    Lagging: range.lagging.join(", "),
    Handoff: handoff && `${handoff.role} of ${formatRange(handoff.range)}`,
  };
  return Object.entries(rows).filter(([, value]) => value).flatMap(([name, value]) =>
    [createElement("dt", {}, name), createElement("dd", {}, value)]);
}

function createShape(tag, attributes) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  return shape;
}

function computePoint(turns, radius) {
  const angle = 2 * Math.PI * turns;
  return [radius * Math.sin(angle), -radius * Math.cos(angle)].map((value) => value.toFixed(3));
}

function describeSector(from, to, inner, outer) {
  const largeArc = to - from > 0.5 ? 1 : 0;
  return `M${computePoint(from, outer)}A${outer} ${outer} 0 ${largeArc} 1 ${computePoint(to, outer)}`
    + `L${computePoint(to, inner)}A${inner} ${inner} 0 ${largeArc} 0 ${computePoint(from, inner)}Z`;
}
