// @ts-check
// What makes an item a follow-up, and which follow-ups speak of an item as it stands.

import { listAll } from "./api.js";
import { parameter } from "./contenttype.js";

/** A follow-up to OWNER/NAME is anybody's item called NAME/@OWNER/LABEL. @param {{owner: string, name: string}} original */
export const followUpPrefix = ({ owner, name }) => `${name}/@${owner}/`;

/** Returns the original and the label, if this is a follow-up's name. @param {string} name */
export function parseFollowUp(name) {
  const parts = /^(.+)\/@([^/]+)\/([^/]+)$/s.exec(name);
  return parts && { name: parts[1], owner: parts[2], label: parts[3] };
}

/** @param {{owner: string, name: string}} item */
export const keyOf = ({ owner, name }) => `${owner}/${name.normalize()}`;

/** A list that is filtered or cut off may have a stale follow-up without the newer one, so threads are made from all of them. */
export const allFollowUps = () => listAll({ search: "/@" });

/** @param {{age_ms: number}} a @param {{age_ms: number}} b */
export const newestFirst = (a, b) => a.age_ms - b.age_ms;

/**
 * Reports whether a follow-up speaks of the original as it stands. A name may have passed to another record, even
 * before the follow-up was written out of reach, so the page notes which version it is about. Otherwise the ages tell.
 * @param {{type: string, age_ms: number}} followUp
 * @param {{version?: number, age_ms: number}} [original] has no version while it is in the outbox
 */
export function isCurrent(followUp, original) {
  if (!original) return true;
  const about = Number(parameter(followUp.type, "about"));
  return about ? about >= (original.version ?? Infinity) : followUp.age_ms <= original.age_ms;
}
