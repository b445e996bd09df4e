// @ts-check
// An item as a row of a list, and the naming rule for follow-ups.

import { el } from "./dom.js";
import { ago, link, nameText, way } from "./format.js";

/** @import { Item, Place } from "./api.js" */

/** A follow-up to OWNER/NAME is anybody's item called NAME/@OWNER/LABEL. @param {string} owner @param {string} name */
export const followUpPrefix = (owner, name) => `${name}/@${owner}/`;

/** Returns the original and the label, if this is a follow-up's name. @param {string} name */
export function parseFollowUp(name) {
  const parts = /^(.+)\/@([^/]+)\/([^/]+)$/s.exec(name);
  return parts && { name: parts[1], owner: parts[2], label: parts[3] };
}

/** @param {Item} item */
function holding(item) {
  const [kind, text] = item.held ? ["here", "Held here"] : item.held_version ? ["older", "Older one held"] : ["away", "Not held here"];
  return el("span", { className: `tag ${kind}` }, text);
}

/** @param {Item} item @param {Place | null} here @param {Node[]} title */
export function rowLink(item, here, ...title) {
  const distance = way(here, item.place);
  return el("a", { className: "row", href: link("item", { owner: item.owner, name: item.name }) },
    el("strong", {}, ...title),
    el("p", { className: "facts" }, el("b", {}, nameText(item.owner)), ` · saved ${ago(item.age_ms)} · checked\u00a0${ago(item.checked_ms)}`),
    el("p", { className: "facts" }, holding(item), distance && el("b", {}, ` ${distance}`), ` v${item.version}`));
}

/**
 * Puts each follow-up under its original, if that is in the list.
 * @param {Item[]} items @param {Place | null} here
 */
export function rows(items, here) {
  /** @type {Map<string, HTMLElement[]>} */
  const threads = new Map(items.map((item) => [`${item.owner}/${item.name}`, []]));
  for (const item of items) {
    const to = parseFollowUp(item.name);
    const thread = to && !parseFollowUp(to.name) && threads.get(`${to.owner}/${to.name}`);
    if (to && thread) {
      thread.push(el("li", { className: "follow-up" }, rowLink(item, null, nameText(to.label))));
    } else {
      const title = to ? [nameText(to.label), new Text(", follow-up to "), nameText(to.name)] : [nameText(item.name)];
      threads.get(`${item.owner}/${item.name}`)?.unshift(el("li", {}, rowLink(item, here, ...title)));
    }
  }
  return [...threads.values()].flat();
}
