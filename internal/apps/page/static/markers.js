// @ts-check
// What the map draws: items by kind, and the device with its group.

import { pictureType } from "./contenttype.js";
import { button, el } from "./dom.js";
import { ago, count, nameText } from "./format.js";
import { capital, headCount, mayBeOpen, peopleWord } from "./records.js";
import { keyOf, parseFollowUp } from "./threads.js";

/** @import { Entry, Place, Status } from "./api.js" */
/** @import { BoardRecord } from "./records.js" */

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

/** @param {BoardRecord} record */
const isInDoubt = (record) => record.disputes.length > 0 || Boolean(record.outdated && !record.problem) || mayBeOpen(record);

/** @param {Entry} item @param {BoardRecord} [record] */
function signOf(item, record) {
  if (!record) return { className: kindOf(item), label: `${kinds[kindOf(item)]}: ${item.name}`, words: item.name.replace(/^.*\/(?=.)/s, "") };
  const { kind, id, open, fields, present } = record;
  const status = present.status + (isInDoubt(record) ? "?" : "");
  return { className: `${kind} ${open || present.before_edit ? "open" : "closed"}`, label: `${capital(kind)} ${id}: ${status}`, words: kind === "victim" && (!fields || fields.people) ? victimsWords([record]) : status };
}

/** Gives the people of these records, and their status if they have but one. @param {BoardRecord[]} victims */
function victimsWords(victims) {
  const people = victims.reduce((sum, { fields }) => sum + (fields?.people ?? 1), 0);
  const [status, ...otherStatuses] = new Set(victims.map(({ present }) => present.status));
  return `${headCount(people, victims.some(({ fields }) => !fields))} ${otherStatuses.length > 0 ? peopleWord(people) : status}${victims.some(isInDoubt) ? "?" : ""}`;
}

/** A cluster's label gives the people who may still need help, or else those who are dealt with. @param {Entry[]} things @param {Map<string, BoardRecord>} records */
function clusterWords(things, records) {
  const first = records.get(keyOf(things[0]));
  const all = things.flatMap((item) => records.get(keyOf(item)) ?? []).filter(({ kind }) => kind === "victim");
  const inNeed = all.filter((record) => record.open || mayBeOpen(record));
  const victims = inNeed.length > 0 || first?.kind !== "victim" ? inNeed : all;
  if (!first && victims.length === 0) return `×${things.length}`;
  // Under a victim's sign a bare number would pass for more victims.
  const lead = first && first.kind !== "victim" ? [signOf(things[0], first).words] : [];
  const others = things.length - lead.length - victims.length;
  return [...lead, victims.length > 0 && victimsWords(victims), others > 0 && `+${count(others, "item")}`].filter(Boolean).join("\n");
}

/**
 * @param {Entry[]} items @param {Map<string, BoardRecord>} records by their keys @param {Projection} project
 * @param {Set<string>} picked @param {(items: Entry[]) => void} pick
 */
export function itemMarkers(items, records, project, picked, pick) {
  const byKey = new Map(items.map((item) => [keyOf(item), item]));
  const marked = items.flatMap((item) => {
    const record = byKey.get(keyOf(parseFollowUp(item.name) ?? { owner: "", name: "" }));
    return !record || records.has(keyOf(item)) ? [item] : item.urgent ? [{ ...item, place: item.place ?? record.place }] : [];
  });
  // The first of a cluster gives it its place and sign, so the order must not change as the map moves.
  const weight = (/** @type {Entry} */ item) => ((record) => (record?.open === false ? -1 : 3 * Number(item.urgent) + (record?.kind === "victim" ? 2 : record ? 1 : 0)))(records.get(keyOf(item)));
  marked.sort((a, b) => weight(b) - weight(a) || keyOf(a).localeCompare(keyOf(b)));
  return clusters(marked, project).map(({ at, things }) => {
    const record = records.get(keyOf(things[0]));
    const sign = signOf(things[0], record);
    const words = things.length === 1 ? nameText(sign.words) : clusterWords(things, records);
    const marker = button("", () => pick(things), "marker");
    marker.classList.toggle("out-of-reach", things.some((item) => "reach" in item && item.reach === "out-of-reach"));
    marker.classList.toggle("queued", things.some((item) => "state" in item || records.get(keyOf(item))?.waiting));
    marker.ariaPressed = String(things.some((item) => picked.has(keyOf(item))));
    marker.ariaLabel = things.length > 1 ? count(things.length, "item") : sign.label;
    // Neither a victim nor a hazard hides the other.
    const hidden = new Set(things.flatMap((item) => ((other) => (other?.open && other.kind !== record?.kind ? other.kind : []))(records.get(keyOf(item)))));
    marker.append(el("i", { className: `sign ${sign.className}` }), el("small", { className: things.length > 1 ? "cluster" : "" }, words),
      ...[...hidden].sort().map((kind, i) => el("i", { className: `sign ${kind} open ${i === 0 ? "beside" : "before"}` })));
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

/** Shows where the devices were last heard that are not drawn as of the group, such as one that has lost its fix. The latest of a cluster names it. @param {Status} status @param {Projection} project */
export function crewMarkers({ device, neighbours, devices }, project) {
  const drawn = new Set([device, ...neighbours.filter(({ member, place }) => member && place).map(({ name }) => name)]);
  const others = devices.filter(({ name }) => !drawn.has(name)).map((other) => ({ ...other, place: other.place ?? null, ms: other.place_age_ms ?? 0 }));
  return clusters(others.sort((a, b) => a.ms - b.ms), project).map(({ at, things: [first, ...rest] }) => placed(
    el("div", { className: "crew" }, el("i", { className: "dot far" }),
      el("small", {}, nameText(first.name), rest.length > 0 && ` +${rest.length}`, el("br"), `${first.place_age_at_least ? "≥" : ""}${ago(first.ms)}`)), at));
}

/** Greys out the ground whose items are not drawn, so that it does not pass for empty. @param {Point} at @param {number} radiusPx */
export function shadeBeyond(at, radiusPx) {
  const shade = placed(el("i", { className: "shade" }), at);
  shade.style.setProperty("--radius", `${Math.round(radiusPx)}px`);
  return shade;
}

/** Hatches the ground that the device has not told of. @param {Point} at @param {number} radiusPx of what it has */
export function notLoadedBeyond(at, radiusPx) {
  const zone = el("i", { className: "not-loaded unknown" });
  zone.style.mask = `radial-gradient(circle ${Math.round(radiusPx)}px at calc(50% + ${Math.round(at[0])}px) calc(50% + ${Math.round(at[1])}px), transparent 99%, #000)`;
  return zone;
}

export const legend = () => el("p", { className: "legend facts" },
  ...["victim", "hazard", "worksite"].map((kind) => el("span", {}, el("i", { className: `sign ${kind} open` }), capital(kind))),
  el("span", {}, el("i", { className: "sign victim closed" }), "Dealt with"),
  ...Object.entries(kinds).map(([kind, words]) => el("span", {}, el("i", { className: `sign ${kind}` }), words)),
  el("span", { className: "out-of-reach" }, el("i", { className: "sign" }), "Out of reach"),
  el("span", { className: "queued" }, el("i", { className: "sign" }), "In your outbox"),
  el("span", {}, el("i", { className: "dot" }), "Your group"),
  el("span", {}, el("i", { className: "dot far" }), "Others, as last heard"));
