// @ts-check
// How far a large body has come, and its preview, since that can take minutes.

import { expected, itemPath, sameName, send, waitSeconds } from "./api.js";
import { bodyElement } from "./body.js";
import { maxSmallBytes } from "./contenttype.js";
import { el, notice } from "./dom.js";
import { duration, size } from "./format.js";

/** @import { Item } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */

/** @typedef {{owner: string, name: string, sending: boolean, bytes: number, done_bytes: number, left_ms?: number}} Transfer */

/** Returns nothing unless the item is large and on its way. @param {{owner: string, name: string, bytes: number} | undefined} item */
export async function progressOf(item) {
  if (!item || item.bytes <= maxSmallBytes) return undefined;
  /** @type {Transfer[]} */
  const transfers = (await send("/v1/transfers")).json().transfers;
  const moving = transfers.find(({ owner, name }) => owner === item.owner && sameName(name, item.name));
  return moving && notice("plain", `${size(moving.done_bytes)} of ${size(moving.bytes)} ${moving.sending ? "sent" : "here"}`,
    el("progress", { max: moving.bytes, value: moving.done_bytes }), moving.left_ms !== undefined && `About ${duration(moving.left_ms)} more, at this pace.`);
}

export class Preview {
  /** @type {{version: number, body?: Body} | undefined} */
  #got;
  #busy = false;

  /** Returns the preview of a listed version, or asks for it. @param {View} view @param {Item} listed @param {() => void} onarrival */
  of(view, { owner, name, version, bytes }, onarrival) {
    if (this.#got?.version === version) return this.#got.body && el("div", {}, el("p", {}, "A preview, until the whole has come:"), bodyElement(this.#got.body, name));
    if (this.#busy || bytes <= maxSmallBytes) return undefined;
    this.#busy = true;
    send(itemPath(owner, name), { preview: "ok", min: String(version), wait: `${waitSeconds}s` }, { signal: view.signal }).then(({ headers, bytes: small }) => {
      const body = headers.has("Cairn-Preview") ? { bytes: small, type: "image/jpeg" } : undefined;
      this.#got = { version: Number(headers.get("Cairn-Version")), body };
      if (body && this.#got.version === version) onarrival();
    }, expected).finally(() => (this.#busy = false));
    return undefined;
  }
}
