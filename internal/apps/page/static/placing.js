// @ts-check
// A form's choice of place.

import { expected, locate } from "./api.js";
import { el, toggles } from "./dom.js";
import { whereabouts } from "./format.js";
import { jitterM, metres } from "./geo.js";

/** @import { Place } from "./api.js" */
/** @import { Fields } from "./draft.js" */
/** @import { Content } from "./form.js" */

/** @typedef {"here" | "spot" | "file" | "nowhere"} Where */
/** What a chosen file says of its place. With leads, that is the item's unless the person chooses another. @typedef {{place: Place | null, detail: string, isPhoto: boolean, leads: boolean}} Located */

/** A place may be off by this much from rounding. */
const sameM = 1;

/**
 * Asks the device for a file's own place.
 * @param {File} file @param {Content} start what the form began with
 * @returns {Promise<Located>}
 */
export async function locateChosen(file, start) {
  const isPhoto = file.type.startsWith("image/");
  try {
    const { place, detail } = await locate(file);
    // A photo that does not say where it was taken is most likely from just now. A layer is not about where it was added.
    const leads = place ? !(await isPlacedByHand(start)) : detail !== "" && !isPhoto && !start.place;
    return { place, detail, isPhoto, leads };
  } catch (error) {
    return { place: null, detail: `The file's own place is not known. ${expected(error).message} Choose it again, or choose a place.`, isPhoto, leads: !start.place };
  }
}

/** Reports whether a form began at a picked spot, or with a file whose own place somebody had corrected. @param {Content} start */
async function isPlacedByHand({ body, place }) {
  if (!body) return Boolean(place);
  const own = (await locate(new Blob([body.bytes]))).place;
  return own !== null && (!place || metres(own, place) > sameM);
}

/** @param {Fields} fields @param {Content} start @returns {Where} */
export function whereOf({ where, spot, located }, start) {
  if (where && (where !== "file" || located?.place)) return where;
  if (located?.leads) return located.place ? "file" : "nowhere";
  return spot ? "spot" : start.body ? "nowhere" : "here";
}

/** @param {Fields} fields @param {Content} start @param {Place | null} here */
export const placeOf = (fields, start, here) => ({ here, spot: fields.spot, file: fields.located?.place ?? null, nowhere: null })[whereOf(fields, start)];

/** Brings a restored draft's place up to date. @param {Fields} fields @param {Content} start @param {Place | null} here */
export function restorePlace(fields, start, here) {
  const { typedAt } = fields;
  if (start.body && !fields.where) fields.spot = start.place ?? null;
  // "Where I am" meant where the draft was typed.
  if (whereOf(fields, start) === "here" && typedAt && (!here || metres(typedAt, here) > jitterM)) {
    Object.assign(fields, { where: fields.where && "spot", spot: typedAt });
  }
}

/**
 * @param {Fields} fields @param {Content} start @param {Place | null} here
 * @param {Place | undefined} typed what the typed position stands for, if that is known @param {(where: Where) => void} choose
 */
export function placeChoice(fields, start, here, typed, choose) {
  const { spot, located, position } = fields;
  const where = position ? "typed" : whereOf(fields, start);
  /** @type {[Where | "typed", string][]} */
  const choices = [["here", "Where I am"], ["nowhere", "No place"]];
  if (spot) choices.unshift(["spot", whereabouts(here, spot)]);
  if (located?.place) choices.unshift(["file", `${located.isPhoto ? "Where it was taken" : "As the file says"}: ${whereabouts(here, located.place)}`]);
  if (position) choices.unshift(["typed", typed ? whereabouts(here, typed) : "As typed below"]);
  return [
    el("b", {}, "Place"), toggles(choices, where, (choice) => choice !== "typed" && choose(choice)),
    located?.detail && el("p", {}, located.detail),
    where === "here" && !here && el("p", {}, "This device has no position yet, so the item will have no place."),
  ];
}
