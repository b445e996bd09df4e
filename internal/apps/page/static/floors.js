// @ts-check
// What this browser has seen of each item, by incident, so that neither a read nor a listing goes back.

import { keyOf, parseFollowUp } from "./threads.js";

/** @import { Bearing, FollowUp, Item } from "./api.js" */
/** @import { View } from "./live.js" */

/** @typedef {{incident: string, owner: string, name: string}} ItemID */
/** What a listing would say of a version. savedAt is on this browser's clock. @typedef {Partial<Item> & {version: number, savedAt: number}} Label */

/** Stands in when the browser's storage is full. @type {Map<string, string>} */
const unstored = new Map();

/** @param {string} kind @param {ItemID} id */
const key = (kind, { incident, owner, name }) => `${kind}/${incident}/${owner}/${name}`;

/** @param {string} at */
const load = (at) => unstored.get(at) ?? localStorage.getItem(at);

/** @param {string} at @param {string} value */
function store(at, value) {
  try {
    localStorage.setItem(at, value);
    unstored.delete(at);
  } catch {
    unstored.set(at, value);
  }
}

/** @param {string} at @param {number} version */
function raise(at, version) {
  const mark = Math.max(Number(localStorage.getItem(at)), Number(load(at))) || 0;
  if (version > mark) store(at, String(version));
  return Math.max(mark, version);
}

/** The floor in the address of the open view, by its key. @type {Map<string, number>} */
const adopted = new Map();

/**
 * A browser keeps each device's storage apart, so an item's address is all that can take a floor to another's page.
 * It is not stored: an address may be mistyped, or of another incident.
 * @param {ItemID} id @param {View} view
 */
export function adoptFloor(id, { parameters, signal }) {
  const floor = Number(parameters.get("min"));
  if (Number.isSafeInteger(floor)) adopted.set(key("floor", id), floor);
  signal.addEventListener("abort", () => adopted.clear());
}

/** Lifts an item's floor to a version that was read or written, if one is given, and returns the floor. @param {ItemID} id @param {Label} [seen] */
export function raiseFloor(id, seen) {
  const floor = raise(key("floor", id), seen?.version ?? 0);
  if (floor === seen?.version) store(key("label", id), JSON.stringify(seen));
  return Math.max(floor, adopted.get(key("floor", id)) ?? 0);
}

/** As raiseFloor, for what is read by the thousand, whose labels would take the room of the drafts. @param {ItemID} id */
export const raiseUnlabelled = (id, version = 0) => Math.max(raise(key("floor", id), version), raiseFloor(id));

/** As raiseFloor, for a record whose row has been shown without its body. That is no reading, but no later board may go below it. @param {ItemID} id */
export const raiseListed = (id, version = 0) => raise(key("listed", id), version);

/** As raiseFloor, for the versions that the person has opened. The page also reads some unasked. @param {ItemID} id */
export const raiseOpened = (id, version = 0) => raise(key("opened", id), version);

/** Returns the items whose highest version seen here is urgent. @param {string} incident @returns {ItemID[]} */
export function seenUrgent(incident) {
  const start = `label/${incident}/`;
  return [...new Set([...Object.keys(localStorage), ...unstored.keys()])]
    .filter((at) => at.startsWith(start) && JSON.parse(load(at) ?? "{}").urgent)
    .map((at) => {
      const [owner, ...name] = at.slice(start.length).split("/");
      return { incident, owner, name: name.join("/") };
    });
}

/** Returns the follow-ups that have a floor here, by the key of their item. @param {string} incident */
export function followUpFloors(incident) {
  const start = `floor/${incident}/`;
  const ids = [...new Set([...Object.keys(localStorage), ...unstored.keys()])].filter((at) => at.startsWith(start)).flatMap((at) => {
    const [owner, ...rest] = at.slice(start.length).split("/");
    const original = parseFollowUp(rest.join("/"));
    return original ? [{ incident, owner, name: rest.join("/"), original }] : [];
  });
  return Map.groupBy(ids, ({ original }) => keyOf(original));
}

/** Stands for what the device has judged by an older version than this browser has seen. @type {Bearing} */
const unjudged = { subject: "unknown", counts: false };

/** Returns a device's entry with its thread, or what this browser knows of later versions. @param {ItemID} id @param {Item} listed @returns {Item} */
export function atFloor(id, listed) {
  const item = labelled(id, listed);
  let isBehind = false;
  const follow_ups = listed.follow_ups?.flatMap(/** @returns {FollowUp[]} */ (followUp) => {
    const judged = item === listed ? followUp : { ...followUp, ...unjudged, latest: false };
    if (!followUp.item) return [judged];
    const seen = labelled({ ...id, owner: followUp.item.owner, name: followUp.item.name }, followUp.item);
    if (seen === followUp.item) return [judged];
    isBehind = true;
    return seen.deleted ? [] : [{ label: followUp.label, item: seen, ...unjudged, latest: false }];
  }).map((followUp) => (isBehind ? { ...followUp, latest: false } : followUp));
  const record = parseFollowUp(listed.name);
  const isOutdated = record && (item !== listed || raiseFloor({ ...id, ...record }) > (listed.bearing?.record_version ?? Infinity));
  return { ...item, follow_ups, bearing: isOutdated ? unjudged : listed.bearing };
}

/** The highest versions that this page has listed, by key. They are too many to store. @type {Map<string, Label>} */
const listedLabels = new Map();

/** @param {ItemID} id @param {Item} listed @returns {Item} */
function labelled(id, listed) {
  const last = listedLabels.get(key("label", id));
  const version = Math.max(raiseFloor(id), last?.version ?? 0);
  if (listed.version >= version) {
    const { bytes, type, place, extent, urgent, deleted, age_at_least } = listed;
    const label = { version: listed.version, savedAt: Date.now() - listed.age_ms, bytes, type, place, extent, urgent, deleted, age_at_least };
    if (deleted) raiseFloor(id, label);
    else listedLabels.set(key("label", id), label);
    return listed;
  }
  /** @type {Label | null} */
  const stored = last?.version === version ? last : JSON.parse(load(key("label", id)) ?? "null");
  const label = stored?.version === version ? stored : undefined;
  const age_ms = label ? Math.max(Date.now() - label.savedAt, 0) : 0;
  const age_at_least = !label || label.age_at_least;
  return {
    owner: listed.owner, name: listed.name, version, bytes: 0, type: "", place: null, urgent: false, displaced: false, ...label,
    age_ms, age_at_least, checked_ms: age_ms, checked_at_least: age_at_least, held: false, reach: "out-of-reach",
  };
}
