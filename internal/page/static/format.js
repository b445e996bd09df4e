// @ts-check
// Numbers, names and places in words.

import { el } from "./dom.js";

/** @import { Place } from "./api.js" */

/** Gives a time in the largest unit that fits it twice. @param {number} ms */
export function ago(ms) {
  const seconds = ms / 1000;
  /** @type {[number, string][]} */
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [length, unit] = units.find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.floor(seconds / length)}\u00a0${unit}\u00a0ago`;
}

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1e4) return `${bytes}\u00a0bytes`;
  return bytes < 1e6 ? `${Math.floor(bytes / 1e3)}\u00a0KB` : `${(bytes / 1e6).toFixed(1)}\u00a0MB`;
}

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

/** Shows a name so that it can neither reorder the words around it nor pass for another. @param {string} name */
export const nameText = (name) =>
  el("bdi", {}, name.replace(/\p{Bidi_Control}/gu, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`));

const metresPerDegree = 111320;

/** @param {Place} from @param {Place} to @returns {[number, number]} metres east and north */
function offset(from, to) {
  const lon = ((to.lon - from.lon + 540) % 360) - 180;
  return [lon * metresPerDegree * Math.cos((from.lat * Math.PI) / 180), (to.lat - from.lat) * metresPerDegree];
}

/** @param {Place} from @param {Place} to */
export const metres = (from, to) => Math.hypot(...offset(from, to));

/** Such as "120 m NE". @param {Place | null} from @param {Place | null} to */
export function way(from, to) {
  if (!from || !to) return "";
  const far = metres(from, to);
  const point = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"].at(Math.round(Math.atan2(...offset(from, to)) / (Math.PI / 4)));
  return `${far < 2000 ? `${Math.round(far)}\u00a0m` : `${(far / 1000).toFixed(1)}\u00a0km`}\u00a0${point}`;
}

/** @param {Place} place */
export const degrees = (place) => `${place.lat.toFixed(5)}, ${place.lon.toFixed(5)}`;

/** The address of one of the page's views. @param {string} view @param {Record<string, string>} parameters */
export const link = (view, parameters) => `#/${view}?${new URLSearchParams(parameters)}`;
