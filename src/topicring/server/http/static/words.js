// The search box of an exchange with an encoder. It takes the place of the TopicEditor.

import { getElement } from "./format.js";

export class WordsEditor {
  field = getElement("text");
  hint = "Describe the data that you are looking for.";

  constructor() {
    this.field.disabled = getElement("words").hidden = false;
    getElement("vector").disabled = true;
    for (const id of ["vector-editor", "random", "search"]) getElement(id).hidden = true;
    getElement("topic-heading").textContent = "Options";
    getElement("filters").open = matchMedia("(min-width: 721px)").matches;
    this.field.focus();
  }

  getTopic() {
    if (!this.field.value.trim()) throw new Error("Type some words to search for.");
    return { text: this.field.value };
  }

  setText(text) {
    this.field.value = text ?? "";
  }
}
