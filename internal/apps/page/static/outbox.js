// @ts-check
// Writes that wait on this device.

import { Silence, expected, getOutbox, itemPath, list, sameName, send, unlessDeleted } from "./api.js";
import { bodyElement, captionElement, textOf } from "./body.js";
import { parameter, unknownType } from "./contenttype.js";
import { actions, button, el, linkButton, notice, show } from "./dom.js";
import { age, count, itemLink, link } from "./format.js";
import { keepFresh } from "./live.js";
import { storedBytes } from "./reader.js";
import { reasons } from "./reasons.js";
import { title } from "./rows.js";
import { firstAge, firstVersion, keyOf, parseFollowUp } from "./threads.js";
import { progressOf } from "./transfers.js";
import { discards } from "./writer.js";

/** @import { Entry, Item, QueuedWrite, SameAs } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */

/** The outbox shows short bodies, which tell two changes of one item apart. It may have 32 MB in all. */
const mostListedBytes = 4096;

/** @param {QueuedWrite} write @returns {Promise<Body>} */
export async function queuedBody(write) {
  const { bytes } = await send(`/v1/outbox/${write.id}`);
  storedBytes.add(bytes);
  return { type: write.type, bytes };
}

/**
 * Returns the last thing written under a name, with its follow-ups. That is a write that waits, or else the catalog's entry. A deleted item has neither.
 * @param {{owner: string, name: string}} item
 */
export async function threadOf({ owner, name }) {
  // The outbox comes first: a write that has left it by now is in the catalog.
  const waiting = (await getOutbox()).filter((write) => write.owner === owner && write.state === "waiting");
  const listing = owner ? await list({ owner, name }) : undefined;
  const entry = listing?.items.at(0);
  const writes = writesOf(waiting, name, entry);
  /** @type {Entry | undefined} */
  let record = unlessDeleted(entry);
  for (const write of writes) record = write.delete ? undefined : { ...write, same_as: write.same_as ?? (record && (await sameAs(write, record))) };
  return { record, followUps: (writes.at(-1) ?? entry ?? listing)?.follow_ups ?? [] };
}

/** As threadOf, for the record alone. @param {{owner: string, name: string}} item */
export const standing = async (item) => (await threadOf(item)).record;

/** Picks the writes of the item that a name means. Two spellings may be two items. @param {QueuedWrite[]} writes @param {string} name @param {Item} [entry] */
export const writesOf = (writes, name, entry) => writes.filter((write) => write.name === name || (entry ? write.name === entry.name : sameName(write.name, name)));

/** Lets a waiting deletion stand for the waiting writes before it, which will not be published. @param {QueuedWrite[]} oldestFirst */
function withoutUndone(oldestFirst) {
  /** @type {QueuedWrite[]} */
  let kept = [];
  for (const write of oldestFirst) {
    const undone = write.delete && write.state === "waiting" ? kept.filter(({ name, state }) => name === write.name && state === "waiting") : [];
    const mayHaveLeft = [write, ...undone].some((one) => one.dropped_may_be_saved) || undone.some((one) => one.may_be_saved);
    kept = [...kept.filter((one) => !undone.includes(one)), { ...write, dropped_may_be_saved: mayHaveLeft }];
  }
  return kept;
}

/**
 * Foresees the mark that the device gives a write that changes nothing but urgency, once it saves it.
 * @param {QueuedWrite} write @param {Item | QueuedWrite} before @returns {Promise<SameAs | undefined>}
 */
async function sameAs(write, before) {
  const label = (/** @type {Item | QueuedWrite} */ { bytes, type, place }) => JSON.stringify([bytes, type || unknownType, place]);
  if (write.urgent === before.urgent || label(write) !== label(before)) return undefined;
  const [mine, old] = await Promise.all([
    queuedBody(write), "state" in before ? queuedBody(before) : send(itemPath(before.owner, before.name), { min: String(before.version), wait: "0" }),
  ]).catch((error) => (expected(error), []));
  if (!mine || String(mine.bytes) !== String(old.bytes)) return undefined;
  return { version: firstVersion(before) ?? 0, earlier_ms: firstAge(before).age_ms - write.age_ms };
}

/** @param {QueuedWrite} write @param {Child[]} content */
export function queuedNotice(write, ...content) {
  const made = `${write.delete ? "Deleted" : "Written"} ${age(write)}.`;
  if (write.state === "refused") {
    const why = `${made} ${reasons.get(write.reason) ?? write.detail}`;
    return write.may_be_saved ? notice("unconfirmed", "Unconfirmed", why, "It may have been saved even so.", ...content) : notice("not-saved", "Not saved", why, ...content);
  }
  if (write.may_be_saved) {
    return notice("unconfirmed", "Unconfirmed", `${made} Others may have it already, but none has confirmed that. This device keeps trying.`, ...content);
  }
  const next = write.delete
    ? `${write.dropped_may_be_saved ? "What you wrote may have left this device. " : ""}The others are told once one is in reach.`
    : "Nobody else has this yet. It is saved by itself once another device can take it.";
  return notice("queued", "On this device only", `${made} ${next}`, write.reason === "twin" && reasons.get(write.reason), ...content);
}

/** The queued writes of one view, with their bodies. */
export class QueuedWrites {
  /** @type {QueuedWrite[]} */
  writes = [];
  /** @type {Map<number, Body>} */
  #bodies = new Map();

  /** @param {(write: QueuedWrite) => boolean} wanted @param {number} mostBytes of a body that is fetched */
  async refresh(wanted, mostBytes = Infinity) {
    this.writes = withoutUndone((await getOutbox()).filter(wanted)).reverse();
    for (const write of this.writes.filter(({ id, bytes }) => bytes <= mostBytes && !this.#bodies.has(id))) {
      const body = await queuedBody(write).catch(expected);
      if (!(body instanceof Error)) this.#bodies.set(write.id, body);
    }
  }

  /** Searches the writes as the device searches its catalog. Of an item's waiting writes, only the last counts. @param {string} search */
  matching(search) {
    const fold = (/** @type {string} */ text) => text.normalize("NFKC").toUpperCase();
    const isLast = (/** @type {QueuedWrite} */ write) => write === this.writes.find(({ name, state }) => name === write.name && state === write.state);
    return this.writes.filter(isLast).filter((write) => {
      const body = this.#bodies.get(write.id);
      const text = fold([keyOf(write), parameter(write.type, "caption"), body && textOf(body)].join(" "));
      return fold(search).split(/\s+/).every((word) => text.includes(word));
    });
  }

  /** @param {QueuedWrite} write */
  bodyElement(write) {
    const body = this.#bodies.get(write.id);
    return body && el("div", {}, bodyElement(body, write.name), captionElement(write.type));
  }
}

/** Says what became of the writes that a deletion has dropped, none of which had left the device. @param {string} name */
export const unseenNotice = (name) => notice("plain", "Discarded", el("p", {}, "What you wrote under ", el("b", {}, title({ name })), " is gone. Nobody else saw it."));

/** @param {QueuedWrite} dropped as it was when it left the outbox @param {Body} [body] */
function discardedNotice(dropped, body) {
  const change = el("p", {}, dropped.delete ? "The deletion of " : "What you wrote under ", el("b", {}, title(dropped)), ` ${age(dropped)} is out of the outbox. `,
    !dropped.may_be_saved && "Nobody else saw it.");
  const words = body && el("div", {}, bodyElement(body, dropped.name), captionElement(dropped.type));
  const stays = dropped.dropped_may_be_saved && "What you wrote before it may have left this device, and is not deleted.";
  if (!dropped.may_be_saved) return notice("plain", "Discarded", change, stays, words);
  return notice("unconfirmed", "Discarded, but others may have it", change,
    `It may have left this device, and cannot be called back. To put it right, ${dropped.delete ? "write the item again" : "save the right version under the same name"}.`, words);
}

/** Says which waiting writes rest on this one, and so are refused without it. @param {QueuedWrite} write @param {QueuedWrite[]} outbox */
function fallsWith(write, outbox) {
  const later = outbox.filter(({ id, state }) => id > write.id && state === "waiting" && write.state === "waiting");
  // From a write without a condition on, nothing rests on this one.
  const end = later.findIndex(({ name, conditional }) => name === write.name && !conditional);
  const resting = end < 0 ? later : later.slice(0, end);
  const changes = resting.filter(({ name }) => name === write.name).length;
  const followUps = resting.filter(({ name, follows_queued }) => follows_queued && sameName(parseFollowUp(name)?.name ?? "", write.name)).length;
  const fallen = [changes > 0 && count(changes, "later change"), followUps > 0 && count(followUps, "follow-up")].filter(Boolean).join(" and ");
  return fallen && ` Your ${fallen} to it will then not be saved either, but will stay in the outbox for you to save again.`;
}

/** @param {QueuedWrite} write @param {(outcome: HTMLElement) => void} tell */
export function queuedActions(write, tell) {
  async function discard() {
    // It may leave while the question is on the screen, so only the device's answer can say that it has not.
    const change = `${write.delete ? "the deletion of" : "what you wrote under"} ${write.name} ${age(write)}`;
    const outbox = await getOutbox().catch(expected);
    if (outbox instanceof Error) return tell(notice("warning", "Not discarded", outbox.message));
    if (!confirm(`Discard ${change}?${write.may_be_saved ? " Others may have it even so." : ""}${fallsWith(write, outbox)}`)) return;
    const body = write.delete ? undefined : await queuedBody(write).catch((error) => void expected(error));
    const request = send(`/v1/outbox/${write.id}`, {}, { method: "DELETE", headers: { Prefer: "return=representation" } });
    discards.set(write.idempotency_key, request.then(() => true, () => false));
    tell(await request.then(
      (answer) => discardedNotice(answer.json(), body),
      (error) => notice("warning", error instanceof Silence ? "Perhaps not discarded" : "Not discarded", expected(error).message, "It may have been saved by now.")));
  }
  const canRetry = write.state === "refused" && !write.delete && write.reason !== "damaged";
  return actions(
    canRetry && linkButton("Edit and save again", link("edit", { name: write.name, refused: String(write.id) })),
    button("Discard", discard, "danger"));
}

/** @param {View} view */
export function outboxView({ root, signal }) {
  const [outcome, content] = [el("div", { role: "status" }), el("div")];
  const queued = new QueuedWrites();
  root.append(el("h1", {}, "Outbox"), outcome, content);
  const refresh = keepFresh(signal, async () => {
    await queued.refresh(() => true, mostListedBytes);
    const writes = queued.writes.toReversed();
    const progress = await Promise.all(writes.map((write) => progressOf(write.state === "waiting" ? write : undefined)));
    show(content,
      writes.length === 0 && el("p", {}, "Nothing is waiting. What you write with no other device in reach waits here until one appears."),
      ...writes.map((write, i) => queuedNotice(write,
        el("a", { href: itemLink(write) }, title(write)), progress[i], queued.bodyElement(write),
        queuedActions(write, (state) => (show(outcome, state), scrollTo(0, 0), refresh())))));
  });
}
