// @ts-check
// What the map draws: items by kind, and the device with its group.

import { pictureType } from "./contenttype.js";
import { button, el } from "./dom.js";
import { count, nameText } from "./format.js";
import { keyOf, parseFollowUp } from "./threads.js";

/** @import { Entry, Place, Status } from "./api.js" */

/** Pixels right of and below the middle of the map. @typedef {[number, number]} Point */
/** @typedef {(place: Place) => Point} Projection */

/** Markers closer than this merge, so that a gloved finger cannot hit two. */
const markerPx = 56;

const kinds = { urgent: "Urgent", note: "Note", photo: "Photo", file: "File" };

/** @param {Entry} item @returns {keyof typeof kinds} */
function kindOf({ urgent, type }) {
  if (urgent) return "urgent";
  if (pictureType(type)) return "photo";
  return /^text\//i.test(type) ? "note" : "file";
}

/**
 * Joins each thing to the first one that is near it on the screen.
 * @template {{place: Place | null}} Thing
 * @param {Thing[]} things @param {Projection} project
 */
function clusters(things, project) {
  /** @type {{at: Point, things: Thing[]}[]} */
  const found = [];
  for (const thing of things) {
    if (!thing.place) continue;
    const [x, y] = project(thing.place);
    const near = found.find(({ at }) => Math.max(Math.abs(at[0] - x), Math.abs(at[1] - y)) < markerPx);
    if (near) near.things.push(thing);
    else found.push({ at: [x, y], things: [thing] });
  }
  return found;
}

/** @param {HTMLElement} element @param {Point} point */
function placed(element, [x, y]) {
  element.style.translate = `${Math.round(x)}px ${Math.round(y)}px`;
  return element;
}

/** @param {Entry[]} items @param {Projection} project @param {Set<string>} picked @param {(items: Entry[]) => void} pick */
export function itemMarkers(items, project, picked, pick) {
  const byKey = new Map(items.map((item) => [keyOf(item), item]));
  const marked = items.flatMap((item) => {
    const record = byKey.get(keyOf(parseFollowUp(item.name) ?? { owner: "", name: "" }));
    return !record ? [item] : item.urgent ? [{ ...item, place: item.place ?? record.place }] : [];
  });
  // The first of a cluster gives it its place and sign, so the order must not change as the map moves.
  marked.sort((a, b) => Number(b.urgent) - Number(a.urgent) || keyOf(a).localeCompare(keyOf(b)));
  return clusters(marked, project).map(({ at, things }) => {
    const [first] = things;
    const marker = button("", () => pick(things), "marker");
    marker.classList.toggle("out-of-reach", things.some((item) => "reach" in item && item.reach === "out-of-reach"));
    marker.classList.toggle("queued", things.some((item) => "state" in item));
    marker.ariaPressed = String(things.some((item) => picked.has(keyOf(item))));
    marker.ariaLabel = things.length > 1 ? count(things.length, "item") : `${kinds[kindOf(first)]}: ${first.name}`;
    marker.append(el("i", { className: `sign ${kindOf(first)}` }), el("small", {}, things.length > 1 ? `×${things.length}` : nameText(first.name.replace(/^.*\/(?=.)/s, ""))));
    return placed(marker, at);
  });
}

/** @param {Status} status @param {Projection} project */
export function peopleMarkers({ place, neighbours }, project) {
  const me = { name: "You", place };
  const members = neighbours.filter(({ member }) => member).sort((a, b) => a.name.localeCompare(b.name));
  return clusters([me, ...members], project).map(({ at, things: [first, ...others] }) => placed(
    el("div", { className: "person" }, el("i", { className: first === me ? "dot me" : "dot" }), el("small", {}, nameText(first.name), others.length > 0 && ` +${others.length}`)), at));
}

/** Greys out the ground whose items are not drawn, so that it does not pass for empty. @param {Point} at @param {number} radiusPx */
export function shadeBeyond(at, radiusPx) {
  const shade = placed(el("i", { className: "shade" }), at);
  shade.style.setProperty("--radius", `${Math.round(radiusPx)}px`);
  return shade;
}

export const legend = () => el("p", { className: "legend facts" },
  ...Object.entries(kinds).map(([kind, words]) => el("span", {}, el("i", { className: `sign ${kind}` }), words)),
  el("span", { className: "out-of-reach" }, el("i", { className: "sign" }), "Out of reach"),
  el("span", { className: "queued" }, el("i", { className: "sign" }), "In your outbox"),
  el("span", {}, el("i", { className: "dot" }), "Your group"));
