// @ts-check
// The notes of the records in a list, whose IDs tell nothing.

import { expected } from "./api.js";
import { queuedBody } from "./outbox.js";
import { Reader } from "./reader.js";
import { kindIn, noteIn } from "./recordfields.js";
import { keyOf } from "./threads.js";

/** @import { Entry } from "./api.js" */
/** @import { View } from "./live.js" */

/** More than a record's form can make. */
const mostBytes = 16_384;

/** A note is never shown beside another version than its own. @param {Entry} entry */
const versionKey = (entry) => `${keyOf(entry)}\n${"state" in entry ? entry.idempotency_key : entry.version}`;

/** Reads only what is on the device, so that a list costs the radio nothing. */
export class Notes {
  /** @type {Map<string, string>} */
  #notes = new Map();

  /** @param {View} view */
  constructor(view) {
    this.view = view;
  }

  /** @param {Entry[]} entries @returns {Promise<(entry: Entry) => string | undefined>} */
  async of(entries) {
    const unread = entries.filter((entry) => kindIn(entry.name) && entry.bytes <= mostBytes && !this.#notes.has(versionKey(entry)));
    // One at a time: a browser has few connections to one host, and the rest of the page needs some.
    for (const entry of unread) {
      const body = await this.#bodyOf(entry);
      if (body) this.#notes.set(versionKey(entry), noteIn(new TextDecoder().decode(body.bytes)));
    }
    return (entry) => this.#notes.get(versionKey(entry));
  }

  /** @param {Entry} entry */
  async #bodyOf(entry) {
    if ("state" in entry) return entry.delete ? undefined : queuedBody(entry).catch((error) => void expected(error));
    const reader = new Reader(this.view, entry.owner, entry.name);
    if (entry.held) await reader.read(0);
    return reader.got?.version === entry.version ? reader.got : undefined;
  }
}
