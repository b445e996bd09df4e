// @ts-check
// The device's HTTP API, which /v1/openapi.yaml describes.

import { ageing } from "./ageing.js";
import { noteCoverage } from "./coverage.js";
import { atFloor, seenUrgent } from "./floors.js";
import { reasons } from "./reasons.js";

/** @typedef {{lat: number, lon: number}} Place */
/** It runs eastward from west to east, perhaps over the 180th meridian. @typedef {{south: number, west: number, north: number, east: number}} Extent */
/** @typedef {{place: Place | null, extent?: Extent | null}} Placed */
/** With age_at_least, it may be older by any amount, and with age_guessed older or younger. @typedef {{age_ms: number, age_at_least?: boolean, age_guessed?: boolean}} Age */
/** The version that another only repeats, and how much older it is. @typedef {{version: number, earlier_ms: number}} SameAs */
/** What a follow-up means for its record. @typedef {{subject: "current" | "earlier" | "newer" | "unknown", counts: boolean, left_behind?: boolean, record_version?: number}} Bearing */
/** @typedef {Bearing & {label: string, latest: boolean} & ({item: Item, queued?: undefined} | {item?: undefined, queued: QueuedWrite})} FollowUp */
/** @typedef {{follow_ups?: FollowUp[], bearing?: Bearing}} Thread */
/**
 * @typedef {Age & Placed & Thread & {owner: string, name: string, version: number, same_as?: SameAs, bytes: number, type: string, urgent: boolean,
 *   checked_ms: number, checked_at_least?: boolean, reach: "device" | "group" | "out-of-reach", held: boolean, held_version?: number,
 *   displaced: boolean, conflict?: boolean, revoked?: boolean, deleted?: boolean, one_holder?: boolean, ended?: boolean}} Item
 */
/** @typedef {{items: Item[], next?: string, behind: boolean, unplaced: number, unsearched?: number, follow_ups?: FollowUp[], tip?: number}} Listing */
/** @typedef {{name: string, state: "here" | "silent" | "unknown"}} Member */
/**
 * The group's items are those on this device or on a member of its crew that is here.
 * @typedef {{items: number, bytes: number, held_items: number, held_bytes: number, group_items: number, group_bytes: number,
 *   unplaced: number, behind: boolean, retired?: boolean, ready: boolean, crew: Member[], missing: Item[], incident?: Incident}} Readiness
 */
/** @typedef {{items: number, bytes: number, group_items: number, group_bytes: number, behind: boolean}} Incident */
/** @typedef {{prefix: string, owner: string, near: Place | null, within_m: number}} Selection */
/** @typedef {Selection & Readiness & {id: string, group: boolean, by: string, expires_ms?: number}} Plan */
/**
 * @typedef {Age & Placed & Thread & {id: number, owner: string, name: string, same_as?: SameAs, bytes: number, type: string, urgent: boolean,
 *   idempotency_key: string, delete: boolean, may_be_saved: boolean, dropped_may_be_saved: boolean, conditional: boolean, follows_queued?: boolean,
 *   state: "waiting" | "refused", reason: string, detail: string}} QueuedWrite
 */
/** @typedef {Item | QueuedWrite} Entry */
/** Another device, and where it was last heard. @typedef {{name: string, heard_ms: number | null, place?: Place | null, place_age_ms?: number, place_age_at_least?: boolean, battery_percent?: number | null, battery_low?: boolean}} Device */
/** @typedef {{device: string, address: string, up: boolean, problem?: string, for_ms: number, behind_ms: number}} Link */
/** @typedef {{name: string, member: boolean, one_way?: boolean, quality: number, place: Place | null}} Neighbour */
/**
 * @typedef {{device: string, incident: string, incident_id: string, place: Place | null, behind: boolean,
 *   group: string[], neighbours: Neighbour[], devices: Device[], risks: string[], displaced: Item[],
 *   hearing: string, strangers?: number, links?: Link[] | null, base?: {lacking: number} | null, retirement?: {order: number},
 *   battery: {percent: number | null, left_ms: number | null, charging: boolean, low: boolean} | null, at_risk: {device: {items: number, bytes: number}},
 *   storage: {items: number, copies: number, backups: number, queued: number, used_bytes: number, budget_bytes: number}}} Status
 */

/** The longest that the page asks the device to wait for the radio. */
export const waitSeconds = 5;
const graceSeconds = 10;
/** Of a poor link between a phone and its device. A whole photo takes its time there. */
const slowestBytesPerS = 60_000;

/** The device has answered, with an error. */
export class Refusal extends Error {
  /** @param {Response} response @param {{error: string, reason: string, detail: string}} body */
  constructor(response, body) {
    super(reasons.get(body.reason || body.error.replaceAll(" ", "-")) ?? body.detail);
    this.status = response.status;
    this.reason = body.reason;
    this.detail = body.detail;
    this.retryMs = 1000 * Number(response.headers.get("Retry-After"));
  }
}

/** The device has not answered, so it may or may not have acted. */
export class Silence extends Error {
  message = "The device is not answering.";
}

/** Lets a refusal or silence be shown, and passes on any other error, which is a bug. @param {unknown} error */
export function expected(error) {
  if (error instanceof Refusal || error instanceof Silence) return error;
  throw error;
}

/**
 * Returns a whole answer. A deletion counts as one.
 * @param {string} path
 * @param {Record<string, string> | string[][]} query
 * @param {RequestInit} init
 * @throws {Refusal | Silence}
 */
export async function send(path, query = {}, init = {}) {
  const timeout = new AbortController();
  const allowFor = (bytes = 0) => setTimeout(() => timeout.abort(), 1000 * (waitSeconds + graceSeconds + bytes / slowestBytesPerS));
  const signal = AbortSignal.any(init.signal ? [init.signal, timeout.signal] : [timeout.signal]);
  let timer = allowFor(init.body instanceof Uint8Array ? init.body.length : 0);
  let response, bytes;
  try {
    response = await fetch(`${location.origin}${path}?${new URLSearchParams(query)}`, { ...init, signal });
    clearTimeout(timer);
    timer = allowFor(Number(response.headers.get("Content-Length")));
    bytes = new Uint8Array(await response.arrayBuffer());
  } catch {
    throw new Silence();
  } finally {
    clearTimeout(timer);
  }
  if (!response.headers.has("Cairn-Incident")) throw new Silence(); // a proxy spoke in its place
  const json = () => noteCoverage(JSON.parse(new TextDecoder().decode(bytes)));
  if (!response.ok && response.status !== 410) throw new Refusal(response, json());
  return { status: response.status, headers: response.headers, bytes, json };
}

/** @param {string} owner @param {string} name */
export const itemPath = (owner, name, route = "items") => `/v1/${route}/${encodeURIComponent(owner)}/${encodeURIComponent(name)}`;

/** @returns {Promise<Status>} */
export async function getStatus() {
  /** @type {Status} */
  const status = (await send("/v1/status")).json();
  for (const device of status.devices) ageing(device, "heard_ms", "place_age_ms");
  return status;
}

/** @param {Record<string, string>} query @returns {Promise<Listing>} */
export async function list(query, path = "/v1/items") {
  const { headers, json } = await send(path, query);
  const incident = headers.get("Cairn-Incident") ?? "";
  /** @type {Listing} */
  const listing = json();
  const items = listing.items.map((item) => atFloor({ incident, owner: item.owner, name: query.name ?? item.name }, item));
  if (query.urgent && listing.next === undefined) {
    const missed = await missedUrgent(incident, items, query.search ?? "");
    for (const item of missed) items.splice(items.findLastIndex((other) => other.name <= item.name) + 1, 0, item);
  }
  for (const item of items) ageing(item, "age_ms", "checked_ms");
  return { ...listing, items: items.filter((item) => (!item.deleted || "name" in query) && (item.urgent || !query.urgent)) };
}

/**
 * The device filters by its own entries. Returns the items that it leaves out, though a later version has been seen to be urgent.
 * @param {string} incident @param {Item[]} listed @param {string} search
 */
async function missedUrgent(incident, listed, search) {
  const missed = [];
  for (const id of seenUrgent(incident)) {
    const isIt = (/** @type {Item} */ item) => item.owner === id.owner && item.name === id.name;
    if (listed.some(isIt)) continue;
    /** @type {Listing} */
    const { items } = (await send("/v1/items", { owner: id.owner, prefix: id.name, search, urgent: "no", limit: "1" })).json();
    missed.push(...items.filter(isIt).map((item) => atFloor(id, item)));
  }
  return missed.filter((item) => item.urgent);
}

/** Returns the items of every page. @param {Record<string, string>} query @returns {Promise<Item[]>} */
export async function listAll(query) {
  const { items, next } = await list(query);
  return next === undefined ? items : items.concat(await listAll({ ...query, page: next }));
}

/** Returns the entry of the item that a read of this name finds, even if that is a deletion. @param {string} owner @param {string} name */
export const entryOf = async (owner, name) => (owner ? (await list({ owner, name })).items.at(0) : undefined);

/** @param {Item | undefined} entry */
export const unlessDeleted = (entry) => (entry?.deleted ? undefined : entry);

/** Keyboards spell some letters in more than one way. @param {string} a @param {string} b */
export const sameName = (a, b) => a.normalize() === b.normalize();

/** @returns {Promise<QueuedWrite[]>} */
export const getOutbox = async () => (await send("/v1/outbox")).json().writes;

/** @param {Record<string, string>} query @returns {Promise<Plan[]>} */
export const getKeeps = async (query = {}) => (await send("/v1/keep", query)).json().keeps;

/** Returns where the crew is going next. @returns {Promise<Plan[]>} */
export const getNext = async () => (await send("/v1/next")).json().next;

/** The device reads no more of a file than this. */
const mostLocatedBytes = 32e6;

/** Asks where and when a photo was taken, or what a layer covers. detail says why there is no place, or what it leaves out. @param {Blob} file @returns {Promise<Placed & {detail: string, taken?: string}>} */
export const locate = async (file) => (await send("/v1/whereabouts", {}, { method: "POST", body: file.slice(0, mostLocatedBytes) })).json();

// A header is a string of bytes, which the device reads as UTF-8.

/** @param {string} text */
export const toHeader = (text) => String.fromCharCode(...new TextEncoder().encode(text));

/** @param {string | null} header */
export const fromHeader = (header) => new TextDecoder().decode(Uint8Array.from(header ?? "", (c) => c.charCodeAt(0)));
