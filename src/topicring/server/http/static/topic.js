// The topic editor. The text area holds the exact vector; the sliders display and edit it.

import { createElement, getElement } from "./format.js";
import { parseVector } from "./vector.js";

const MAX_SLIDER_COUNT = 32;

export class TopicEditor {
  field = getElement("vector");
  hint = "Set a topic by its axes, or paste a vector.";
  #labels;
  #isCosine;
  #initialVector;
  #axes;
  #vector;

  constructor({ dimensions, bounds, metric, axis_labels: labels }, onChange) {
    this.#labels = labels ?? Array.from({ length: dimensions }, (_, axis) => `v${axis}`);
    this.#isCosine = metric === "cosine";
    this.#initialVector = Array(dimensions).fill(Math.min(Math.max(0, bounds[0]), bounds[1]));
    const hasSliders = labels || dimensions <= MAX_SLIDER_COUNT;
    this.#axes = (hasSliders ? this.#labels : []).map((label, axis) => this.#createAxis(axis, label, bounds, onChange));
    this.field.addEventListener("input", () => this.#followText());
  }

  getTopic() {
    const vector = parseVector(this.field.value, this.#labels);
    if (this.#isCosine && !vector.some(Math.fround)) {
      throw new Error("Set at least one axis: this exchange compares directions, and zero has none.");
    }
    return { vector };
  }

  setVector(vector) {
    this.field.value = vector.map(shortenCoordinate).join(", ");
    this.#moveSliders(vector);
  }

  // Null restores the initial topic.
  setText(text) {
    this.setVector(this.#initialVector);
    if (text === null) return;
    this.field.value = text;
    this.#followText();
  }

  #followText() {
    try {
      this.#moveSliders(parseVector(this.field.value, this.#labels));
    } catch {
      // The text is unfinished. A search reports the reason.
    }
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
    // A touch moves the slider at once. If it becomes a scroll, the browser cancels the pointer.
    let textBeforeTouch, isScrolling;
    slider.addEventListener("pointerdown", () => {
      [textBeforeTouch, isScrolling] = [this.field.value, false];
    });
    slider.addEventListener("pointercancel", () => {
      isScrolling = true;
      this.setText(textBeforeTouch);
    });
    for (const type of ["touchend", "touchcancel"]) {
      slider.addEventListener(type, () => setTimeout(() => { isScrolling = false; }));
    }
    slider.addEventListener("input", () => {
      if (isScrolling) this.setText(textBeforeTouch);
      else this.setVector(this.#vector.with(axis, slider.valueAsNumber));
    });
    slider.addEventListener("change", () => isScrolling || onChange());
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
