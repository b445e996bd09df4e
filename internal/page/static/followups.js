// @ts-check
// The follow-ups beside an item.

import { list } from "./api.js";
import { bodyElement } from "./body.js";
import { actions, el, notice, show } from "./dom.js";
import { link, nameText } from "./format.js";
import { keepFresh } from "./live.js";
import { QueuedWrites, queuedNotice } from "./outbox.js";
import { Reader, whyUnreachable } from "./reader.js";
import { followUpPrefix, rowLink } from "./rows.js";

/** @import { Item } from "./api.js" */
/** @import { View } from "./live.js" */

const mostFollowUps = 200;
/** Larger bodies cost the radio too much to fetch unasked; they open with a tap. */
const mostUnaskedBytes = 4096;
/** A browser has few connections to one host, and the rest of the page needs some. */
const mostReadsAtOnce = 2;

/**
 * @param {View} view @param {string} owner @param {string} name
 * @param {HTMLElement} headline gets the latest one, for the top of the item
 */
export function followUps(view, owner, name, headline) {
  const prefix = followUpPrefix(owner, name);
  const section = el("section", { id: "follow-ups" });
  const queued = new QueuedWrites();
  /** @type {Map<string, Reader>} */
  const readers = new Map();
  /** @param {{name: string}} item */
  const label = (item) => nameText(item.name.slice(prefix.length));

  /** @param {Item} item */
  function body(item) {
    const key = `${item.owner}/${item.name}`;
    const reader = readers.get(key) ?? new Reader(view, item.owner, item.name);
    readers.set(key, reader);
    if (item.bytes === 0) return undefined;
    if (item.bytes > mostUnaskedBytes && !item.held) return el("p", {}, "Open it to fetch its details.");
    if (reader.isDue(item) && [...readers.values()].filter((r) => r.busy).length < mostReadsAtOnce) reader.read().then(() => reader.isCurrent(item) && refresh());
    if (reader.got && reader.isCurrent(item)) return !reader.got.deleted && bodyElement(reader.got, item.name);
    return el("p", {}, reader.failure ? `Its details have not arrived. ${whyUnreachable(reader.failure)}` : "Fetching its details…");
  }

  const refresh = keepFresh(view.signal, async () => {
    await queued.refresh((write) => write.name.startsWith(prefix));
    const { items, next } = await list({ prefix, limit: String(mostFollowUps) });
    const [latest] = items.sort((a, b) => a.age_ms - b.age_ms);
    show(headline, latest && el("p", {}, "Latest follow-up: ", el("b", {}, label(latest)), ", by ", nameText(latest.owner)));
    show(section,
      el("h2", {}, "Follow-ups"),
      ...queued.writes.map((write) => queuedNotice(write,
        el("a", { href: link("item", { owner: write.owner, name: write.name }) }, label(write)), queued.bodyElement(write))),
      next !== undefined && notice("warning", `Only ${mostFollowUps} are shown`, el("a", { href: link("items", { search: prefix }) }, "List them all")),
      items.length === 0 && el("p", {}, "None has reached this device."),
      el("ul", {}, ...items.map((item) => el("li", { className: "follow-up" }, rowLink(item, null, label(item)), body(item)))),
      actions(el("a", { className: "button primary", href: link("follow-up", { owner, name }) }, "Add a follow-up")));
  });
  return section;
}
