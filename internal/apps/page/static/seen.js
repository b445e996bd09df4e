// @ts-check
// What a follow-up's writer saw, in a form that outlasts a reload and the record itself.

import { firstAge, firstVersion } from "./threads.js";

/** @import { Item, QueuedWrite } from "./api.js" */

/**
 * A version, or "0" for no record. One in the outbox has no number yet, and is known by when it was written: "FROM-UNTIL" on this browser's clock.
 * @typedef {string} Seen
 */

/** What an age may be wrong by. */
const slackMs = 2000;

/** @param {Item | QueuedWrite} record */
const writtenAt = (record) => Date.now() - firstAge(record).age_ms;

/** @param {Item | QueuedWrite | undefined} record @returns {Seen} */
export const seenOf = (record) => (record ? String(firstVersion(record) ?? `${writtenAt(record) - slackMs}-${Date.now()}`) : "0");

/** @param {Seen} seen @param {Item | QueuedWrite | undefined} record */
export function wasSeen(seen, record) {
  const [from, until] = seen.split("-").map(Number);
  if (until === undefined) return seen === seenOf(record);
  return record !== undefined && from <= writtenAt(record) && writtenAt(record) <= until;
}

/**
 * Returns a follow-up's about, or undefined while the record that was seen has no number.
 * @param {Seen} seen @param {Item | QueuedWrite | undefined} record as it stands
 */
export function aboutFor(seen, record) {
  if (/^\d+$/.test(seen)) return seen;
  return record && wasSeen(seen, record) ? firstVersion(record)?.toString() : "0";
}
