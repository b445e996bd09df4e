// @ts-check
// What makes an item a follow-up, and which follow-ups speak of an item as it stands.

import { listAll, lookUp, sameName } from "./api.js";
import { parameter } from "./contenttype.js";

/** @import { Age, Item, SameAs } from "./api.js" */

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

/** A list that is filtered or cut off may have a stale follow-up without the newer one, so threads are made from all of them. */
export const allFollowUps = () => listAll({ search: "/@" });

/** @param {Age} a @param {Age} b */
export const newestFirst = (a, b) => a.age_ms - b.age_ms;

/** The number that a version keeps when it is signed again, restored or made urgent. @param {Numbered} record */
export const firstVersion = ({ version, same_as }) => same_as?.version || version;

/** The age of its words, which a change of urgency does not renew. @param {Numbered & Age} record @returns {Age} */
export const firstAge = ({ age_ms, age_at_least, age_guessed, same_as }) => ({ age_ms: age_ms + (same_as?.earlier_ms ?? 0), age_at_least, age_guessed });

/** @param {Numbered & Age} a @param {Numbered & Age} b */
export const latestWordsFirst = (a, b) => newestFirst(firstAge(a), firstAge(b));

/** Returns the version that a follow-up's writer saw, 0 for none, or undefined if it does not say. @param {{type: string}} followUp */
export function aboutOf({ type }) {
  const about = parameter(type, "about") ?? "";
  return /^\d+$/.test(about) ? Number(about) : undefined;
}

/**
 * Reports whether something is a follow-up to any version of an item. One that another device has restored as its own keeps those it had.
 * @param {{name: string, type: string}} entry @param {{owner: string, name: string} & Numbered} original
 */
export function follows(entry, original) {
  const to = parseFollowUp(entry.name);
  if (!to || !sameName(to.name, original.name)) return false;
  return sameName(to.owner, original.owner) || (original.same_as !== undefined && aboutOf(entry) === original.same_as.version);
}

/**
 * Says which version a follow-up speaks of. A name may have passed to another record, even before the follow-up
 * was written out of reach, so it notes which version it is about. Otherwise the ages tell, if they are known.
 * @param {{type: string} & Numbered & Age} followUp
 * @param {Numbered & Age} [original]
 * @returns {"current" | "earlier" | "newer" | "unknown"}
 */
export function subjectOf(followUp, original) {
  if (!original) return "current";
  const about = aboutOf(followUp);
  if (about === undefined) {
    if (latestWordsFirst(followUp, original) > 0) return original.age_at_least ? "unknown" : "earlier";
    return followUp.age_at_least ? "unknown" : "current";
  }
  if (about === original.version || about === firstVersion(original)) return "current";
  return about > (original.version ?? Infinity) ? "newer" : "earlier";
}

/** The words for follow-ups that do not head their item. */
export const demoted = {
  newer: { to: "a newer version", headline: "About a newer version", why: "Whoever wrote this saw a version that has not reached this device." },
  unknown: { to: "this or an earlier version", headline: "Perhaps about an earlier version", why: "This device cannot tell which was written first." },
  earlier: {
    to: "an earlier version", headline: "About an earlier version",
    why: "Whoever wrote this had not seen the item as it is now. It may be about an earlier record of the same name.",
  },
};

/**
 * Finds the follow-ups that are not about their item as it stands, with the words that say so: a list may have one without its item.
 * @param {Item[]} items @returns {Promise<Map<Item, string>>}
 */
export async function demotedAmong(items) {
  /** @type {Map<string, Item | Promise<Item | undefined>>} */
  const originals = new Map(items.map((item) => [keyOf(item), item]));
  /** @type {Map<Item, string>} */
  const found = new Map();
  await Promise.all(items.map(async (item) => {
    const to = parseFollowUp(item.name);
    if (!to) return;
    if (!originals.has(keyOf(to))) originals.set(keyOf(to), lookUp(to.owner, to.name));
    const subject = subjectOf(item, await originals.get(keyOf(to)));
    if (subject !== "current") found.set(item, demoted[subject].headline);
  }));
  return found;
}
