// @ts-check
// Writes in the outbox, among the items of a list or a map.

import { QueuedWrites } from "./outbox.js";
import { keyOf } from "./threads.js";

/** @import { Entry, Item, QueuedWrite } from "./api.js" */

/** The device searches no larger body either. */
const mostSearchedBytes = 32_000;

export class Waiting {
  #queued = new QueuedWrites();

  /** @param {string} search @param {boolean} allUrgent whether urgent writes are found by any search */
  async find(search, allUrgent = false) {
    await this.#queued.refresh(() => true, search ? mostSearchedBytes : -1);
    const found = new Set(this.#queued.matching(search));
    return this.#queued.matching("").filter((write) => found.has(write) || (allUrgent && write.urgent));
  }

  /** Returns the last write that waits of each item, by key, as of the last search. */
  byKey() {
    return new Map(this.#queued.writes.filter(({ state }) => state === "waiting").map((write) => [keyOf(write), write]));
  }
}

/** Puts writes ahead of the items, and in place of those that they will replace. @param {Item[]} items @param {QueuedWrite[]} writes @returns {Entry[]} */
export function withWaiting(items, writes) {
  const listed = new Set(items.map(keyOf));
  const replaced = new Set(writes.filter(({ state }) => state === "waiting").map(({ owner, name }) => `${owner}/${name}`));
  return [...writes.filter((write) => !write.delete || listed.has(keyOf(write))), ...items.filter(({ owner, name }) => !replaced.has(`${owner}/${name}`))];
}

/** @param {QueuedWrite[]} writes */
export const unplaced = (writes) => writes.filter((write) => !write.place && !write.delete).length;
