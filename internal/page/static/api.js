// @ts-check
// The device's HTTP API, which /v1/openapi.yaml describes.

import { reasons } from "./reasons.js";

/** @typedef {{lat: number, lon: number}} Place */
/**
 * @typedef {{owner: string, name: string, version: number, bytes: number, type: string, place: Place | null, urgent: boolean,
 *   age_ms: number, checked_ms: number, reach: "device" | "group" | "out-of-reach", held: boolean, held_version?: number,
 *   displaced: boolean, revoked?: boolean}} Item
 */
/** @typedef {{items: Item[], next?: string, behind: boolean}} Listing */
/** @typedef {{items: number, bytes: number, held_items: number, held_bytes: number, group_items: number, group_bytes: number}} Readiness */
/** @typedef {{prefix: string, owner: string, near: Place | null, within_m: number}} Selection */
/** @typedef {Selection & Readiness & {id: string, group: boolean, by: string, expires_ms?: number}} Plan */
/**
 * @typedef {{id: number, owner: string, name: string, bytes: number, type: string, place: Place | null, urgent: boolean, delete: boolean,
 *   age_ms: number, state: "waiting" | "refused", reason: string, detail: string}} QueuedWrite
 */
/** @typedef {{name: string, member: boolean, one_way?: boolean, quality: number, place: Place | null}} Neighbour */
/**
 * @typedef {{device: string, incident: string, incident_id: string, place: Place | null, behind: boolean,
 *   group: string[], neighbours: Neighbour[], devices: {name: string, heard_ms: number | null}[], risks: string[], displaced: Item[],
 *   storage: {items: number, copies: number, backups: number, queued: number, used_bytes: number, budget_bytes: number}}} Status
 */

/** The longest that the page asks the device to wait for the radio. */
export const waitSeconds = 5;
const graceSeconds = 10;

/** The device has answered, with an error. */
export class Refusal extends Error {
  /** @param {Response} response @param {{error: string, reason: string, detail: string}} body */
  constructor(response, body) {
    super(reasons.get(body.reason || body.error.replaceAll(" ", "-")) ?? body.detail);
    this.status = response.status;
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
 * @param {Record<string, string>} query
 * @param {RequestInit} init
 * @throws {Refusal | Silence}
 */
export async function send(path, query = {}, init = {}) {
  const timeout = AbortSignal.timeout(1000 * (waitSeconds + graceSeconds));
  const signal = AbortSignal.any(init.signal ? [init.signal, timeout] : [timeout]);
  let response, bytes;
  try {
    response = await fetch(`${location.origin}${path}?${new URLSearchParams(query)}`, { ...init, signal });
    bytes = new Uint8Array(await response.arrayBuffer());
  } catch {
    throw new Silence();
  }
  if (!response.headers.has("Cairn-Incident")) throw new Silence(); // a proxy spoke in its place
  const json = () => JSON.parse(new TextDecoder().decode(bytes));
  if (!response.ok && response.status !== 410) throw new Refusal(response, json());
  return { status: response.status, headers: response.headers, bytes, json };
}

/** @param {string} owner @param {string} name */
export const itemPath = (owner, name) => `/v1/items/${encodeURIComponent(owner)}/${encodeURIComponent(name)}`;

/** @returns {Promise<Status>} */
export const getStatus = async () => (await send("/v1/status")).json();

/** @param {Record<string, string>} query @returns {Promise<Listing>} */
export const list = async (query) => (await send("/v1/items", query)).json();

/** Returns the items of every page. @param {Record<string, string>} query @returns {Promise<Item[]>} */
export async function listAll(query) {
  const { items, next } = await list(query);
  return next === undefined ? items : items.concat(await listAll({ ...query, page: next }));
}

/** Returns an item's entry in the catalog, which has none for a deleted item. @param {string} owner @param {string} name */
export const lookUp = async (owner, name) => (await list({ owner, prefix: name, limit: "1" })).items.find((item) => sameName(item.name, name));

/** Keyboards spell some letters in more than one way. @param {string} a @param {string} b */
export const sameName = (a, b) => a.normalize() === b.normalize();

/** @returns {Promise<QueuedWrite[]>} */
export const getOutbox = async () => (await send("/v1/outbox")).json().writes;

/** @returns {Promise<Plan[]>} */
export const getKeeps = async () => (await send("/v1/keep")).json().keeps;

/** Returns where the group is going next. @returns {Promise<Plan[]>} */
export const getNext = async () => (await send("/v1/next")).json().next;

// A header is a string of bytes, which the device reads as UTF-8.

/** @param {string} text */
export const toHeader = (text) => String.fromCharCode(...new TextEncoder().encode(text));

/** @param {string | null} header */
export const fromHeader = (header) => new TextDecoder().decode(Uint8Array.from(header ?? "", (c) => c.charCodeAt(0)));
