// @ts-check
// What is typed in a form outlasts a reload, a look at another item, and a change of the item.

import { base64 } from "./body.js";

/** @import { Place } from "./api.js" */
/** @import { Body } from "./reader.js" */

/**
 * spot is a place other than the device's, and typedAt where the device was. base is the fingerprint of what an edit began from.
 * @typedef {{name: string, text: string, hasFile: boolean, urgent: boolean, where: "here" | "spot" | "nowhere", spot: Place | null,
 *   typedAt: Place | null, base: string}} Fields
 */

export class Draft {
  /** @type {Body | undefined} */
  #storedFile;

  /** @param {string} incident @param {string} subject */
  constructor(incident, subject) {
    this.key = `draft/${incident}/${subject}`;
    this.fileKey = `draft-file/${incident}/${subject}`;
  }

  /** The file is missing, although hasFile is set, if the browser had no room for it. @returns {{fields: Fields, file?: Body} | undefined} */
  load() {
    const [fields, file] = [this.key, this.fileKey].map((key) => JSON.parse(sessionStorage.getItem(key) ?? "null"));
    this.#storedFile = file ? { type: file.type, bytes: Uint8Array.from(atob(file.base64), (c) => c.charCodeAt(0)) } : undefined;
    return fields ? { fields, file: this.#storedFile } : undefined;
  }

  /** @param {Fields} fields @param {Body} [file] */
  store(fields, file) {
    if (file !== this.#storedFile) sessionStorage.removeItem(this.fileKey);
    try {
      sessionStorage.setItem(this.key, JSON.stringify(fields));
      if (file && file !== this.#storedFile) sessionStorage.setItem(this.fileKey, JSON.stringify({ type: file.type, base64: base64(file) }));
    } catch {
      // The browser's storage is full. The form still has everything.
    }
    this.#storedFile = file;
  }

  clear() {
    sessionStorage.removeItem(this.key);
    sessionStorage.removeItem(this.fileKey);
  }
}
