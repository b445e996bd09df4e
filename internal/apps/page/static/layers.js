// @ts-check
// The layers and basemaps under the map's markers, and what is not known of the ground.

import { expected, list, send, waitSeconds } from "./api.js";
import { el, notice, table } from "./dom.js";
import { parseExactly, writeExactly } from "./exactjson.js";
import { raiseUnlabelled } from "./floors.js";
import { age, ago, duration, itemLink, nameText } from "./format.js";
import { metresTo, sides } from "./geo.js";
import { oldMs, refreshMs } from "./live.js";
import { tag } from "./rows.js";
import { atMiddle, boxAround, drawingOf, grades, joinBoxes, paintShapes } from "./shapes.js";
import { keyOf } from "./threads.js";
import { Basemap, paintLabels } from "./tiles.js";
import { noteVanished } from "./vanished.js";

/** @import { Extent, Item, Place, QueuedWrite } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Projection } from "./markers.js" */
/** @import { Drawing, Feature, Shape } from "./shapes.js" */

/** One version, as far as it can be drawn. @typedef {{version: number, writtenAt: number, drawing?: Drawing, basemap?: Basemap, broken?: string, disputed?: boolean, rivals?: string}} Got */
/** rivals names the listed TAK events of its name, on which it depends whether it is disputed. @typedef {{item: Item, got?: Got, busy?: "held" | "radio", triedAt: number, reason?: string, waiting?: QueuedWrite, rivals?: string}} Layer */

/** More would cost the radio too much to fetch unasked, or the browser to draw. */
const [mostUnaskedBytes, mostLayers] = [2_000_000, 200];
/** A browser has few connections to one host, and the rest of the page needs some. */
const mostAtOnce = { held: 1, radio: 2 };
const mostProperties = 40;

/** @param {Layer} layer */
const isBasemap = ({ item, got }) => Boolean(got?.basemap) || /\.pmtiles$/i.test(item.name) || item.type.includes("pmtiles");

/** @param {Layer} layer */
const widthOf = ({ item }) => (item.extent ? Math.hypot(...sides(item.extent)) : 0);

/** Its owner's own map does not show what they have changed or deleted, though that still waits. @param {Layer} layer */
const shownOf = (layer) => (layer.waiting && !isBasemap(layer) ? undefined : layer.got);

const disputesEveryMs = 20_000;

export class Layers {
  /** The nearest first. @type {Layer[]} */
  #layers = [];
  /** Rises whenever the canvas would look different. */
  revision = 0;

  /** @param {View} view @param {() => void} redraw */
  constructor(view, redraw) {
    this.view = view;
    this.changed = () => (this.revision++, redraw());
  }

  /** Returns how many items have no place. @param {Record<string, string>} area @param {Place} middle @param {Map<string, QueuedWrite>} waiting */
  async load(area, middle, waiting) {
    const { items, unplaced } = await list(area, "/v1/layers");
    await noteVanished(this.#layers.map(({ item }) => item).filter((item) => metresTo(middle, item) < Number(area.within)), items);
    const events = Map.groupBy(items.filter(({ type }) => type.startsWith("application/cot+xml")), ({ name }) => name);
    // What disputes an event need not be listed here, as a deletion has no place. So events are also fetched anew in rounds.
    const round = Math.floor(performance.now() / disputesEveryMs);
    const [before, known] = [this.#drawn(), new Map(this.#layers.map((layer) => [keyOf(layer.item), layer]))];
    this.#layers = items.filter((item) => item.place).sort((a, b) => metresTo(middle, a) - metresTo(middle, b))
      .map((item) => Object.assign(known.get(keyOf(item)) ?? { triedAt: -Infinity }, { item, waiting: waiting.get(keyOf(item)), rivals: events.get(item.name)?.map(({ version }) => version).concat(round).join() }));
    for (const layer of this.#layers) {
      if (layer.got && layer.got.version < this.#floor(layer)) layer.got = undefined; // another tab has seen a later one
      layer.got?.basemap?.fetch();
    }
    const drawn = this.#drawn();
    if (before.length !== drawn.length || before.some((got) => !drawn.includes(got))) this.revision++;
    this.#fetchDue();
    return unplaced;
  }

  /** @param {Layer} layer @param {number} [seen] */
  #floor({ item: { owner, name } }, seen) {
    return raiseUnlabelled({ incident: this.view.status().incident_id, owner, name }, seen);
  }

  /** The widest first, so that none covers a smaller one. */
  #drawn() {
    return this.#layers.toSorted((a, b) => widthOf(b) - widthOf(a) || keyOf(a.item).localeCompare(keyOf(b.item))).flatMap((layer) => shownOf(layer) ?? []);
  }

  #fetchDue() {
    for (const layer of this.#layers.slice(0, mostLayers).sort((a, b) => a.triedAt - b.triedAt || 0)) {
      const { item, got, busy, triedAt } = layer;
      const way = item.held || (!got && item.held_version !== undefined) ? "held" : "radio";
      const isDue = ((got?.version ?? 0) < item.version || (got !== undefined && got.rivals !== layer.rivals)) && performance.now() > triedAt + refreshMs && (way === "held" || item.bytes <= mostUnaskedBytes);
      if (!isDue || busy || this.view.signal.aborted || this.#layers.filter((other) => other.busy === way).length >= mostAtOnce[way]) continue;
      layer.busy = way;
      this.#fetch(layer).catch(expected).finally(() => {
        Object.assign(layer, { busy: undefined, triedAt: performance.now() });
        this.#fetchDue();
      });
    }
  }

  /** An outdated version is better than none, as long as it looks so. @param {Layer} layer */
  async #fetch(layer) {
    const { item: { owner, name, place }, rivals } = layer;
    const query = { owner, name, wait: `${waitSeconds}s`, min: `${this.#floor(layer)},${owner}/${name}`, ...(!layer.got && { older: "ok" }) };
    const { bytes } = await send("/v1/features", query, { signal: this.view.signal });
    /** @type {{features: Feature[], cairn_missing: number, cairn_problems: {reason: string, detail: string}[]}} */
    const { features, cairn_missing, cairn_problems } = parseExactly(new TextDecoder().decode(bytes), /^-?\d{16,}$/); // as a parcel's ID may be
    layer.reason = cairn_problems.at(0)?.reason;
    const first = features.at(0)?.properties;
    if (cairn_missing > 0 || !first || !place || first.cairn_version < this.#floor(layer, first.cairn_version)) return;
    const version = first.cairn_version;
    layer.got = {
      version, writtenAt: Date.now() - first.cairn_age_ms, broken: cairn_problems.at(0)?.detail, disputed: first.cairn_disputed, rivals,
      drawing: "cairn_type" in first ? undefined : drawingOf(features, place), // otherwise it only stands for its item
      basemap: first.cairn_basemap && new Basemap({ owner, name, version }, first.cairn_basemap, this.view.signal, this.changed),
    };
    this.changed();
  }

  /** Returns the keys of the items that need no marker, since they are drawn or hatched. */
  shown() {
    return new Set(this.#layers.filter((layer) => layer.got?.drawing || isBasemap(layer) || (layer.item.extent && !layer.got)).map(({ item }) => keyOf(item)));
  }

  /** The device lists every placed TAK event as a layer, unless another device has edited or deleted it since. @param {Item} item */
  isOverruled({ owner, name, type }) {
    return type.startsWith("application/cot+xml") && !this.#layers.some(({ item }) => item.name === name && item.owner === owner);
  }

  /** @param {HTMLCanvasElement} canvas @param {Place} centre @param {Projection} project @param {number} pxPerM */
  paint(canvas, centre, project, pxPerM) {
    const [density, drawn] = [Math.min(devicePixelRatio, 2), this.#drawn()];
    const halfPx = [canvas.clientWidth / 2, canvas.clientHeight / 2];
    [canvas.width, canvas.height] = halfPx.map((px) => (drawn.length > 0 ? 2 * px * density : 1));
    const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    Object.assign(pen, { lineCap: "round", lineJoin: "round" }).setTransform(density, 0, 0, density, canvas.width / 2, canvas.height / 2);
    const labels = drawn.flatMap(({ basemap }) => basemap?.paint(pen, centre, halfPx, pxPerM) ?? []);
    const picked = this.#atMiddle(project).slice(0, 1).map(({ shape }) => shape);
    for (const { drawing } of drawn) if (drawing) paintShapes(pen, drawing, project, halfPx, picked);
    paintLabels(pen, labels, halfPx);
  }

  /** Hatches the ground whose layer is not here or not fresh, so that it passes neither for safe nor for empty. @param {Projection} project @param {number[]} halfPx of the map */
  zones(project, halfPx) {
    return this.#layers.flatMap((layer, i) => {
      const doubt = doubtOf(layer, i);
      const boxes = doubt && !isBasemap(layer) ? [layer.item.extent && boxOf(layer.item.extent, project), layer.got?.drawing && boxAround(layer.got.drawing, project)] : [];
      if (!doubt || !boxes.some(Boolean)) return [];
      // An outdated version may cover other ground than the newest.
      const [left, top, right, bottom] = boxes.filter((box) => !!box).reduce(joinBoxes);
      const cut = (/** @type {number} */ px, /** @type {number} */ most) => Math.round(Math.max(-most, Math.min(most, px)));
      const [x0, x1] = [left, right].map((x) => cut(x, 2 * halfPx[0]));
      const [y0, y1] = [top, bottom].map((y) => cut(y, 2 * halfPx[1]));
      const words = el("small", {}, doubt.words);
      words.style.translate = `calc(${(cut(x0, halfPx[0]) + cut(x1, halfPx[0])) / 2 - x0}px - 50%) ${cut(y0, halfPx[1]) - y0 + 2}px`;
      const zone = el("div", { className: `zone ${doubt.kind}` }, x1 - x0 > 70 && words);
      Object.assign(zone.style, { translate: `${x0}px ${y0}px`, width: `${x1 - x0}px`, height: `${y1 - y0}px` });
      return zone;
    });
  }

  /** @param {Projection} project */
  #atMiddle(project) {
    const size = (/** @type {Shape} */ { box }) => box[2] - box[0] + box[3] - box[1];
    // A house may be smaller than a finger, so a near miss counts where nothing is hit.
    for (const besidePx of [0, 2, 4, 6, 9, 12]) {
      const hits = this.#layers.flatMap((layer) => ((drawing) => (drawing ? atMiddle(drawing, project, besidePx) : []))(shownOf(layer)?.drawing).map((shape) => ({ layer, shape })));
      if (hits.length > 0) return hits.sort((a, b) => size(a.shape) - size(b.shape)).slice(0, besidePx > 0 ? 1 : undefined);
    }
    return [];
  }

  /** Gives the records of the features under the cross, the smallest first. @param {Projection} project */
  cards(project) {
    return this.#atMiddle(project).slice(0, 3).map(({ layer, shape }) => card(layer, shape.properties));
  }

  /** Names the grades that are drawn, and the hatchings. */
  legend() {
    const used = new Set(this.#drawn().flatMap(({ drawing }) => drawing?.grades ?? []));
    const swatch = (/** @type {string} */ className, background = "") => ((box) => ((box.style.backgroundColor = background), box))(el("i", { className: `swatch ${className}` }));
    return this.#layers.length > 0 && el("p", { className: "legend facts" },
      ...Object.entries(grades).map(([grade, [words, colour]]) => used.has(grade) && el("span", {}, swatch("", colour), words)),
      el("span", {}, swatch("unknown"), "Not known here"), el("span", {}, swatch("old"), "May have changed"));
  }

  /** Says what a hatching cannot: why a layer is broken, and what is the matter with a basemap. */
  notices() {
    return this.#layers.flatMap((layer, i) => {
      const { item, got } = layer;
      const named = el("a", { href: itemLink(item) }, nameText(item.name));
      const broken = got?.broken ?? got?.basemap?.problem;
      if (broken) return notice("warning", "Not all of this can be drawn", broken, named);
      return isBasemap(layer) && got?.version !== item.version ? notice("plain", `Basemap: ${doubtOf(layer, i)?.words}`, named) : [];
    }).slice(0, 5);
  }

  credit() {
    return [...new Set(this.#drawn().flatMap(({ basemap }) => basemap?.about.credit || []))].join(" · ");
  }
}

/** @param {Extent} extent @param {Projection} project */
function boxOf({ south, west, north, east }, project) {
  const [[left, top], [right, bottom]] = [project({ lat: north, lon: west }), project({ lat: south, lon: east })];
  return right < left ? [-Infinity, top, Infinity, bottom] : [left, top, right, bottom]; // the first goes round the far side of the Earth
}

/** @param {Layer} layer @param {number} [rank] by distance @returns {{kind: "unknown" | "old", words: string} | undefined} */
function doubtOf({ item, got, triedAt, reason, waiting }, rank = 0) {
  if (waiting) return { kind: "unknown", words: `${waiting.delete ? "Deleted" : "Changed"} in your outbox` };
  if (!got) {
    const isComing = item.held || triedAt === -Infinity || reason === "channel-busy";
    return { kind: "unknown", words: rank >= mostLayers ? "Zoom in" : !item.held && item.bytes > mostUnaskedBytes ? "Open it to fetch it" : isComing ? "Fetching…" : "Out of reach" };
  }
  if (got.broken) return { kind: "unknown", words: got.drawing ? "Partly broken" : "Broken" };
  if (got.version < item.version) return { kind: "old", words: "Outdated" };
  if (got.disputed) return { kind: "old", words: "Disputed" };
  if (item.conflict || item.revoked) return { kind: "old", words: item.conflict ? "In conflict" : "From a lost device" };
  if (item.displaced) return { kind: "old", words: "Has a displaced version" };
  if (item.checked_ms > oldMs) return { kind: "old", words: `No news for ${duration(item.checked_ms)}` };
  return undefined;
}

/** @param {Layer} layer @param {Feature["properties"]} properties */
function card(layer, properties) {
  const { item, got } = layer;
  const [doubt, grade, title] = [doubtOf(layer), grades[properties.cairn_grade]?.[0], properties.name ?? properties.title];
  const asText = (/** @type {unknown} */ value) => (typeof value === "string" ? value : writeExactly(value)).slice(0, 1000);
  const own = Object.entries(properties).filter(([name, value]) => value !== null && !/^(cairn_|stroke|fill|marker-)/.test(name));
  const written = got && got.version < item.version ? `at least ${ago(Date.now() - got.writtenAt)}` : age(item);
  return el("div", { className: "notice card" },
    el("strong", {}, nameText(asText(title || grade || "On this spot"))),
    el("p", { className: "facts tags" }, Boolean(title) && grade && tag("grade", grade), doubt && tag("doubted", doubt.words)),
    el("a", { className: "row facts", href: itemLink(item) }, el("strong", {}, nameText(item.name)), " · ", el("b", {}, nameText(item.owner)), ` · ${written}`),
    table(own.slice(0, mostProperties).map(([name, value]) => [name.slice(0, 40), nameText(asText(value))])));
}
