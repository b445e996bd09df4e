// @ts-check
// Distances between places that are close enough for the Earth to be flat.

/** @import { Place } from "./api.js" */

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

/** The form that addresses and headers have. @param {Place} place */
export const placeText = ({ lat, lon }) => `${lat.toFixed(7)},${lon.toFixed(7)}`;

/** @param {string | null} text @returns {Place | null} */
export function parsePlace(text) {
  const [lat, lon] = (text ?? "").split(",").map(parseFloat);
  return Math.abs(lat) <= 90 && Math.abs(lon) <= 180 ? { lat, lon } : null;
}
