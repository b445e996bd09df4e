// @ts-check
// The follow-ups beside an item.

import { bodyElement } from "./body.js";
import { actions, el, linkButton, notice, show } from "./dom.js";
import { age, count, itemLink, link, nameText } from "./format.js";
import { QueuedWrites, queuedNotice } from "./outbox.js";
import { Reader } from "./reader.js";
import { followUpRow, tag } from "./rows.js";
import { caveat, demoted, entryIn, firstAge, firstVersion, keyOf } from "./threads.js";

/** @import { Bearing, Entry, FollowUp, Item } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Version } from "./reader.js" */

/** Larger bodies cost the radio too much to fetch unasked; they open with a tap. */
const mostUnaskedBytes = 4096;
/** A browser has few connections to one host, and the rest of the page needs some. */
const mostReadsAtOnce = 2;

/** @param {Bearing} [bearing] */
export function caveatNotice(bearing) {
  const words = caveat(bearing);
  return words && notice("warning", words.headline, words.why);
}

/** They come in one answer with their item, so they are never beside another record, even for a moment. */
export class FollowUps {
  headline = el("div");
  section = el("section", { id: "follow-ups" });
  #queued = new QueuedWrites();
  /** @type {Map<string, Reader>} */
  #readers = new Map();

  /** @param {View} view @param {{owner: string, name: string}} original @param {() => void} refresh */
  constructor(view, original, refresh) {
    this.view = view;
    this.original = original;
    this.refresh = refresh;
  }

  async load() {
    const prefix = `${this.original.name}/@`.normalize();
    await this.#queued.refresh((write) => write.name.normalize().startsWith(prefix));
  }

  /** @param {Entry | undefined} record as it stands @param {FollowUp[]} thread @param {Version} [got] the version on the screen */
  show(record, thread, got) {
    const { current = [], ...others } = Object.groupBy(thread, (followUp) => (followUp.counts ? "current" : followUp.subject));
    const groups = /** @type {[keyof typeof demoted, FollowUp[]][]} */ (Object.entries(others));
    const onScreen = record && "state" in record ? record : got && !got.deleted ? got : undefined;
    const isOutdated = onScreen !== undefined && (!record || firstVersion(onScreen) !== firstVersion(record));
    const latest = isOutdated ? [] : current.filter((followUp) => followUp.latest);
    // One that only waits in the outbox has no number, and the form goes by its time.
    const seen = got?.deleted && !onScreen ? 0 : firstVersion(onScreen ?? record ?? { version: 0 });
    show(this.headline,
      ...latest.map((followUp, i) => headline(followUp, latest[i - 1])),
      ...(latest.length > 0 ? [] : groups).map(([subject, entries]) => el("p", {}, `Further down: ${count(entries.length, "follow-up")} to ${demoted[subject].to}.`)));
    show(this.section,
      el("h2", {}, "Follow-ups"),
      current.length === 0 && el("p", {}, `None ${groups.length > 0 ? `to the ${isOutdated ? "newest" : "present"} version ` : ""}has reached this device.`),
      current.length > 0 && isOutdated && record && el("p", {}, "These are about the newest version, not the one above."),
      el("ul", {}, ...current.map((entry) => this.#row(entry))),
      actions(linkButton("Add a follow-up", link("follow-up", { ...this.original, ...(seen !== undefined && { seen: String(seen) }) }), "primary")),
      ...groups.map(([subject, entries]) => el("div", {}, caveatNotice({ subject, counts: false }), el("ul", {}, ...entries.map((entry) => this.#row(entry))))));
  }

  /** @param {FollowUp} followUp */
  #row(followUp) {
    const entry = entryIn(followUp);
    return "state" in entry
      ? el("li", {}, queuedNotice(entry, el("a", { href: itemLink(entry) }, nameText(followUp.label)), followUp.counts && caveat(followUp)?.why, this.#queued.bodyElement(entry)))
      : el("li", { className: "follow-up" }, followUpRow(followUp), entry.bytes > 0 && this.#details(entry));
  }

  /** @param {Item} item */
  #details(item) {
    const reader = this.#readers.get(keyOf(item)) ?? new Reader(this.view, item.owner, item.name);
    this.#readers.set(keyOf(item), reader);
    if (item.bytes > mostUnaskedBytes && !item.held) return el("p", {}, "Open it to fetch its details.");
    if (reader.isDue(item) && [...this.#readers.values()].filter((r) => r.busy).length < mostReadsAtOnce) {
      reader.read().then(() => reader.isCurrent(item) && this.refresh());
    }
    if (reader.got && reader.isCurrent(item)) return !reader.got.deleted && bodyElement(reader.got, item.name);
    return el("p", {}, reader.failure ? `Its details have not arrived. ${reader.failure.message}` : "Fetching its details…");
  }
}

/** @param {FollowUp} followUp @param {FollowUp} [above] the one that seems later, and yet does not outdate it */
function headline(followUp, above) {
  const [entry, doubt] = [entryIn(followUp), caveat(followUp)];
  const lead = !above ? "Latest follow-up: " : entryIn(above).age_at_least ? "Or perhaps this is later: " : "About the item as it is now: ";
  return el("p", {}, lead, entry.urgent && tag("urgent", "Urgent"), entry.urgent && " ", el("b", {}, nameText(followUp.label)),
    ", by ", nameText(entry.owner), `, ${age(firstAge(entry))}`,
    "state" in entry ? (entry.may_be_saved ? " (unconfirmed)" : " (on this device only)") : entry.revoked && " (from a lost device)",
    doubt && " ", doubt && tag("doubted", doubt.headline));
}
