// @ts-check
// The map: markers over layers, a basemap and a grid in metres, with north up.

import { list, listAll } from "./api.js";
import { actions, button, el, linkButton, notice, searchBox, show, toggles } from "./dom.js";
import { count, distance, link, nameText, unplacedText, unsearchedText, whereabouts } from "./format.js";
import { metres, metresTo, moved, offset, parsePlace, placeText } from "./geo.js";
import { onGestures } from "./gestures.js";
import { Layers } from "./layers.js";
import { keepFresh, remember } from "./live.js";
import { crewMarkers, itemMarkers, legend, notLoadedBeyond, peopleMarkers, shadeBeyond } from "./markers.js";
import { PositionBox, usngOf } from "./position.js";
import { Records, isDeleted, markedBy, recordRow } from "./records.js";
import { rows } from "./rows.js";
import { keyOf } from "./threads.js";
import { noteVanished } from "./vanished.js";
import { Waiting, unplaced, withWaiting } from "./waiting.js";

/** @import { Entry, Place } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Projection } from "./markers.js" */
/** @import { BoardRecord } from "./records.js" */

/** The side of a square of the grid: on the screen, and on the ground at each zoom. */
const squarePx = 80;
const squaresM = [10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10000];
const defaultSquareM = 100;
const squaresOnAPhone = 4;
const mostItems = 1000;
const mostRows = 50;

/** @param {View} view */
export function mapView(view) {
  const { root, parameters, status, signal } = view;
  let centre = parsePlace(parameters.get("at"));
  let following = !centre;
  const acrossM = Number(parameters.get("across"));
  const fitting = acrossM > 0 ? squaresM.find((m, i) => m * squaresOnAPhone >= acrossM || i === squaresM.length - 1) : undefined;
  let squareM = squaresM.find((m) => String(m) === parameters.get("square")) ?? fitting ?? defaultSquareM;
  /** Where the grid's lines cross, so that they move with the ground. @type {Place | undefined} */
  let origin;
  /** @type {Set<string>} */
  let picked = new Set(history.state?.picked);
  let search = parameters.get("search") ?? "";
  /** @type {Entry[]} */
  let items = [];
  /** If there were too many items, the circle that has those on the map. @type {{centre: Place, radiusM: number} | undefined} */
  let drawn;
  /** The circles that the device has last told of. @type {Record<"items" | "records", {centre: Place, radiusM: number} | undefined>} */
  const loaded = { items: undefined, records: undefined };
  const leftOut = { unplaced: 0, unsearched: 0 };
  const waiting = new Waiting();
  /** With "picture", only layers, records and urgent items are shown. */
  let only = parameters.get("only") ?? "";
  /** @type {Map<string, BoardRecord>} */
  let records = new Map();
  let usng = { of: "", text: "" };
  const [board, layers] = [new Records(view), new Layers(view, () => (redraw ||= requestAnimationFrame(draw)))];
  let redraw = 0;
  /** The sheet is twice as wide and high as the map, so that a drag only has to slide it. This is its middle, and what its canvas shows. */
  let sheetAt = { centre, painted: "" };
  const [canvas, grid, marks, fixed] = [el("canvas"), el("div", { className: "grid" }), el("div"), el("div")];
  const sheet = el("div", { className: "sheet" }, canvas, grid, marks);
  const [map, below, further] = [el("div", { id: "map", hidden: true }, sheet, fixed), el("div"), el("div")];
  const goTo = new PositionBox("Go to a position, in USNG or degrees", (place) => (([centre, following] = [place, false]), scrollTo(0, 0), settle()));
  root.append(searchBox(search, (words) => (([search, only] = [words, ""]), settle())), map, below, goTo.element, further);

  /** @type {Projection} */
  function project(place) {
    const [east, north] = offset(centre ?? place, place);
    return [(east * squarePx) / squareM, (-north * squarePx) / squareM];
  }

  /** Moves the middle of the map by so many pixels. @param {number} right @param {number} down */
  function pan(right, down) {
    centre &&= moved(centre, (right * squareM) / squarePx, (-down * squareM) / squarePx);
    following = false;
    const [x, y] = sheetAt.centre ? project(sheetAt.centre) : [Infinity, Infinity];
    if (Math.abs(x) > map.clientWidth / 2 || Math.abs(y) > map.clientHeight / 2) draw();
    else sheet.style.translate = `${x}px ${y}px`;
  }

  function settle() {
    remember(link("map", { search, square: String(squareM), ...(only && { only }), ...(centre && !following && { at: placeText(centre) }) }), { picked: [...picked] });
    draw();
    refresh();
  }

  /** @param {number} step */
  function zoom(step) {
    squareM = squaresM[squaresM.indexOf(squareM) + step] ?? squareM;
    settle();
  }

  /** @param {string} label @param {string} ariaLabel @param {number} step */
  const zoomButton = (label, ariaLabel, step) =>
    Object.assign(button(label, () => zoom(step), "zoom"), { ariaLabel, disabled: squaresM[squaresM.indexOf(squareM) + step] === undefined });

  /** A crowd of other items hides no record, though a search does. */
  function entries() {
    const markers = new Map([...records].flatMap(([key, record]) => ((marker) => (marker && isDeleted(record) ? [[key, marker]] : []))(markedBy(record))));
    const standing = items.flatMap((item) => markers.get(keyOf(item)) ?? (item.bearing?.left_behind ? [] : item));
    const listed = new Set(items.map(keyOf));
    return search && !only ? standing : standing.concat([...records].filter(([key]) => !listed.has(key)).flatMap(([, record]) => markedBy(record) ?? []));
  }

  function draw() {
    redraw = 0;
    if (!centre || signal.aborted) return;
    const onDevice = following && status().place !== null;
    const painted = [placeText(centre), squareM, map.clientWidth, map.clientHeight, layers.revision].join();
    if (painted !== sheetAt.painted) layers.paint(canvas, centre, project, squarePx / squareM);
    [sheetAt, sheet.style.translate] = [{ centre, painted }, ""];
    const [x, y] = project((origin ??= centre));
    grid.style.backgroundPosition = `calc(50% + ${x + squarePx / 2}px) calc(50% + ${y + squarePx / 2}px)`;
    grid.style.backgroundSize = `${squarePx}px ${squarePx}px`;
    const [all, areLayers] = [entries(), layers.shown()];
    const marked = all.filter((item) => "state" in item || (!layers.isOverruled(item) && (item.urgent || !areLayers.has(keyOf(item)))));
    show(marks,
      el("div", {}, ...layers.zones(project, [map.clientWidth / 2, map.clientHeight / 2])),
      el("div", {}, ...Object.values(loaded).map((circle) => notLoadedBeyond(project(circle?.centre ?? origin ?? /** @type {Place} */ (centre)), ((circle?.radiusM ?? 0) * squarePx) / squareM))),
      el("div", {}, drawn && shadeBeyond(project(drawn.centre), (drawn.radiusM * squarePx) / squareM)),
      el("div", {}, ...crewMarkers(status(), project)),
      el("div", {}, ...peopleMarkers(status(), project)),
      el("div", {}, ...itemMarkers(marked, records, project, picked, (under) => ((picked = new Set(under.map(keyOf))), settle()))));
    show(fixed,
      el("i", { className: "crosshair", hidden: onDevice }),
      el("small", { className: "usng" }, usng.of === placeText(centre) && usng.text),
      el("small", { className: "scale" }, `↑ North · squares of ${distance(squareM)}`, layers.credit() && el("span", {}, nameText(layers.credit()))));
    describe(centre, all, onDevice);
  }

  /** Fills in what stands below the map. @param {Place} cross @param {Entry[]} all @param {boolean} onDevice */
  function describe(cross, all, onDevice) {
    const here = status().place;
    const chosen = all.filter((item) => picked.has(keyOf(item)));
    // Such an item's marker may be far off the screen.
    const covering = all.filter((item) => item.extent && !picked.has(keyOf(item)) && metresTo(cross, item) < 1);
    show(below,
      actions(zoomButton("−", "Zoom out", 1), zoomButton("+", "Zoom in", -1), here && button("Where I am", () => ((following = true), (centre = here), settle()))),
      drawn && notice("plain", "Too many items", "The grey area shows only layers, records and urgent items. Search, or move the map there."),
      el("ul", {}, ...chosen.slice(0, mostRows).flatMap((item) => records.get(keyOf(item)) ?? []).map((record) => recordRow(record, here))),
      rows(chosen.slice(0, mostRows).filter((item) => !records.has(keyOf(item))), here),
      chosen.length > mostRows && el("p", {}, `${count(chosen.length - mostRows, "more item")} under this marker. Zoom in to part them.`),
      el("div", { id: "features" }, ...layers.cards(project)),
      el("div", {}, ...layers.notices()),
      layers.legend(),
      covering.length > 0 && el("h2", {}, `${count(covering.length, "item")} around this spot`),
      rows(covering.slice(0, mostRows), here),
      toggles([["", "Everything"], ["picture", "Layers and records"]], only, (choice) => ((only = choice), settle())),
      legend());
    show(further,
      el("p", { className: "facts" }, !here && "This device has no position. ", !onDevice && `The cross: ${whereabouts(here, cross)}. `,
        unplacedText(leftOut.unplaced, "on the map"), " ", unsearchedText(leftOut.unsearched)),
      actions(
        linkButton("Get ready for this area", link("ready", { near: placeText(cross), within: String(Math.round(2.5 * squareM)) }), "primary"),
        linkButton("Write about this spot", link("write", { at: placeText(cross) }))));
  }

  onGestures(map, { pan, zoom, done: settle });
  addEventListener("resize", draw, { signal });

  /** @param {Place} middle */
  const areaAround = (middle) => ({ near: placeText(middle), within: String((Math.hypot(map.clientWidth, map.clientHeight) / 2 / squarePx + 1) * squareM) });

  // Records may wait for the radio, so they come apart from the rest.
  const refreshRecords = keepFresh(signal, async () => {
    if (!centre || map.hidden) return;
    const [middle, area] = [centre, areaAround(centre)];
    const found = (await board.get(area)).records;
    records = new Map(found.flatMap((record) => ((item) => (item ? [[keyOf(item), record]] : []))(markedBy(record))));
    loaded.records = { centre: middle, radiusM: Number(area.within) };
    draw();
  });
  let [recordsOf, asked] = ["", ""];

  const refresh = keepFresh(signal, async () => {
    const here = status().place;
    // The map lags behind the device, or the jitter of its fix would move markers under a finger.
    if (following && here && (!centre || metres(centre, here) > squareM / 2)) centre = here;
    centre ??= await anyPlace();
    map.hidden = !centre;
    if (!centre) return show(below, notice("warning", "Nothing to draw yet", "This device has no position, and knows of no item with a place."));
    const [middle, area] = [centre, areaAround(centre)];
    if (recordsOf !== (recordsOf = JSON.stringify(area))) refreshRecords();
    // Neither a search nor a crowd of other items hides a hazard.
    const queued = await waiting.find(search, true);
    const [nearest, urgent, text, allUnplaced] = await Promise.all([
      only ? undefined : list({ ...area, search, text: "true", order: "near", limit: String(mostItems) }), listAll({ ...area, urgent: "true" }),
      usngOf(middle), layers.load(area, middle, waiting.byKey())]);
    usng = { of: placeText(middle), text };
    const isInArea = (/** @type {Entry} */ item) => metresTo(middle, item) <= Number(area.within);
    const listed = [...urgent, ...(nearest?.items ?? []).filter((item) => !item.urgent)];
    const before = asked === (asked = `${only}/${search}`) && nearest?.next === undefined ? items.filter(isInArea) : [];
    items = withWaiting(listed, queued.filter(isInArea));
    loaded.items = { centre: middle, radiusM: Number(area.within) };
    Object.assign(leftOut, { unplaced: ((nearest ? nearest.unplaced : allUnplaced) ?? 0) + unplaced(queued), unsearched: nearest?.unsearched });
    // A follow-up may be listed by its record's place.
    const last = nearest?.items.findLast((item) => !item.bearing);
    drawn = nearest?.next === undefined ? undefined : { centre: middle, radiusM: last ? metresTo(middle, last) : 0 };
    draw();
    await noteVanished(before, items);
  });
  // Ages go on while the device is silent. A drag that is under way keeps its sheet.
  keepFresh(signal, async () => void (sheet.style.translate === "" && draw()));
}

async function anyPlace() {
  const aroundTheEarthM = "4e7";
  return (await list({ near: "0,0", within: aroundTheEarthM, limit: "1" })).items.at(0)?.place ?? null;
}
