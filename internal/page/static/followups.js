// @ts-check
// The follow-ups beside an item.

import { listAll } from "./api.js";
import { bodyElement } from "./body.js";
import { actions, el, linkButton, notice, show } from "./dom.js";
import { age, count, itemLink, link, nameText } from "./format.js";
import { QueuedWrites, queuedNotice } from "./outbox.js";
import { Reader } from "./reader.js";
import { followUpRow, tag } from "./rows.js";
import { demoted, firstAge, firstVersion, follows, keyOf, latestWordsFirst, parseFollowUp, subjectOf } from "./threads.js";

/** @import { Item, QueuedWrite } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Version } from "./reader.js" */

/** Larger bodies cost the radio too much to fetch unasked; they open with a tap. */
const mostUnaskedBytes = 4096;
/** A browser has few connections to one host, and the rest of the page needs some. */
const mostReadsAtOnce = 2;

/** @param {ReturnType<typeof subjectOf>} subject */
export const subjectNotice = (subject) => subject !== "current" && notice("warning", demoted[subject].headline, demoted[subject].why);

/** @param {{name: string}} followUp */
const label = ({ name }) => nameText(parseFollowUp(name)?.label ?? name);

/** The item's view loads and shows these with the item itself, so that they are never beside another record, even for a moment. */
export class FollowUps {
  headline = el("div");
  section = el("section", { id: "follow-ups" });
  #queued = new QueuedWrites();
  /** @type {Item[]} */
  #items = [];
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
    this.#items = await listAll({ prefix });
  }

  /** @param {Item | QueuedWrite | undefined} record as it stands @param {Version | undefined} got the version on the screen */
  show(record, got) {
    const all = [...this.#queued.writes, ...this.#items].filter((entry) => follows(entry, { ...record, ...this.original })).sort(latestWordsFirst);
    const { current = [], ...others } = Object.groupBy(all, (entry) => subjectOf(entry, record));
    const groups = /** @type {[keyof typeof demoted, typeof all][]} */ (Object.entries(others));
    const onScreen = record && "state" in record ? record : got && !got.deleted ? got : undefined;
    const isOutdated = onScreen !== undefined && (!record || firstVersion(onScreen) !== firstVersion(record));
    const latest = isOutdated ? [] : perhapsLatest(current);
    // One that only waits in the outbox has no number, and the form goes by its time.
    const seen = got?.deleted && !onScreen ? 0 : firstVersion(onScreen ?? record ?? { version: 0 });
    show(this.headline,
      ...latest.map((entry, i) => el("p", {}, i === 0 ? "Latest follow-up: " : "Or perhaps this is later: ", entry.urgent && tag("urgent", "Urgent"), entry.urgent && " ", el("b", {}, label(entry)),
        ", by ", nameText(entry.owner), `, ${age(firstAge(entry))}`, "state" in entry ? (entry.may_be_saved ? " (unconfirmed)" : " (on this device only)") : entry.revoked && " (from a lost device)")),
      ...(latest.length > 0 ? [] : groups).map(([subject, entries]) => el("p", {}, `Further down: ${count(entries.length, "follow-up")} to ${demoted[subject].to}.`)));
    show(this.section,
      el("h2", {}, "Follow-ups"),
      current.length === 0 && el("p", {}, `None ${groups.length > 0 ? `to the ${isOutdated ? "newest" : "present"} version ` : ""}has reached this device.`),
      current.length > 0 && isOutdated && record && el("p", {}, "These are about the newest version, not the one above."),
      el("ul", {}, ...current.map((entry) => this.#row(entry))),
      actions(linkButton("Add a follow-up", link("follow-up", { ...this.original, ...(seen !== undefined && { seen: String(seen) }) }), "primary")),
      ...groups.map(([subject, entries]) => el("div", {}, subjectNotice(subject), el("ul", {}, ...entries.map((entry) => this.#row(entry))))));
  }

  /** @param {Item | QueuedWrite} entry */
  #row(entry) {
    return "state" in entry
      ? el("li", {}, queuedNotice(entry, el("a", { href: itemLink(entry) }, label(entry)), this.#queued.bodyElement(entry)))
      : el("li", { className: "follow-up" }, followUpRow(entry), entry.bytes > 0 && this.#details(entry));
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

/** An age that is only a lower bound does not show that those after it are older. @param {(Item | QueuedWrite)[]} newestFirst */
function perhapsLatest(newestFirst) {
  const standing = newestFirst.filter((entry) => !("state" in entry) || (entry.state === "waiting" && !entry.delete));
  return standing.slice(0, standing.findIndex((entry) => !entry.age_at_least) + 1 || undefined);
}
