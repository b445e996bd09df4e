// @ts-check
// When a photo was taken, which may be long before it was saved. The date lives in the photo's own bytes, so it cannot stray to another.

import { expected, locate } from "./api.js";
import { el, show } from "./dom.js";
import { ago } from "./format.js";

/** @import { Body } from "./reader.js" */

/** What the device has read from each picture, or undefined while it is asked. @type {WeakMap<Uint8Array, string | undefined>} */
const dates = new WeakMap();

/** A scene may have changed in this time. */
const staleMs = 3_600_000;

/** @param {Body} picture */
export function takenElement({ bytes }) {
  const line = el("div", {}, describe(dates.get(bytes)));
  if (!dates.has(bytes)) {
    dates.set(bytes, undefined);
    locate(new Blob([bytes])).then(
      ({ taken }) => (dates.set(bytes, taken), show(line, describe(taken))),
      (error) => (expected(error), dates.delete(bytes))); // the next refresh asks again
  }
  return line;
}

/** @param {string} [taken] */
function describe(taken) {
  if (!taken) return undefined;
  const ms = Date.now() - Date.parse(taken);
  return el("p", {}, ms > staleMs && el("span", { className: "tag doubted" }, `Taken ${ago(ms)}`),
    ms > staleMs ? " on " : "Taken on ", `${taken.slice(0, 10)} at ${taken.slice(11, 16)}, by the camera's clock`);
}
