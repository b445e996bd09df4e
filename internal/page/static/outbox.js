// @ts-check
// Writes that are on this device only.

import { expected, getOutbox, lookUp, sameName, send } from "./api.js";
import { bodyElement, captionElement } from "./body.js";
import { actions, button, el, linkButton, notice, show } from "./dom.js";
import { ago, itemLink, link } from "./format.js";
import { keepFresh } from "./live.js";
import { reasons } from "./reasons.js";
import { title } from "./rows.js";

/** @import { QueuedWrite } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */

/** @param {QueuedWrite} write @returns {Promise<Body>} */
export const queuedBody = async (write) => ({ type: write.type, bytes: (await send(`/v1/outbox/${write.id}`)).bytes });

/**
 * Returns the last thing written under a name: a write that waits, or else the catalog's entry. A deleted item has neither.
 * @param {{owner: string, name: string}} item
 */
export async function standing({ owner, name }) {
  // The outbox comes first: a write that has left it by now is in the catalog.
  const waiting = (await getOutbox()).filter((write) => write.owner === owner && sameName(write.name, name) && write.state === "waiting").at(-1);
  if (!waiting) return lookUp(owner, name);
  return waiting.delete ? undefined : waiting;
}

/** @param {QueuedWrite} write @param {Child[]} content */
export function queuedNotice(write, ...content) {
  const made = `${write.delete ? "Deleted" : "Written"} ${ago(write.age_ms)}.`;
  if (write.state === "refused") {
    return write.reason === "superseded"
      ? notice("unconfirmed", "Unconfirmed", `${made} It may have been saved, but the item has changed since.`, ...content)
      : notice("not-saved", "Not saved", `${made} ${reasons.get(write.reason) ?? write.detail}`, ...content);
  }
  if (write.reason === "unconfirmed") {
    return notice("unconfirmed", "Unconfirmed", `${made} It is on this device, but a second one has not confirmed it. This device keeps trying.`, ...content);
  }
  const next = write.delete
    ? "The others are told once one is in reach."
    : "Nobody else has this yet. It is saved by itself once another device can take it.";
  return notice("queued", "On this device only", `${made} ${next}`, write.reason === "twin" && reasons.get(write.reason), ...content);
}

/** The queued writes of one view, with their bodies. */
export class QueuedWrites {
  /** @type {QueuedWrite[]} */
  writes = [];
  /** @type {Map<number, Body>} */
  #bodies = new Map();

  /** @param {(write: QueuedWrite) => boolean} wanted */
  async refresh(wanted) {
    this.writes = (await getOutbox()).filter(wanted).reverse();
    for (const write of this.writes.filter(({ id }) => !this.#bodies.has(id))) {
      const body = await queuedBody(write).catch(expected);
      if (!(body instanceof Error)) this.#bodies.set(write.id, body);
    }
  }

  /** @param {QueuedWrite} write */
  bodyElement(write) {
    const body = this.#bodies.get(write.id);
    return body && el("div", {}, bodyElement(body, write.name), captionElement(write.type));
  }
}

/** @param {QueuedWrite} write */
export const mayBeSaved = (write) => ["unconfirmed", "in-progress", "superseded"].includes(write.reason);

/** @param {string} name @param {boolean} inDoubt */
export const discardedNotice = (name, inDoubt) => notice("plain", "Discarded",
  el("p", {}, "What you wrote under ", el("b", {}, title({ name })), inDoubt ? " is out of the outbox. It may have been saved even so." : " is gone. Nobody else saw it."));

/** @param {QueuedWrite} write @param {(outcome: HTMLElement) => void} tell */
export function queuedActions(write, tell) {
  async function discard() {
    const inDoubt = mayBeSaved(write);
    if (!confirm(`Discard what you wrote under ${write.name}? ${inDoubt ? "It may have been saved even so." : "It is on no other device."}`)) return;
    tell(await send(`/v1/outbox/${write.id}`, {}, { method: "DELETE" }).then(
      () => discardedNotice(write.name, inDoubt),
      (error) => notice("warning", "Not discarded", expected(error).message, "It may have been saved by now.")));
  }
  const canRetry = write.state === "refused" && !write.delete && write.reason !== "damaged";
  return actions(
    canRetry && linkButton("Edit and save again", link("edit", { name: write.name, refused: String(write.id) })),
    button("Discard", discard, "danger"));
}

/** @param {View} view */
export function outboxView({ root, signal }) {
  const [outcome, content] = [el("div", { role: "status" }), el("div")];
  root.append(el("h1", {}, "Outbox"), outcome, content);
  const refresh = keepFresh(signal, async () => {
    const writes = await getOutbox();
    show(content,
      writes.length === 0 && el("p", {}, "Nothing is waiting. What you write with no other device in reach waits here until one appears."),
      ...writes.map((write) => queuedNotice(write,
        el("a", { href: itemLink(write) }, title(write)),
        queuedActions(write, (state) => (show(outcome, state), scrollTo(0, 0), refresh())))));
  });
}
