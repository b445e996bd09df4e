// @ts-check
// The fields of a new item, an edit or a follow-up.

import { attached, maxUrgentBytes, unreadable } from "./attachment.js";
import { base64, bodyElement, checksum, fromBase64, textOf } from "./body.js";
import { maxSmallBytes, maxTypeBytes, parameter, withParameter } from "./contenttype.js";
import { actions, button, el, notice, show } from "./dom.js";
import { count, size } from "./format.js";
import { asTyped, inFormOf } from "./lines.js";
import { keepFresh } from "./live.js";
import { locateChosen, placeChoice, placeOf, restorePlace } from "./placing.js";
import { PositionBox } from "./position.js";

/** @import { Extent, Place } from "./api.js" */
/** @import { Draft, Fields } from "./draft.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */
/** @import { Sending, Write } from "./writer.js" */

/** @typedef {{body?: Body, place?: Place | null, extent?: Extent | null, urgent?: boolean}} Content */

const plainText = "text/plain; charset=utf-8";

/** @param {string} text */
export const utf8 = (text) => new TextEncoder().encode(text);

/** Returns the text, or else the file and its caption, as a form shows them. @param {Content} content */
function partsOf({ body }) {
  const text = body && textOf(body, true);
  return text === undefined ? { file: body, text: parameter(body?.type ?? "", "caption") ?? "" } : { text: asTyped(text) };
}

/** Form holds what a person types and chooses, and keeps it as a draft. */
export class Form {
  name = el("input", { id: "name", required: true, autocapitalize: "none", autocomplete: "off", enterKeyHint: "next" });
  #text = el("textarea", { id: "text", dir: "auto" });
  #urgent = el("input", { id: "urgent", type: "checkbox" });
  #textLabel = el("span");
  #textProblem = el("div");
  #urgentProblem = el("div");
  #attachment = el("div");
  #place = el("div");
  #position = new PositionBox("Or type the place, in USNG or degrees", () => this.#show());
  #unkept = el("div");
  #chooser = el("input", { id: "file", type: "file", onchange: () => this.#attach() });
  /** What is the matter with the file that was chosen last. */
  #choice = el("div", { role: "status" });
  /** @type {Body | undefined} */
  #file;
  /** @type {Body | undefined} */
  #sentFile;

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
    const restored = draft.load();
    const { text, file } = partsOf(start);
    /** @type {Fields} */
    this.fields = restored?.fields ?? { name: "", text, hasFile: file !== undefined, urgent: start.urgent ?? false, spot: start.place ?? null, typedAt: null, base };
    this.#file = restored ? restored.file : file;
    // The file of a write in doubt is needed to repeat it.
    this.#sentFile = this.#file;
    this.follow(start);

    this.element.append(
      el("label", {}, this.#textLabel, this.#text),
      this.#textProblem,
      this.#attachment,
      this.#choice,
      actions(el("label", { className: "button chooser" }, "Choose a photo or file", this.#chooser)),
      this.#place,
      this.#position.element,
      el("label", { className: "choice" }, this.#urgent, el("span", {}, "Urgent", el("small", {}, "A danger that every crew must hear of at once"))),
      this.#urgentProblem,
      this.#unkept);
    this.#position.input.value = this.fields.position ?? "";
    this.#position.input.oninput = () => this.#position.read().then(() => this.#show());
    this.#position.read().then(() => this.#show());
    addEventListener("beforeunload", (event) => draft.isKept || event.preventDefault(), { signal: view.signal });
    keepFresh(view.signal, async () => this.#show());
  }

  /** Reports whether the person has typed or chosen anything that is still there. Until then there is no draft, whose place or base would be that of another time. */
  get isTouched() {
    const { name, givenName, edits, where, position, sent } = this.fields;
    const hasChosenPlace = this.#place.parentNode !== null && Boolean(where || position);
    return Boolean(sent) || ![givenName, ""].includes(name) || hasChosenPlace || Object.values(edits ?? {}).some(Boolean);
  }

  /** Fills in a name, unless the draft has one. @param {string} name */
  suggestName(name) {
    if (!this.name.value) this.name.value = this.fields.givenName = name;
  }

  #keep() {
    if (this.isTouched) this.draft.store(this.fields, this.#file);
    else this.draft.clear();
  }

  /** Makes the form an edit of this, and takes from it all that the person has not changed. @param {Content} start */
  follow(start) {
    const { fields } = this;
    const { text, file } = partsOf(start);
    const edits = fields.edits ?? { text: false, file: false, urgent: false };
    if (start.body) {
      const otherKind = fields.hasFile !== (file !== undefined);
      if (!edits.file && !(edits.text && otherKind)) [this.#file, fields.hasFile] = [file, file !== undefined];
      if (!edits.text) fields.text = text;
      if (!edits.urgent) fields.urgent = start.urgent ?? false;
    }
    this.start = start;
    [this.name.value, this.#text.value, this.#urgent.checked] = [fields.name, fields.text, fields.urgent];
    restorePlace(fields, start, this.view.status().place);
    this.#show();
  }

  /** Notes a write in the draft before it leaves, or with none that its outcome is known. @param {Sending} [sending] @param {Write} [write] */
  noteSent(sending, write) {
    const { body, ...rest } = write ?? { name: "", over: 0 };
    this.fields.sent = sending && body && { sending, write: rest, type: body.type, checksum: checksum(body), base64: body.bytes === this.#file?.bytes ? undefined : base64(body) };
    this.#sentFile = this.#file;
    this.#keep();
  }

  /** Returns the write that was noted as sent, unless the browser had no room for its file. @returns {Write | undefined} */
  sentWrite() {
    const { sent } = this.fields;
    const bytes = sent?.base64 === undefined ? this.#sentFile?.bytes : fromBase64(sent.base64);
    return sent && bytes && { ...sent.write, body: { bytes, type: sent.type } };
  }

  /** @param {Partial<Fields>} change */
  changed(change = {}) {
    Object.assign(this.fields, { name: this.name.value, text: this.#text.value, urgent: this.#urgent.checked, position: this.#position.text(), typedAt: this.view.status().place }, change);
    const old = partsOf(this.start);
    this.fields.edits = { text: this.fields.text !== old.text, file: this.#file !== old.file, urgent: this.fields.urgent !== (this.start.urgent ?? false) };
    this.#keep();
    if ("hasFile" in change) show(this.#choice);
    this.#show();
    this.onchange();
  }

  /** Puts controls in place of the text and the file. They make up the text, with setText. @param {HTMLElement} controls */
  replaceText(controls) {
    this.#text.parentElement?.replaceWith(controls);
    this.#chooser.parentElement?.remove();
  }

  /** Takes away the choice of a place, where it would have no effect. @param {Place} place */
  fixPlace(place) {
    this.#position.clear();
    Object.assign(this.fields, { where: "spot", spot: place, position: "" });
    this.#place.remove();
    this.#position.element.remove();
  }

  /** @param {string} text */
  setText(text) {
    this.#text.value = text;
    this.changed();
  }

  /** Left to itself, the browser takes Enter in a field of one line for Save. @param {KeyboardEvent} event */
  #skipEnter(event) {
    if (event.key !== "Enter" || !(event.target instanceof HTMLInputElement) || event.target === this.#chooser) return;
    event.preventDefault();
    if (event.target === this.name) this.#text.focus();
  }

  async #attach() {
    const chosen = this.#chooser.files?.[0];
    if (!chosen) return;
    this.element.disabled = true;
    show(this.#choice, notice("plain", "Reading the file…"));
    const located = await locateChosen(chosen, this.start);
    const file = await attached(chosen).catch(() => unreadable);
    if (typeof file !== "string") await this.draft.keepFile(file);
    this.#chooser.value = "";
    this.element.disabled = false;
    if (typeof file === "string") {
      return show(this.#choice, notice("warning", "That file is not attached", file, this.#file && "The one above is still attached."));
    }
    this.#file = file;
    this.changed({ hasFile: true, located });
  }

  /** Says what would keep the form from being saved, so that it is known while it is typed. */
  #problems() {
    const [{ bytes, type }, urgent] = [this.#body(), this.#urgent.checked];
    const excess = utf8(withParameter(type, "about")).length - maxTypeBytes(urgent);
    return {
      text: excess > 0
        ? `The caption is too long by up to ${count(excess, "letter")}. Shorten it, and add the rest as a follow-up.`
        : !this.#file && bytes.length > maxSmallBytes && `The text is too long. Attach one of over ${size(maxSmallBytes)} as a file.`,
      urgent: urgent && bytes.length > maxUrgentBytes && "This is too large to be urgent. Send a short urgent text, and add the rest as a follow-up.",
    };
  }

  #show() {
    const { hasFile } = this.fields;
    show(this.#textLabel, hasFile ? "Caption, if any" : "Text");
    this.#text.rows = hasFile ? 2 : 4;
    show(this.#attachment,
      this.#file && bodyElement(this.#file, "attachment"),
      hasFile && !this.#file && notice("warning", "The photo or file is not attached", "The browser could not keep it. Choose it again."),
      hasFile && actions(button("Remove the photo or file", () => ((this.#file = undefined), this.changed({ hasFile: false, located: undefined })))));
    show(this.#place, ...placeChoice(this.fields, this.start, this.view.status().place, this.#position.place(), (where) => (this.#position.clear(), this.changed({ where }))));
    const problems = this.#problems();
    show(this.#textProblem, problems.text && notice("warning", "Too long", problems.text));
    show(this.#urgentProblem, problems.urgent && notice("warning", "Cannot be urgent", problems.urgent));
    show(this.#unkept, !this.draft.isKept && notice("warning", "This browser has no room for the draft", "Save it before you leave this screen."));
  }

  /** Returns what to save, or why that cannot be. @param {string} [about] the version that a follow-up speaks of @returns {Promise<Content | string>} */
  async content(about) {
    return (await this.#position.read())?.message ?? this.#content(about);
  }

  /** @param {string} [about] @returns {Content | string} */
  #content(about) {
    if (this.fields.hasFile && !this.#file) return "The photo or file is not attached. Choose one, or remove it.";
    const { bytes, type: bareType } = this.#body();
    const type = withParameter(bareType, "about", about);
    const urgent = this.#urgent.checked;
    const problem = Object.values(this.#problems()).find(Boolean);
    if (problem) return problem;
    const place = this.#position.text() ? this.#position.place() : placeOf(this.fields, this.start, this.view.status().place);
    if (place === undefined) return "The position has not been read. Save again.";
    return { body: { bytes, type }, urgent, place, extent: bytes === this.start.body?.bytes ? (this.start.extent ?? null) : undefined };
  }

  /** Reports whether the place is best left to the device, which moves it with an edited layer. @param {Content} content */
  leavesPlaceOpen({ body }) {
    return body?.bytes !== this.start.body?.bytes && !this.fields.hasFile && !this.fields.where && !this.fields.position;
  }

  changesOnlyUrgency() {
    const [now, old] = [this.#content(parameter(this.start.body?.type ?? "", "about")), this.start];
    return typeof now !== "string" && now.urgent !== old.urgent && now.body?.bytes === old.body?.bytes && now.body?.type === old.body?.type &&
      JSON.stringify(now.place) === JSON.stringify(old.place ?? null);
  }

  /** @returns {Body} */
  #body() {
    const text = this.#text.value;
    if (this.#file) {
      const { bytes, type } = this.#file;
      return { bytes, type: text === parameter(type, "caption") ? type : withParameter(type, "caption", text.replace(/[\s\p{Cc}]+/gu, " ").trim()) };
    }
    const old = this.start.body;
    const oldText = old && textOf(old, true);
    if (!old || oldText === undefined) return { bytes: utf8(text), type: plainText };
    if (text === asTyped(oldText)) return old;
    return { bytes: utf8(inFormOf(text, oldText, old.bytes)), type: withParameter(old.type, "charset", parameter(old.type, "charset") && "utf-8") };
  }
}
