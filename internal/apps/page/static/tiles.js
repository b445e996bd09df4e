// @ts-check
// The basemap: a PMTiles item, whose tiles the device has made ready to draw.

import { Refusal, expected, itemPath, send } from "./api.js";
import { refreshMs } from "./live.js";

/** @import { Extent, Place } from "./api.js" */

/** @typedef {{extent: Extent, min_zoom: number, max_zoom: number, credit: string}} About */
/** @typedef {{text: string, x: number, y: number, dx: number, dy: number}} Label */
/** @typedef {{picture?: ImageBitmap, paths?: Record<string, Path2D>, labels?: Label[], failedAt?: number}} Tile */

const side = 4096;
const equatorM = 40075016;
/** A tile is drawn about this wide. */
const tilePx = 512;
const mostAcross = 8;
const mostKept = 2 * mostAcross ** 2;

/** Pale, so that only the layers have strong colours. A line's width is in metres. @type {[name: string, colour: string, widthM?: number][]} */
const inks = [
  ["green", "#dcead2"], ["water", "#b9d7ea"], ["stream", "#b9d7ea", 4], ["building", "#d5d0c8"],
  ["path", "#fff", 2], ["rail", "#999", 1.5], ["road", "#fff", 7], ["highway", "#fff8d6", 11],
];
const land = "#ece9e2";

/** Web Mercator, in tiles. @param {Place} place @param {number} across */
const inTiles = ({ lat, lon }, across) => [(lon / 360 + 0.5) * across, (0.5 - Math.asinh(Math.tan((lat * Math.PI) / 180)) / (2 * Math.PI)) * across];

export class Basemap {
  /** @type {Map<string, Tile>} */
  #tiles = new Map();
  /** @type {number[][]} */
  #wanted = [];
  #busy = false;
  /** Why a tile is not drawn. */
  problem = "";

  /** @param {{owner: string, name: string, version: number}} item @param {About} about @param {AbortSignal} signal @param {() => void} arrived */
  constructor(item, about, signal, arrived) {
    this.item = item;
    this.about = about;
    this.signal = signal;
    this.arrived = arrived;
  }

  /** Returns the names, which go above the layers. @param {CanvasRenderingContext2D} pen @param {Place} centre @param {number[]} halfPx @param {number} pxPerM */
  paint(pen, centre, halfPx, pxPerM) {
    const { min_zoom, max_zoom } = this.about;
    const worldPx = equatorM * Math.cos((centre.lat * Math.PI) / 180) * pxPerM;
    const z = Math.max(min_zoom, Math.min(max_zoom, Math.round(Math.log2(worldPx / tilePx))));
    const across = 2 ** z;
    const [middle, reach] = [inTiles(centre, across), halfPx.map((px) => Math.min((px * across) / worldPx, mostAcross / 2))];
    /** @type {[Tile, DOMMatrix][]} */
    const shown = [];
    this.#wanted = [];
    for (let y = Math.max(Math.floor(middle[1] - reach[1]), 0); y < Math.min(middle[1] + reach[1], across); y++) {
      for (let x = Math.floor(middle[0] - reach[0]); x < middle[0] + reach[0]; x++) {
        const zxy = [z, (x + across) % across, y];
        const tile = this.#tiles.get(zxy.join());
        this.#wanted.push(zxy);
        // Across a map of a few kilometres, Mercator's scale changes by less than a pixel.
        const [[left, top], sidePx] = [[x - middle[0], y - middle[1]], worldPx / across];
        if (tile) shown.push([tile, new DOMMatrix([sidePx / side, 0, 0, sidePx / side, left * sidePx, top * sidePx])]);
      }
    }
    this.fetch();
    for (const [tile, matrix] of shown) paintTile(pen, tile, matrix, pxPerM);
    return shown.flatMap(([{ labels = [] }, { a, e, f }]) => labels.map(({ text, x, y, dx, dy }) => ({ text, x: x * a + e, y: y * a + f, dx: dx * a, dy: dy * a })));
  }

  /** Gets the tiles of the last painting, one at a time, since a browser has few connections. */
  async fetch() {
    const isDue = (/** @type {Tile | undefined} */ tile) => !tile || performance.now() > (tile.failedAt ?? Infinity) + refreshMs;
    const zxy = this.#wanted.find((one) => isDue(this.#tiles.get(one.join())));
    if (this.#busy || !zxy || this.signal.aborted) return;
    this.#busy = true;
    this.#tiles.set(zxy.join(), await this.#get(zxy));
    this.#busy = false;
    for (const key of [...this.#tiles.keys()].slice(0, -mostKept)) this.#tiles.delete(key);
    this.arrived();
    this.fetch();
  }

  /** @param {number[]} zxy @returns {Promise<Tile>} */
  async #get(zxy) {
    const [{ owner, name, version }, [z, x, y]] = [this.item, zxy.map(String)];
    const answer = await send(itemPath(owner, name, "tiles"), { version: String(version), z, x, y }, { signal: this.signal }).catch(expected);
    if (answer instanceof Error) {
      if (!(answer instanceof Refusal && answer.reason === "broken")) return { failedAt: performance.now() };
      this.problem = answer.message;
      return {};
    }
    if (answer.status === 204) return {};
    if (answer.headers.get("Content-Type") !== "application/json") {
      return createImageBitmap(new Blob([answer.bytes])).then((picture) => ({ picture }), () => ((this.problem = "One of its pictures is damaged."), {}));
    }
    /** @type {{paths: Record<string, string>, labels: Label[]}} */
    const { paths, labels } = answer.json();
    return { labels, paths: Object.fromEntries(Object.entries(paths).map(([ink, path]) => [ink, new Path2D(path)])) };
  }
}

/** @param {CanvasRenderingContext2D} pen @param {Tile} tile @param {DOMMatrix} matrix @param {number} pxPerM */
function paintTile(pen, { picture, paths }, { a, e, f }, pxPerM) {
  const square = new Path2D();
  square.rect(0, 0, side + 1 / a, side + 1 / a); // a pixel more, or seams would show
  pen.save();
  pen.transform(a, 0, 0, a, e, f);
  pen.clip(square);
  if (picture) pen.drawImage(picture, 0, 0, side + 1 / a, side + 1 / a);
  if (paths) Object.assign(pen, { fillStyle: land }).fill(square);
  for (const [name, colour, widthM] of inks) {
    const path = paths?.[name];
    if (path && widthM) Object.assign(pen, { strokeStyle: colour, lineWidth: Math.max(widthM * pxPerM, 1) / a }).stroke(path);
    else if (path) Object.assign(pen, { fillStyle: colour }).fill(path);
  }
  pen.restore();
}

/** Writes each name where it fits along its street, and clear of the others. @param {CanvasRenderingContext2D} pen @param {Label[]} labels in pixels @param {number[]} halfPx */
export function paintLabels(pen, labels, halfPx) {
  const [clearPx, repeatPx] = [45, 250];
  /** @type {Label[]} */
  const written = [];
  Object.assign(pen, { font: "600 12px system-ui, sans-serif", textAlign: "center", textBaseline: "middle", fillStyle: "#222", strokeStyle: "#fff", lineWidth: 3 });
  for (const label of labels.filter(({ x, y }) => Math.abs(x) < halfPx[0] && Math.abs(y) < halfPx[1])) {
    const { text, x, y, dx, dy } = label;
    if ((dx || dy) && Math.hypot(dx, dy) < 0.9 * pen.measureText(text).width) continue;
    if (written.some((other) => Math.hypot(other.x - x, other.y - y) < (other.text === text ? repeatPx : clearPx))) continue;
    written.push(label);
    pen.save();
    pen.translate(x, y);
    pen.rotate(dx || dy ? Math.atan(dy / dx) : 0);
    pen.strokeText(text, 0, 0);
    pen.fillText(text, 0, 0);
    pen.restore();
  }
}
