// @ts-check
// Distances between places that are close enough for the Earth to be flat.

/** @import { Extent, Place, Placed } from "./api.js" */

const metresPerDegree = 111320;

/** A device's fix wanders by less than this, so beyond it the device has moved. */
export const jitterM = 25;

/** @param {number} degrees */
const wrapped = (degrees) => ((((degrees + 180) % 360) + 360) % 360) - 180;

/** @param {Place} place */
const metresPerDegreeEast = (place) => metresPerDegree * Math.cos((place.lat * Math.PI) / 180);

/** @param {Place} from @param {Place} to @returns {[number, number]} metres east and north */
export const offset = (from, to) => [wrapped(to.lon - from.lon) * metresPerDegreeEast(from), (to.lat - from.lat) * metresPerDegree];

/** @param {Place} from @param {number} east @param {number} north @returns {Place} */
export const moved = (from, east, north) =>
  ({ lat: Math.max(-90, Math.min(90, from.lat + north / metresPerDegree)), lon: wrapped(from.lon + east / metresPerDegreeEast(from)) });

/** @param {Place} from @param {Place} to */
export const metres = (from, to) => Math.hypot(...offset(from, to));

/** @param {number} from @param {number} to */
const eastward = (from, to) => (to < from ? to - from + 360 : to - from);

/** Returns an item's place, or the nearest point of its extent if that is nearer. @param {Place} from @param {Placed} item */
export function nearestPart(from, { place, extent }) {
  if (!place || !extent) return place;
  const { south, west, north, east } = extent;
  const between = eastward(west, from.lon) <= eastward(west, east);
  const edge = { lat: Math.max(south, Math.min(north, from.lat)), lon: between ? from.lon : eastward(east, from.lon) < eastward(from.lon, west) ? east : west };
  return metres(from, edge) < metres(from, place) ? edge : place;
}

/** An item without a place is further off than any. @param {Place} from @param {Placed} item */
export const metresTo = (from, item) => (item.place ? metres(from, nearestPart(from, item) ?? from) : Number.MAX_VALUE);

/** @param {Extent} extent @returns {[number, number]} metres from west to east, and from south to north */
export const sides = ({ south, west, north, east }) =>
  [eastward(west, east) * metresPerDegreeEast({ lat: (south + north) / 2, lon: west }), (north - south) * metresPerDegree];

/** The form that addresses and headers have. @param {Place} place */
export const placeText = ({ lat, lon }) => `${lat.toFixed(7)},${lon.toFixed(7)}`;

/** @param {Extent} extent */
export const extentText = ({ south, west, north, east }) => [south, west, north, east].map((degrees) => degrees.toFixed(7)).join();

/** @param {string | null} text @returns {Extent | null} */
export function parseExtent(text) {
  const [south, west, north, east] = (text ?? "").split(",").map(parseFloat);
  return east === undefined ? null : { south, west, north, east };
}

/** @param {string | null} text @returns {Place | null} */
export function parsePlace(text) {
  const [lat, lon] = (text ?? "").split(",").map(parseFloat);
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? { lat, lon } : null;
}
