// @ts-check
// The follow-ups beside an item.

import { listAll } from "./api.js";
import { bodyElement } from "./body.js";
import { actions, el, linkButton, notice, show } from "./dom.js";
import { ago, count, itemLink, link, nameText } from "./format.js";
import { keepFresh } from "./live.js";
import { QueuedWrites, queuedNotice, standing } from "./outbox.js";
import { Reader } from "./reader.js";
import { followUpRow } from "./rows.js";
import { followUpPrefix, isCurrent, keyOf, newestFirst, parseFollowUp } from "./threads.js";

/** @import { Item, QueuedWrite } from "./api.js" */
/** @import { View } from "./live.js" */

/** Larger bodies cost the radio too much to fetch unasked; they open with a tap. */
const mostUnaskedBytes = 4096;
/** A browser has few connections to one host, and the rest of the page needs some. */
const mostReadsAtOnce = 2;

/** @param {{name: string}} followUp */
const label = ({ name }) => nameText(parseFollowUp(name)?.label ?? name);

/**
 * @param {View} view @param {{owner: string, name: string}} original
 * @param {HTMLElement} headline gets the latest one, for the top of the item
 */
export function followUps(view, original, headline) {
  const prefix = followUpPrefix(original).normalize();
  const section = el("section", { id: "follow-ups" });
  const queued = new QueuedWrites();
  /** @type {Map<string, Reader>} */
  const readers = new Map();

  /** @param {Item} item */
  function details(item) {
    const reader = readers.get(keyOf(item)) ?? new Reader(view, item.owner, item.name);
    readers.set(keyOf(item), reader);
    if (item.bytes > mostUnaskedBytes && !item.held) return el("p", {}, "Open it to fetch its details.");
    if (reader.isDue(item) && [...readers.values()].filter((r) => r.busy).length < mostReadsAtOnce) reader.read().then(() => reader.isCurrent(item) && refresh());
    if (reader.got && reader.isCurrent(item)) return !reader.got.deleted && bodyElement(reader.got, item.name);
    return el("p", {}, reader.failure ? `Its details have not arrived. ${reader.failure.message}` : "Fetching its details…");
  }

  /** @param {Item | QueuedWrite} entry */
  const row = (entry) => ("state" in entry
    ? el("li", {}, queuedNotice(entry, el("a", { href: itemLink(entry) }, label(entry)), queued.bodyElement(entry)))
    : el("li", { className: "follow-up" }, followUpRow(entry), entry.bytes > 0 && details(entry)));

  const refresh = keepFresh(view.signal, async () => {
    await queued.refresh((write) => write.name.normalize().startsWith(prefix));
    const [items, record] = await Promise.all([listAll({ prefix }), standing(original)]);
    const all = [...queued.writes, ...items].sort(newestFirst);
    const current = all.filter((entry) => isCurrent(entry, record));
    const earlier = all.filter((entry) => !isCurrent(entry, record));
    const latest = current.find((entry) => !("state" in entry) || (entry.state === "waiting" && !entry.delete));
    show(headline,
      latest && el("p", {}, "Latest follow-up: ", el("b", {}, label(latest)), ", by ", nameText(latest.owner), `, ${ago(latest.age_ms)}`,
        "state" in latest ? " (on this device only)" : latest.revoked && " (from a lost device)"),
      !latest && earlier.length > 0 && el("p", {}, `Further down: ${count(earlier.length, "follow-up")} to an earlier version.`));
    show(section,
      el("h2", {}, "Follow-ups"),
      current.length === 0 && el("p", {}, `None ${earlier.length > 0 ? "to this version " : ""}has reached this device.`),
      el("ul", {}, ...current.map(row)),
      actions(linkButton("Add a follow-up", link("follow-up", original), "primary")),
      earlier.length > 0 && el("div", {},
        notice("warning", "About an earlier version", "Whoever wrote these had not seen what is above. They may be about an earlier record of the same name."),
        el("ul", {}, ...earlier.map(row))));
  });
  return section;
}
