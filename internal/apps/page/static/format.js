// @ts-check
// Numbers, names and places in words.

import { el } from "./dom.js";
import { metres, nearestPart, offset, sides } from "./geo.js";

/** @import { Age, Extent, Place, Placed } from "./api.js" */

/** Gives a time in the largest unit that fits it twice. @param {number} ms */
export function duration(ms) {
  const seconds = ms / 1000;
  /** @type {[number, string][]} */
  const units = [[86400, "days"], [3600, "h"], [60, "min"]];
  const [length, unit] = units.find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.floor(seconds / length)}\u00a0${unit}`;
}

/** @param {number} ms @param {boolean} [atLeast] */
export const ago = (ms, atLeast) => `${atLeast ? "at least " : ""}${duration(ms)}\u00a0ago`;

/** @param {Age} written */
export const age = ({ age_ms, age_at_least, age_guessed }) => `${age_guessed ? "perhaps " : ""}${ago(age_ms, age_at_least)}`;

/** @param {number} bytes */
export function size(bytes) {
  if (bytes < 1e4) return `${bytes}\u00a0bytes`;
  if (bytes < 1e6) return `${Math.floor(bytes / 1e3)}\u00a0KB`;
  return bytes < 1e9 ? `${(bytes / 1e6).toFixed(1)}\u00a0MB` : `${(bytes / 1e9).toFixed(1)}\u00a0GB`;
}

/** @param {number} n @param {string} noun */
export const count = (n, noun) => `${n.toLocaleString("en")} ${noun}${n === 1 ? "" : "s"}`;

/** @param {number} n how many items have no place @param {string} upshot such as "counted" */
export const unplacedText = (n, upshot) => n > 0 && `${count(n, "item")} ${n === 1 ? "has no place, and is" : "have no place, and are"} not ${upshot}.`;

/** @param {number} [n] how many bodies a search could not read */
export const unsearchedText = (n = 0) => n > 0 && `The text of ${count(n, "item")} was not searched: it is not on this device, or is too long.`;

/** Shows a name so that it can neither reorder the words around it nor pass for another. @param {string} name */
export const nameText = (name) =>
  el("bdi", {}, name.replace(/\p{Bidi_Control}/gu, (c) => `\\u${c.charCodeAt(0).toString(16).padStart(4, "0")}`));

/** @param {number} m */
export const distance = (m) => (m < 1000 ? `${Math.round(m)}\u00a0m` : `${Number((m / 1000).toFixed(1))}\u00a0km`);

/** A fix cannot tell the direction of anything nearer. */
const sameSpotM = 5;

/** Such as "120 m NE". @param {Place | null} from @param {Place | null} to */
export function way(from, to) {
  if (!from || !to) return "";
  if (metres(from, to) < sameSpotM) return "right here";
  const point = ["N", "NE", "E", "SE", "S", "SW", "W", "NW"].at(Math.round(Math.atan2(...offset(from, to)) / (Math.PI / 4)));
  return `${distance(metres(from, to))}\u00a0${point}`;
}

/** As way, to the nearest part of an item. @param {Place | null} from @param {Placed} item */
export function wayTo(from, item) {
  const part = from && nearestPart(from, item);
  return from && part && item.extent && metres(from, part) < sameSpotM ? "around here" : way(from, part);
}

/** @param {Extent} extent */
export const area = (extent) => sides(extent).map(distance).join(" by ");

/** @param {Place} place */
export const degrees = (place) => `${place.lat.toFixed(5)}, ${place.lon.toFixed(5)}`;

/** Such as "120 m NE", or the degrees if the device has no position. @param {Place | null} here @param {Place} place */
export const whereabouts = (here, place) => way(here, place) || degrees(place);

/** The address of one of the page's views. @param {string} view @param {Record<string, string>} parameters */
export const link = (view, parameters) => `#/${view}?${new URLSearchParams(parameters)}`;

/** @param {{owner: string, name: string}} item */
export const itemLink = ({ owner, name }) => link("item", { owner, name });
