// The topic editor. The text area holds the exact vector; the sliders display and edit it.

import { createElement, getElement } from "./format.js";

export class TopicEditor {
  #text = getElement("vector");
  #axes;
  #vector;

  constructor({ dimensions, bounds, axis_labels: labels }, onChange) {
    this.#axes = Array.from({ length: dimensions }, (_, axis) =>
      this.#createAxis(axis, labels?.[axis] ?? `v${axis}`, bounds, onChange));
    this.#text.addEventListener("input", () => {
      const vector = this.#splitText().map(Number);
      if (vector.length === dimensions && vector.every(Number.isFinite)) this.#moveSliders(vector);
    });
    this.setVector(Array(dimensions).fill(Math.min(Math.max(0, bounds[0]), bounds[1])));
  }

  getVector() {
    return this.#splitText().map((field, axis) => {
      if (field === "" || !Number.isFinite(Number(field))) {
        throw new Error(`vector[${axis}] must be a finite number, got "${field}"`);
      }
      return Number(field);
    });
  }

  setVector(vector) {
    this.#text.value = vector.map(shortenCoordinate).join(", ");
    this.#moveSliders(vector);
  }

  #splitText() {
    return this.#text.value.replace(/^\s*\[|\]\s*$/g, "").trim().split(/\s*,\s*|\s+/);
  }

  #moveSliders(vector) {
    this.#vector = vector;
    this.#axes.forEach(({ slider, output }, axis) => {
      slider.value = vector[axis];
      output.value = vector[axis].toFixed(2);
    });
  }

  #createAxis(axis, label, [min, max], onChange) {
    const step = (max - min) / 300;
    const slider = createElement("input", { type: "range", min, max, step, ariaLabel: label });
    const output = createElement("output");
    slider.addEventListener("input", () =>
      this.setVector(this.#vector.with(axis, slider.valueAsNumber)));
    slider.addEventListener("change", onChange);
    const name = createElement("span", { title: label }, label);
    getElement("axes").append(createElement("label", {}, name, slider, output));
    return { slider, output };
  }
}

// Returns the number with the fewest digits that rounds to the same float32.
function shortenCoordinate(value) {
  const candidates = [6, 7, 8, 9].map((digitCount) => Number(value.toPrecision(digitCount)));
  return candidates.find((candidate) => Math.fround(candidate) === Math.fround(value)) ?? value;
}
