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

/** Puts a date into a JPEG that a canvas has made, as EXIF. @param {Blob} jpeg @param {string} [taken] */
export function withTaken(jpeg, taken) {
  if (!taken) return jpeg;
  const two = (/** @type {number} */ n) => [n >> 8, n & 255];
  const four = (/** @type {number} */ n) => [0, 0, ...two(n)];
  const ascii = (/** @type {string} */ text) => [...new TextEncoder().encode(text), 0];
  /** @param {number} id @param {number} type @param {number} count @param {number} at */
  const tag = (id, type, count, at) => [...two(id), ...two(type), ...four(count), ...four(at)];
  /** @param {number[][]} tags */
  const directory = (tags) => [...two(tags.length), ...tags.flat(), ...four(0)];

  const [date, offset] = [taken.slice(0, 19).replaceAll("-", ":").replace("T", " "), taken.slice(19)].map(ascii);
  const [firstAt, cameraAt, tags] = [8, 26, offset.length > 1 ? 2 : 1];
  const dateAt = cameraAt + 6 + 12 * tags;
  const exif = [
    ...ascii("Exif\0"), ...ascii("MM"), 42, ...four(firstAt),
    ...directory([tag(0x8769, 4, 1, cameraAt)]),
    ...directory([tag(0x9003, 2, date.length, dateAt), tag(0x9011, 2, offset.length, dateAt + date.length)].slice(0, tags)),
    ...date, ...offset,
  ];
  return new Blob([jpeg.slice(0, 2), Uint8Array.of(0xff, 0xe1, ...two(2 + exif.length), ...exif), jpeg.slice(2)], { type: jpeg.type });
}
