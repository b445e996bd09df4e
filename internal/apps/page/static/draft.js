// @ts-check
// What is typed in a form outlasts a closed tab, a look at another item, and a change of the item.

import { fromBase64 } from "./body.js";
import { dropFile, loadFile, storeFile } from "./draftfiles.js";

/** @import { Place } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Located, Where } from "./placing.js" */
/** @import { Body } from "./reader.js" */
/** @import { Sending, Write } from "./writer.js" */

/**
 * where is the person's choice of place, if they have made one. spot is a place other than the device's, and typedAt where the device was.
 * position is the text of a typed place, which goes before those for as long as there is one.
 * base is what the writer saw: the fingerprint of what an edit began from, or a follow-up's Seen, after its original if the name is typed out.
 * givenName is the name that the form had by itself.
 * edits names what the person has changed. The rest follows the item, if that changes meanwhile.
 * @typedef {{name: string, givenName?: string, text: string, hasFile: boolean, urgent: boolean, where?: Where, spot: Place | null, typedAt: Place | null, position?: string,
 *   located?: Located, base: string, edits?: {text: boolean, file: boolean, urgent: boolean}, sent?: Sent}} Fields
 */
/**
 * A write whose outcome is not known yet. Its bytes are the draft's file, unless they are given.
 * @typedef {{sending: Sending, write: Omit<Write, "body">, type: string, base64?: string, checksum?: number}} Sent
 */
/** address leads to its form. @typedef {{key: string, subject: string, address: string, at: number, fields: Fields}} Stored */

/** A page that is closed lets go of its draft within this time, as a rule. */
const letGoMs = 500;

/** The draft that this tab had before a reload. Its old page is sure to let go, however busy the device, so that is awaited. */
let reloadedFrom = performance.getEntriesByType("navigation").some((entry) => "type" in entry && entry.type === "reload") && sessionStorage.getItem("draft");
const reloadMs = 20_000;

// A reload that comes as a save ends finds no draft, and a blank form would look as if nothing had been saved.
const [savedAt, savedAs] = JSON.parse(sessionStorage.getItem("saved") ?? "[]");
if (savedAt === location.hash) location.replace(savedAs);

/** This tab's drafts that are being saved, by key. Each stays its form's until that has ended, though the view is left. @type {Map<string, Promise<unknown>>} */
const saving = new Map();

/** @param {View} view */
const keyPrefix = (view) => `draft/${view.status().incident_id}/`;

/** Returns the incident's drafts, newest first. @param {View} view @returns {Stored[]} */
const storedDrafts = (view) => Object.keys(localStorage).filter((key) => key.startsWith(keyPrefix(view)) && !saving.has(key))
  .map((key) => ({ key, ...JSON.parse(localStorage.getItem(key) ?? "{}") })).sort((a, b) => b.at - a.at);

/** Returns the drafts that no tab has open. @param {View} view */
export async function leftDrafts(view) {
  const { held = [] } = isSecureContext ? await navigator.locks.query() : {};
  return storedDrafts(view).filter(({ key }) => !held.some((lock) => lock.name === key));
}

/**
 * Keeps other tabs from a draft until the view is left, or reports that one has it.
 * A free draft is asked for without a time limit: a busy browser may grant a lock just as that ends, and then for a while nobody can have it.
 * @param {string} key @param {View} view @returns {Promise<boolean>}
 */
const hold = (key, { signal }) => new Promise((resolve) => {
  if (!isSecureContext) return resolve(true); // behind a proxy without TLS there are no locks, and tabs share a draft
  const keep = async () => {
    resolve(true);
    reloadedFrom = false;
    sessionStorage.setItem("draft", key);
    if (!signal.aborted) await new Promise((left) => signal.addEventListener("abort", left));
    await saving.get(key);
    if (sessionStorage.getItem("draft") === key) sessionStorage.removeItem("draft");
  };
  const awaitHolder = () => navigator.locks.request(key, { signal: AbortSignal.timeout(key === reloadedFrom ? reloadMs : letGoMs) }, keep);
  navigator.locks.request(key, { ifAvailable: true }, (lock) => (lock ? keep() : awaitHolder())).catch(() => resolve(false));
});

export class Draft {
  /** @type {Body | undefined} */
  #file;
  /** Ties the fields to their file, since the two are not stored in one step. */
  #fileID = 0;
  #fieldsKept = true;
  #fileKept = true;

  /** False while the browser has no room for all of it. */
  get isKept() {
    return this.#fieldsKept && this.#fileKept;
  }

  /**
   * Takes up a draft on a subject that no other tab is writing: this tab's before a reload, the one that the address names, or else the newest. Or it starts one.
   * @param {View} view @param {string} subject
   */
  static async open(view, subject) {
    sessionStorage.removeItem("saved");
    const rank = (/** @type {Stored} */ { key }) => [view.parameters.get("draft"), reloadedFrom].lastIndexOf(key);
    for (const stored of storedDrafts(view).sort((a, b) => rank(b) - rank(a))) {
      if (stored.subject === subject && (await hold(stored.key, view))) return new Draft(stored.key, subject, await loadFile(stored.key));
    }
    const key = keyPrefix(view) + crypto.getRandomValues(new Uint32Array(2)).join("-");
    await hold(key, view);
    return new Draft(key, subject);
  }

  /** @param {string} key @param {string} subject @param {{id: number, body: Body}} [file] */
  constructor(key, subject, file) {
    this.key = key;
    [this.#file, this.#fileID] = [file?.body, file?.id ?? 0];
    this.subject = subject;
    /** When it was last typed in, if it has been taken up again. @type {number | undefined} */
    this.leftAt = JSON.parse(localStorage.getItem(key) ?? "null")?.at;
    this.address = location.hash;
  }

  /** The file is missing, although hasFile is set, if the browser had no room for it. @returns {{fields: Fields, file?: Body} | undefined} */
  load() {
    const stored = JSON.parse(localStorage.getItem(this.key) ?? "null");
    const old = stored?.fileID === undefined && JSON.parse(localStorage.getItem(`file/${this.key}`) ?? "null"); // as earlier releases kept it
    if (stored && old) return { fields: stored.fields, file: { type: old.type, bytes: fromBase64(old.base64) } };
    return stored ? { fields: stored.fields, file: stored.fileID === this.#fileID ? this.#file : undefined } : undefined;
  }

  /** @param {Fields} fields @param {Body} [file] */
  store(fields, file) {
    this.keepFile(file);
    try {
      localStorage.setItem(this.key, JSON.stringify({ subject: this.subject, address: this.address, at: Date.now(), fields, fileID: this.#fileID }));
      this.#fieldsKept = true;
    } catch {
      this.#fieldsKept = false;
    }
  }

  /** @param {Body} [file] */
  async keepFile(file) {
    if (file === this.#file) return;
    [this.#file, this.#fileID, this.#fileKept] = [file, Math.random(), true];
    if (!file) await dropFile(this.key);
    else if (!(await storeFile(this.key, this.#fileID, file)) && file === this.#file) this.#fileKept = false;
  }

  /** Keeps every other form from the draft until a save has ended. @param {Promise<void>} save */
  async keepDuring(save) {
    saving.set(this.key, save);
    await save.finally(() => saving.delete(this.key));
  }

  /** Has this tab go on to the saved item, even if it is being reloaded. @param {string} address of that */
  leadsTo(address) {
    try {
      sessionStorage.setItem("saved", JSON.stringify([location.hash, address]));
    } catch {
      // With no room, only that reload shows a blank form.
    }
  }

  clear() {
    localStorage.removeItem(this.key);
    localStorage.removeItem(`file/${this.key}`);
    this.keepFile(undefined);
    this.#fieldsKept = true;
  }
}
