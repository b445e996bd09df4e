// @ts-check
// Items as the rows of a list.

import { captionElement } from "./body.js";
import { el } from "./dom.js";
import { age, ago, count, itemLink, nameText, wayTo } from "./format.js";
import { firstAge, follows, latestWordsFirst, parseFollowUp, subjectOf } from "./threads.js";

/** @import { Age, Item, Place } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Numbered } from "./threads.js" */

const mostFollowUps = 3;

export const reachWords = { "device": "Held here", "group": "On a device nearby", "out-of-reach": "Out of reach" };

/** @param {string} kind @param {string} text */
export const tag = (kind, text) => el("span", { className: `tag ${kind}` }, text);

/** @param {{name: string}} item */
export function title({ name }) {
  const to = parseFollowUp(name);
  return to ? el("span", {}, nameText(to.label), ", follow-up to ", nameText(to.name)) : nameText(name);
}

/** Gives the age of words that were only made urgent or calm since, so that they do not pass for news. @param {Numbered & Age} record */
export const firstWritten = (record) => Boolean(record.same_as?.earlier_ms) && age(firstAge(record));

/** @param {Item} item @param {Place | null} here @param {Child} heading @param {string} [doubt] */
function rowLink(item, here, heading, doubt) {
  const distance = wayTo(here, item);
  return el("a", { className: "row", href: itemLink(item) },
    el("strong", {}, heading),
    captionElement(item.type),
    el("p", { className: "facts" }, el("b", {}, nameText(item.owner)), ` · ${age(item)}`, firstWritten(item) && ` (first written ${firstWritten(item)})`,
      ` · checked\u00a0${ago(item.checked_ms, item.checked_at_least)}`),
    el("p", { className: "facts tags" },
      item.urgent && tag("urgent", "Urgent"),
      doubt && tag("doubted", doubt),
      item.revoked && tag("doubted", "From a lost device"),
      item.displaced && tag("doubted", "Has another version"),
      tag(item.reach, reachWords[item.reach]),
      !item.held && item.held_version !== undefined && tag("doubted", "Older one held"),
      distance && el("b", {}, distance)));
}

/** @param {Item} item */
export const followUpRow = (item) => rowLink(item, null, nameText(parseFollowUp(item.name)?.label ?? item.name));

/**
 * Puts each item above its newest follow-ups. A follow-up among items stands alone only if its original is not there.
 * @param {Item[]} items @param {Item[]} followUps @param {Place | null} here @param {Map<Item, string>} [demoted] see demotedAmong
 */
export function rows(items, followUps, here, demoted) {
  const originals = Map.groupBy(items.filter((item) => !parseFollowUp(item.name)), (item) => item.name.normalize());
  /** @param {Item} item */
  const originalsOf = (item) => originals.get(parseFollowUp(item.name)?.name.normalize() ?? "")?.filter((original) => follows(item, original)) ?? [];
  /** @type {Map<Item, Item[]>} */
  const threads = new Map(items.map((item) => [item, []]));
  for (const followUp of followUps) for (const original of originalsOf(followUp)) threads.get(original)?.push(followUp);
  return el("ul", {}, ...items.filter((item) => originalsOf(item).length === 0).flatMap((item) => {
    const thread = threads.get(item) ?? [];
    const shown = thread.filter((followUp) => subjectOf(followUp, item) === "current").sort(latestWordsFirst).slice(0, mostFollowUps);
    const allEarlier = thread.every((followUp) => ["current", "earlier"].includes(subjectOf(followUp, item)));
    const others = thread.length - shown.length;
    return [
      el("li", {}, rowLink(item, here, title(item), demoted?.get(item))),
      ...shown.map((followUp) => el("li", { className: "follow-up" }, followUpRow(followUp))),
      others > 0 && el("li", { className: "follow-up facts" }, el("a", { className: "row", href: itemLink(item) }, count(others, `${allEarlier ? "earlier" : "other"} follow-up`))),
    ];
  }));
}
