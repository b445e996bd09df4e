// @ts-check
// Items as the rows of a list.

import { captionElement } from "./body.js";
import { el } from "./dom.js";
import { ago, count, itemLink, nameText, way } from "./format.js";
import { isCurrent, keyOf, newestFirst, parseFollowUp } from "./threads.js";

/** @import { Item, Place } from "./api.js" */
/** @import { Child } from "./dom.js" */

const mostFollowUps = 3;

export const reachWords = { "device": "Held here", "group": "In the group", "out-of-reach": "Out of reach" };

/** @param {string} kind @param {string} text */
export const tag = (kind, text) => el("span", { className: `tag ${kind}` }, text);

/** @param {{name: string}} item */
export function title({ name }) {
  const to = parseFollowUp(name);
  return to ? el("span", {}, nameText(to.label), ", follow-up to ", nameText(to.name)) : nameText(name);
}

/** @param {Item} item @param {Place | null} here @param {Child} heading */
export function rowLink(item, here, heading = title(item)) {
  const distance = way(here, item.place);
  return el("a", { className: "row", href: itemLink(item) },
    el("strong", {}, heading),
    captionElement(item.type),
    el("p", { className: "facts" }, el("b", {}, nameText(item.owner)), ` · ${ago(item.age_ms)} · checked\u00a0${ago(item.checked_ms)}`),
    el("p", { className: "facts tags" },
      item.urgent && tag("urgent", "Urgent"),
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
 * @param {Item[]} items @param {Item[]} followUps @param {Place | null} here
 */
export function rows(items, followUps, here) {
  /** @type {Map<string, Item[]>} */
  const threads = new Map(items.filter((item) => !parseFollowUp(item.name)).map((item) => [keyOf(item), []]));
  /** @param {Item} item */
  function threadAbove(item) {
    const to = parseFollowUp(item.name);
    return to && threads.get(keyOf(to));
  }
  for (const followUp of followUps) threadAbove(followUp)?.push(followUp);
  return el("ul", {}, ...items.filter((item) => !threadAbove(item)).flatMap((item) => {
    const thread = threads.get(keyOf(item)) ?? [];
    const shown = thread.filter((followUp) => isCurrent(followUp, item)).sort(newestFirst).slice(0, mostFollowUps);
    const others = thread.length - shown.length;
    return [
      el("li", {}, rowLink(item, here)),
      ...shown.map((followUp) => el("li", { className: "follow-up" }, followUpRow(followUp))),
      others > 0 && el("li", { className: "follow-up facts" }, el("a", { className: "row", href: itemLink(item) }, count(others, "earlier follow-up"))),
    ];
  }));
}
