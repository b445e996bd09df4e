// @ts-check
// How far a large body has come, since that can take minutes.

import { sameName, send } from "./api.js";
import { maxSmallBytes } from "./contenttype.js";
import { el, notice } from "./dom.js";
import { duration, size } from "./format.js";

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
