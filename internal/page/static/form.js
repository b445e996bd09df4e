// @ts-check
// The fields of a new item, an edit or a follow-up.

import { fitted, maxBodyBytes, maxUrgentBytes } from "./attachment.js";
import { bodyElement, textOf } from "./body.js";
import { maxTypeBytes, parameter, withParameter } from "./contenttype.js";
import { actions, button, el, notice, show } from "./dom.js";
import { count, size } from "./format.js";
import { keepFresh } from "./live.js";
import { locateChosen, placeChoice, placeOf, restorePlace, whereOf } from "./placing.js";

/** @import { Place } from "./api.js" */
/** @import { Draft, Fields } from "./draft.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */

/** @typedef {{body?: Body, place?: Place | null, urgent?: boolean}} Content */

const plainText = "text/plain; charset=utf-8";

/** @param {string} text */
export const utf8 = (text) => new TextEncoder().encode(text);

/** Form holds what a person types and chooses, and keeps it as a draft. */
export class Form {
  name = el("input", { id: "name", required: true, autocapitalize: "none", autocomplete: "off", enterKeyHint: "next" });
  #text = el("textarea", { id: "text", dir: "auto" });
  #urgent = el("input", { id: "urgent", type: "checkbox" });
  #textLabel = el("span");
  #attachment = el("div");
  #place = el("div");
  #unkept = el("div");
  #chooser = el("input", { id: "file", type: "file", onchange: () => this.#attach() });
  #fileProblem = "";
  /** @type {Body | undefined} */
  #file;

  element = el("fieldset", { oninput: () => this.changed(), onkeypress: (event) => this.#skipEnter(event) });
  onchange = () => {};

  /**
   * @param {View} view @param {Draft} draft
   * @param {Content} start what the form holds unless there is a draft
   * @param {string} base see Fields
   */
  constructor(view, draft, start, base) {
    this.view = view;
    this.draft = draft;
    this.start = start;
    this.oldText = start.body && textOf(start.body, true)?.replace(/\r\n?/g, "\n"); // as a text area gives it back
    const restored = draft.load();
    this.isTouched = restored !== undefined;
    const oldFile = this.oldText === undefined ? start.body : undefined;
    /** @type {Fields} */
    this.fields = restored?.fields ?? {
      name: "", text: this.oldText ?? parameter(oldFile?.type ?? "", "caption") ?? "", hasFile: oldFile !== undefined, urgent: start.urgent ?? false,
      spot: start.place ?? null, typedAt: null, base,
    };
    this.#file = restored ? restored.file : oldFile;
    const { name, text, urgent } = this.fields;
    [this.name.value, this.#text.value, this.#urgent.checked] = [name, text, urgent];
    restorePlace(this.fields, start, view.status().place);

    this.element.append(
      el("label", {}, this.#textLabel, this.#text),
      this.#attachment,
      actions(el("label", { className: "button chooser" }, "Choose a photo or file", this.#chooser)),
      this.#place,
      el("label", { className: "choice" }, this.#urgent, el("span", {}, "Urgent", el("small", {}, "A danger that every crew must hear of at once"))),
      this.#unkept);
    addEventListener("beforeunload", (event) => draft.isKept || event.preventDefault(), { signal: view.signal });
    keepFresh(view.signal, async () => this.#show());
  }

  /** @param {Partial<Fields>} change */
  changed(change = {}) {
    Object.assign(this.fields, { name: this.name.value, text: this.#text.value, urgent: this.#urgent.checked, typedAt: this.view.status().place }, change);
    this.draft.store(this.fields, this.#file);
    this.isTouched = true;
    this.#show();
    this.onchange();
  }

  /** Left to itself, the browser takes Enter in a field of one line for Save. @param {KeyboardEvent} event */
  #skipEnter(event) {
    if (event.key !== "Enter" || (event.target !== this.name && event.target !== this.#urgent)) return;
    event.preventDefault();
    if (event.target === this.name) this.#text.focus();
  }

  async #attach() {
    const chosen = this.#chooser.files?.[0];
    if (!chosen) return;
    this.element.disabled = true;
    const [file, located] = await Promise.all([fitted(chosen).catch(() => undefined), locateChosen(chosen, this.start)]);
    this.#file = file;
    this.#fileProblem = chosen.size > maxBodyBytes ? `It has ${size(chosen.size)}, and an item holds up to ${size(maxBodyBytes)}.` : "It cannot be read.";
    this.#chooser.value = "";
    this.element.disabled = false;
    this.changed({ hasFile: true, located });
  }

  #show() {
    const { hasFile } = this.fields;
    show(this.#textLabel, hasFile ? "Caption, if any" : "Text");
    this.#text.rows = hasFile ? 2 : 4;
    show(this.#attachment,
      this.#file && bodyElement(this.#file, "attachment"),
      hasFile && !this.#file && notice("warning", "The photo or file is not attached", this.#fileProblem || "The browser could not keep it. Choose it again."),
      hasFile && actions(button("Remove the photo or file", () => ((this.#file = undefined), this.changed({ hasFile: false, located: undefined })))));
    show(this.#place, ...placeChoice(this.fields, this.start, this.view.status().place, (where) => this.changed({ where })));
    show(this.#unkept, !this.draft.isKept && notice("warning", "This browser has no room for the draft", "Save it before you leave this screen."));
  }

  /** Returns what to save, or why that cannot be. @param {string} [about] the version that a follow-up speaks of @returns {Content | string} */
  content(about) {
    if (this.fields.hasFile && !this.#file) return "The photo or file is not attached. Choose one, or remove it.";
    const { bytes, type: bareType } = this.#body();
    const type = withParameter(bareType, "about", about);
    const excess = utf8(type).length - maxTypeBytes;
    if (excess > 0) return `The caption is too long by up to ${count(excess, "letter")}. Shorten it, and add the rest as a follow-up.`;
    if (bytes.length > maxBodyBytes) return `The text is too long. An item holds up to ${size(maxBodyBytes)}.`;
    const urgent = this.#urgent.checked;
    if (urgent && bytes.length > maxUrgentBytes) return "This is too large to be urgent. Send a short urgent text, and add the rest as a follow-up.";
    return { body: { bytes, type }, urgent, place: placeOf(this.fields, this.start, this.view.status().place) };
  }

  changesOnlyUrgency() {
    const [now, old] = [this.content(parameter(this.start.body?.type ?? "", "about")), this.start];
    return typeof now !== "string" && now.urgent !== old.urgent && now.body?.bytes === old.body?.bytes && now.body?.type === old.body?.type && this.keepsPlace();
  }

  keepsPlace() {
    return whereOf(this.fields, this.start) === (this.start.place ? "spot" : "nowhere");
  }

  /** @returns {Body} */
  #body() {
    const text = this.#text.value;
    if (this.#file) return { bytes: this.#file.bytes, type: withParameter(this.#file.type, "caption", text.replace(/[\s\p{Cc}]+/gu, " ").trim()) };
    const old = this.oldText === undefined ? undefined : this.start.body;
    if (!old) return { bytes: utf8(text), type: plainText };
    if (text === this.oldText) return old;
    return { bytes: utf8(text), type: withParameter(old.type, "charset", parameter(old.type, "charset") && "utf-8") };
  }
}
