// @ts-check
// Items as the rows of a list.

import { captionElement } from "./body.js";
import { el } from "./dom.js";
import { age, ago, count, itemLink, nameText, wayTo } from "./format.js";
import { spokenName } from "./recordfields.js";
import { caveat, entryIn, firstAge, keyOf, parseFollowUp } from "./threads.js";

/** @import { Age, Bearing, Entry, FollowUp, Item, Place, QueuedWrite } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Numbered } from "./threads.js" */

const mostFollowUps = 3;

export const reachWords = { "device": "Held here", "group": "On a device nearby", "out-of-reach": "Out of reach" };

/** @param {string} kind @param {string} text */
export const tag = (kind, text) => el("span", { className: `tag ${kind}` }, text);

/** @param {{name: string}} item */
export function title({ name }) {
  const to = parseFollowUp(name);
  return to ? el("span", {}, nameText(to.label), ", follow-up to ", spokenName(to.name)) : spokenName(name);
}

/** @param {string} [note] of a record */
export const noteLine = (note) => note && el("p", { className: "caption" }, nameText(note.slice(0, 200)));

/** Gives the age of words that were only made urgent or calm since, so that they do not pass for news. @param {Numbered & Age} record */
export const firstWritten = (record) => Boolean(record.same_as?.earlier_ms) && age(firstAge(record));

/** @param {Item} item */
const savedTags = (item) => [
  item.revoked && tag("doubted", "From a lost device"),
  item.displaced && tag("doubted", item.conflict ? "In conflict" : "Has another version"),
  tag(item.reach, reachWords[item.reach]),
  !item.held && item.held_version !== undefined && tag("doubted", "Older one held"),
];

/** @param {QueuedWrite} write */
const queuedTags = (write) => [
  write.delete && tag("doubted", "Deleted"),
  tag("queued", write.may_be_saved ? "Unconfirmed" : write.state === "refused" ? "Not saved" : "On this device only"),
];

/** @param {Entry} entry @param {Place | null} here @param {Child} heading @param {Bearing} [bearing] @param {string} [note] */
function rowLink(entry, here, heading, bearing, note) {
  const [distance, doubt] = [wayTo(here, entry), caveat(bearing)];
  return el("a", { className: "row", href: itemLink(entry) },
    el("strong", {}, heading),
    noteLine(note),
    captionElement(entry.type),
    el("p", { className: "facts" }, el("b", {}, nameText(entry.owner)), ` · ${age(entry)}`, firstWritten(entry) && ` (first written ${firstWritten(entry)})`,
      "checked_ms" in entry && ` · checked\u00a0${ago(entry.checked_ms, entry.checked_at_least)}`),
    el("p", { className: "facts tags" },
      entry.urgent && tag("urgent", "Urgent"),
      doubt && tag("doubted", doubt.headline),
      ...("state" in entry ? queuedTags(entry) : savedTags(entry)),
      distance && el("b", {}, distance)));
}

/** One that does not count stands under a notice that says so. @param {FollowUp} followUp */
export const followUpRow = (followUp) => rowLink(entryIn(followUp), null, nameText(followUp.label), followUp.counts ? followUp : undefined);

/**
 * Puts each entry above its newest follow-ups. A follow-up stands alone only if its item is not there.
 * @param {Entry[]} entries @param {Place | null} here @param {(entry: Entry) => string | undefined} [noteOf]
 */
export function rows(entries, here, noteOf) {
  const inThreads = new Set(entries.filter(({ name }) => !parseFollowUp(name)).flatMap(({ follow_ups = [] }) => follow_ups.map(entryIn).map(keyOf)));
  return el("ul", {}, ...entries.filter((entry) => !inThreads.has(keyOf(entry))).flatMap((entry) => {
    const thread = entry.follow_ups ?? [];
    const shown = thread.filter(({ counts }) => counts).filter(({ latest, queued }, i) => i < mostFollowUps || latest || queued);
    const allEarlier = thread.every(({ subject }) => ["current", "earlier"].includes(subject));
    const others = thread.length - shown.length;
    return [
      el("li", {}, rowLink(entry, here, title(entry), entry.bearing, noteOf?.(entry))),
      ...shown.map((followUp) => el("li", { className: "follow-up" }, followUpRow(followUp))),
      others > 0 && el("li", { className: "follow-up facts" }, el("a", { className: "row", href: itemLink(entry) }, count(others, `${allEarlier ? "earlier" : "other"} follow-up`))),
    ];
  }));
}
