// @ts-check
// Writes that are on this device only.

import { expected, getOutbox, send } from "./api.js";
import { bodyElement } from "./body.js";
import { actions, button, el, notice, show } from "./dom.js";
import { ago, link, nameText } from "./format.js";
import { keepFresh } from "./live.js";

/** @import { QueuedWrite } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */

/** @param {QueuedWrite} write @returns {Promise<Body>} */
export const queuedBody = async (write) => ({ type: write.type, bytes: (await send(`/v1/outbox/${write.id}`)).bytes });

/** @param {QueuedWrite} write @param {Child[]} content */
export function queuedNotice(write, ...content) {
  const made = `${write.delete ? "Deleted" : "Written"} ${ago(write.age_ms)}.`;
  if (write.state === "refused") {
    return write.reason === "superseded"
      ? notice("unconfirmed", "Unconfirmed", `${made} It may have been saved, but the item has changed since.`, ...content)
      : notice("not-saved", "Not saved", `${made} ${write.detail}`, ...content);
  }
  if (write.reason === "unconfirmed") {
    return notice("unconfirmed", "Unconfirmed", `${made} It is on this device, but a second one has not confirmed it. This device keeps trying.`, ...content);
  }
  return notice("queued", "On this device only", `${made} Nobody else has this yet. It is saved by itself once another device can take it.`, ...content);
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
    return body && bodyElement(body, write.name);
  }
}

/** @param {QueuedWrite} write @param {() => void} refresh */
export function discardButton(write, refresh) {
  return button("Discard", async () => {
    const fate = ["unconfirmed", "superseded"].includes(write.reason) ? "It may have been saved even so." : "It is on no other device.";
    if (!confirm(`Discard this write of ${write.name}? ${fate}`)) return;
    await send(`/v1/outbox/${write.id}`, {}, { method: "DELETE" }).catch((error) => alert(expected(error).message));
    refresh();
  }, "danger");
}

/** @param {View} view */
export function outboxView({ root, signal }) {
  const refresh = keepFresh(signal, async () => {
    const writes = await getOutbox();
    show(root, el("h1", {}, "Outbox"),
      writes.length === 0 && el("p", {}, "Nothing is waiting. What you write with no other device in reach waits here until one appears."),
      ...writes.map((write) => queuedNotice(write,
        el("a", { href: link("item", { owner: write.owner, name: write.name }) }, nameText(write.name)),
        actions(discardButton(write, refresh)))));
  });
}
