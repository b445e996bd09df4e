// @ts-check
// What makes an item a follow-up, and the words for what the device says of one. The rule itself is in package followup.

import { parameter } from "./contenttype.js";

/** @import { Age, Bearing, FollowUp, SameAs } from "./api.js" */

/** A version, or a write in the outbox, which has no number yet. @typedef {{version?: number, same_as?: SameAs}} Numbered */

/** A follow-up to OWNER/NAME is anybody's item called NAME/@OWNER/LABEL. @param {{owner: string, name: string}} original */
export const followUpPrefix = ({ owner, name }) => `${name}/@${owner}/`;

/** Returns the original and the label, if this is a follow-up's name. @param {string} name */
export function parseFollowUp(name) {
  const parts = /^(.+)\/@([^/]+)\/([^/]+)$/s.exec(name);
  return parts && { name: parts[1], owner: parts[2], label: parts[3] };
}

/** @param {{owner: string, name: string}} item */
export const keyOf = ({ owner, name }) => `${owner}/${name.normalize()}`;

/** @param {Age} a @param {Age} b */
export const newestFirst = (a, b) => a.age_ms - b.age_ms;

/** The number that a version keeps when it is signed again, restored or made urgent. @param {Numbered} record */
export const firstVersion = ({ version, same_as }) => same_as?.version || version;

/** The age of its words, which a change of urgency does not renew. @param {Numbered & Age} record @returns {Age} */
export const firstAge = ({ age_ms, age_at_least, age_guessed, same_as }) => ({ age_ms: age_ms + (same_as?.earlier_ms ?? 0), age_at_least, age_guessed });

/** Returns the version that a follow-up's writer saw, 0 for none, or undefined if it does not say. @param {{type: string}} followUp */
export function aboutOf({ type }) {
  const about = parameter(type, "about") ?? "";
  return /^\d+$/.test(about) ? Number(about) : undefined;
}

/** @param {FollowUp} followUp */
export const entryIn = (followUp) => followUp.queued ?? followUp.item;

const edited = {
  earlier: { headline: "Before the last edit", why: "The item has an edit that whoever wrote this had not seen. Check that it still holds." },
  unknown: { headline: "Perhaps before the last edit", why: "This device cannot tell which was written first." },
};

/** The words for follow-ups that do not count for their item. */
export const demoted = {
  newer: { to: "a newer version", headline: "About a newer version", why: "Whoever wrote this saw a version that has not reached this device." },
  unknown: { to: "this or an earlier version", headline: "Perhaps about an earlier version", why: "This device cannot tell which was written first." },
  earlier: {
    to: "an earlier version", headline: "About an earlier version",
    why: "Whoever wrote this had not seen the item as it is now. It may be about an earlier record of the same name.",
  },
};

/** Returns what a reader must know of a follow-up, unless it is about its item as that stands. @param {Bearing} [bearing] */
export function caveat(bearing) {
  if (!bearing || bearing.subject === "current") return undefined;
  return bearing.counts && bearing.subject !== "newer" ? edited[bearing.subject] : demoted[bearing.subject];
}
