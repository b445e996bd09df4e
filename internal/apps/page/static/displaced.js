// @ts-check
// Versions that their owner wrote over without having seen them, or that are in conflict with the one that readers get.

import { expected, fromHeader, send } from "./api.js";
import { bodyElement, captionElement } from "./body.js";
import { actions, button, el, notice } from "./dom.js";
import { age, itemLink, nameText } from "./format.js";
import { keyOf } from "./threads.js";

/** @import { Item } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */

/** @param {Item} item */
const headline = ({ conflict }) => (conflict ? "Conflicting versions" : "Written over unseen");

/** @param {Item} item @param {RequestInit} [init] */
const ask = ({ owner, name, version }, init) =>
  send(`/v1/displaced/${encodeURIComponent(owner)}/${encodeURIComponent(name)}`, { version: String(version) }, init);

/** @param {View} view */
export function displacedVersions(view) {
  /** @type {Map<string, Body>} */
  const bodies = new Map();

  /** @param {Item} item */
  async function heldNotice(item) {
    const key = `${item.version}/${keyOf(item)}`;
    if (!bodies.has(key)) {
      await ask(item).then(({ bytes, headers }) => bodies.set(key, { bytes, type: fromHeader(headers.get("Content-Type")) }), expected);
    }
    const body = bodies.get(key);
    const settling = item.owner === view.status().device ? "To settle it, save the item with the right text." : "Its owner can settle it.";
    const story = item.conflict
      ? `This version was written ${age(item)}. Nothing shows whether it or the one that readers get is the later. ${settling}`
      : `Its owner replaced this version, written ${age(item)}, without having seen it. Both may matter.`;
    return notice("warning", headline(item), story,
      el("a", { href: itemLink(item) }, nameText(`${item.owner}/${item.name}`)),
      body && el("div", {}, bodyElement(body, item.name), captionElement(body.type)),
      actions(button("Discard", async () => {
        if (!confirm(`Discard this version of ${item.name} for everyone? It cannot be brought back here. Other devices erase it only if this one owns it.`)) return;
        await ask(item, { method: "DELETE" }).catch((error) => alert(expected(error).message));
      }, "danger")));
  }

  return {
    all: () => Promise.all(view.status().displaced.map(heldNotice)),

    /** @param {{owner: string, name: string}} item @param {Item | undefined} entry in the catalog */
    async of(item, entry) {
      const held = view.status().displaced.filter((other) => keyOf(other) === keyOf(item));
      if (held.length > 0 || !entry?.displaced) return Promise.all(held.map(heldNotice));
      const story = entry.conflict
        ? "It has another version, which may be the later one."
        : "Its owner replaced an earlier version without having seen it, so this may not be the whole story.";
      return [notice("warning", headline(entry), `${story} Two devices keep that version, and their pages show it.`)];
    },
  };
}
