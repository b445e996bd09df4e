// @ts-check

import { Refusal, expected, fromHeader, itemPath, send, waitSeconds } from "./api.js";
import { raiseFloor } from "./floors.js";
import { parseExtent, parsePlace } from "./geo.js";
import { refreshMs } from "./live.js";

/** @import { Item, Placed, SameAs, Silence } from "./api.js" */
/** @import { View } from "./live.js" */

/** @typedef {{bytes: Uint8Array<ArrayBuffer>, type: string}} Body */
/** A time on this browser's clock, or with atLeast the latest that it can be. @typedef {{at: number, atLeast: boolean, guessed: boolean}} Moment */
/** @typedef {Body & Placed & {version: number, same_as?: SameAs, urgent: boolean, deleted: boolean, saved: Moment, checked: Moment}} Version */

/** The bytes of bodies that have come from the device, and not from a file. @type {WeakSet<Uint8Array>} */
export const storedBytes = new WeakSet();

/** Reader gets an item's body, and goes on trying until it has the version that the catalog lists. */
export class Reader {
  /** @type {Version | undefined} */
  got;
  /** Why the last try failed. @type {Refusal | Silence | undefined} */
  failure;
  busy = false;
  #triedAt = 0;

  /** @param {View} view @param {string} owner @param {string} name */
  constructor(view, owner, name) {
    this.view = view;
    this.owner = owner;
    this.name = name;
  }

  get id() {
    return { incident: this.view.status().incident_id, owner: this.owner, name: this.name };
  }

  floor() {
    return raiseFloor(this.id);
  }

  /** @param {Item | undefined} listed */
  isCurrent(listed) {
    return this.got !== undefined && (listed ? this.got.version >= listed.version : this.got.deleted);
  }

  /** Reports whether it is time to read. The body may be overheard before a retry is due. @param {Item | undefined} listed */
  isDue(listed) {
    const pauseMs = this.failure instanceof Refusal ? Math.max(listed?.held ? 0 : this.failure.retryMs, refreshMs) : 0;
    return !this.busy && !this.isCurrent(listed) && performance.now() >= this.#triedAt + pauseMs;
  }

  async read(seconds = waitSeconds) {
    this.busy = true;
    this.failure = await this.#get({ wait: `${seconds}s` });
    this.#triedAt = performance.now();
    this.busy = false;
  }

  /** Takes the version that this device has, although a newer one is known. */
  readOlder() {
    return this.#get({ wait: "0", older: "ok" });
  }

  /** @param {Record<string, string>} query */
  async #get(query) {
    try {
      const path = itemPath(this.owner, this.name);
      const { status, headers, bytes } = await send(path, { ...query, min: String(this.floor()) }, { signal: this.view.signal });
      storedBytes.add(bytes);
      /** @type {Version} */
      const got = {
        version: Number(headers.get("Cairn-Version")), bytes, type: fromHeader(headers.get("Content-Type")), deleted: status === 410,
        place: parsePlace(headers.get("Cairn-Place")), extent: parseExtent(headers.get("Cairn-Extent")), urgent: headers.has("Cairn-Urgent"),
        same_as: sameAsOf(headers), saved: momentOf(headers, "Cairn-Age"), checked: momentOf(headers, "Cairn-Checked"),
      };
      // Another read may have raised the floor while this one was under way.
      if (headers.get("Cairn-Incident") === this.id.incident && got.version >= raiseFloor(this.id, labelOf(got))) this.got = got;
      return undefined;
    } catch (error) {
      return expected(error);
    }
  }
}

/** @param {Version} got */
const labelOf = ({ bytes, saved, checked, ...listed }) => ({ ...listed, bytes: bytes.length, savedAt: saved.at, age_at_least: saved.atLeast, age_guessed: saved.guessed });

/** @param {Headers} headers @param {string} name @returns {Moment} */
const momentOf = (headers, name) => ({ at: Date.now() - Number(headers.get(`${name}-Ms`)), atLeast: headers.has(`${name}-At-Least`), guessed: headers.has(`${name}-Guessed`) });

/** @param {Headers} headers @returns {SameAs | undefined} */
function sameAsOf(headers) {
  const [version, earlier_ms] = (headers.get("Cairn-Same-As") ?? "").split(",").map(Number);
  return version ? { version, earlier_ms } : undefined;
}
