// @ts-check
// A map without tiles: a grid in metres, with north up.

import { list, listAll } from "./api.js";
import { actions, button, el, linkButton, notice, searchBox, show } from "./dom.js";
import { count, distance, link, unplacedText, unsearchedText, whereabouts } from "./format.js";
import { metres, metresTo, moved, offset, parsePlace, placeText } from "./geo.js";
import { keepFresh, remember } from "./live.js";
import { itemMarkers, legend, peopleMarkers, shadeBeyond } from "./markers.js";
import { rows } from "./rows.js";
import { keyOf } from "./threads.js";
import { Waiting, unplaced, withWaiting } from "./waiting.js";

/** @import { Entry, Place } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Projection } from "./markers.js" */

/** The side of a square of the grid: on the screen, and on the ground at each zoom. */
const squarePx = 80;
const squaresM = [10, 25, 50, 100, 250, 500, 1000, 2500, 5000, 10000];
const defaultSquareM = 100;
const mostItems = 1000;
const mostRows = 50;
/** A gloved tap slides by up to this much. */
const tapPx = 12;

/** @param {View} view */
export function mapView({ root, parameters, status, signal }) {
  let centre = parsePlace(parameters.get("at"));
  let following = !centre;
  let squareM = squaresM.find((m) => String(m) === parameters.get("square")) ?? defaultSquareM;
  /** Where the grid's lines cross, so that they move with the ground. @type {Place | undefined} */
  let origin;
  /** @type {Set<string>} */
  let picked = new Set(history.state?.picked);
  let search = parameters.get("search") ?? "";
  /** @type {Entry[]} */
  let items = [];
  /** If there were too many items, the circle that has those on the map. @type {{centre: Place, radiusM: number} | undefined} */
  let drawn;
  const leftOut = { unplaced: 0, unsearched: 0 };
  const waiting = new Waiting();
  const [map, below] = [el("div", { id: "map", hidden: true }), el("div")];
  root.append(searchBox(search, (words) => ((search = words), settle())), map, below);

  /** @type {Projection} */
  function project(place) {
    const [east, north] = offset(centre ?? place, place);
    return [(east * squarePx) / squareM, (-north * squarePx) / squareM];
  }

  /** Moves the middle of the map by so many pixels. @param {number} right @param {number} down */
  function pan(right, down) {
    centre &&= moved(centre, (right * squareM) / squarePx, (-down * squareM) / squarePx);
    following = false;
    draw();
  }

  function settle() {
    remember(link("map", { search, square: String(squareM), ...(centre && !following && { at: placeText(centre) }) }), { picked: [...picked] });
    draw();
    refresh();
  }

  /** @param {string} label @param {string} ariaLabel @param {number} step */
  function zoomButton(label, ariaLabel, step) {
    const next = squaresM[squaresM.indexOf(squareM) + step];
    return Object.assign(button(label, () => ((squareM = next), settle()), "zoom"), { ariaLabel, disabled: next === undefined });
  }

  function draw() {
    if (!centre) return;
    const here = status().place;
    const onDevice = following && here !== null;
    const [x, y] = project((origin ??= centre));
    map.style.backgroundPosition = `calc(50% + ${x + squarePx / 2}px) calc(50% + ${y + squarePx / 2}px)`;
    map.style.backgroundSize = `${squarePx}px ${squarePx}px`;
    show(map,
      el("div", {}, drawn && shadeBeyond(project(drawn.centre), (drawn.radiusM * squarePx) / squareM)),
      el("i", { className: "crosshair", hidden: onDevice }),
      el("div", {}, ...peopleMarkers(status(), project)),
      el("div", {}, ...itemMarkers(items, project, picked, (under) => ((picked = new Set(under.map(keyOf))), settle()))),
      el("small", { className: "scale" }, `↑ North · squares of ${distance(squareM)}`));
    const chosen = items.filter((item) => picked.has(keyOf(item)));
    const cross = centre;
    // Such an item's marker may be far off the screen.
    const covering = items.filter((item) => item.extent && !picked.has(keyOf(item)) && metresTo(cross, item) < 1);
    show(below,
      actions(zoomButton("−", "Zoom out", 1), zoomButton("+", "Zoom in", -1), here && button("Where I am", () => ((following = true), (centre = here), settle()))),
      drawn && notice("plain", "Too many items", "The grey area shows only urgent ones. Search, or move the map there."),
      rows(chosen.slice(0, mostRows), here),
      chosen.length > mostRows && el("p", {}, `${count(chosen.length - mostRows, "more item")} under this marker. Zoom in to part them.`),
      covering.length > 0 && el("h2", {}, `${count(covering.length, "item")} around this spot`),
      rows(covering.slice(0, mostRows), here),
      legend(),
      el("p", { className: "facts" }, !here && "This device has no position. ", !onDevice && `The cross: ${whereabouts(here, centre)}. `,
        unplacedText(leftOut.unplaced, "on the map"), " ", unsearchedText(leftOut.unsearched)),
      actions(
        linkButton("Get ready for this area", link("ready", { near: placeText(centre), within: String(Math.round(2.5 * squareM)) }), "primary"),
        linkButton("Write about this spot", link("write", { at: placeText(centre) }))));
  }

  onDragOrTap(map, pan, settle);

  const refresh = keepFresh(signal, async () => {
    const here = status().place;
    // The map lags behind the device, or the jitter of its fix would move markers under a finger.
    if (following && here && (!centre || metres(centre, here) > squareM / 2)) centre = here;
    centre ??= await anyPlace();
    map.hidden = !centre;
    if (!centre) return show(below, notice("warning", "Nothing to draw yet", "This device has no position, and knows of no item with a place."));
    const middle = centre;
    const within = (Math.hypot(map.clientWidth, map.clientHeight) / 2 / squarePx + 1) * squareM;
    const area = { near: placeText(middle), within: String(within) };
    // Neither a search nor a crowd of other items hides a hazard.
    const queued = await waiting.find(search, true);
    const [nearest, urgent] = await Promise.all([list({ ...area, search, text: "true", order: "near", limit: String(mostItems) }), listAll({ ...area, urgent: "true" })]);
    items = withWaiting([...urgent, ...nearest.items.filter((item) => !item.urgent)], queued.filter((write) => metresTo(middle, write) <= within));
    Object.assign(leftOut, { unplaced: nearest.unplaced + unplaced(queued), unsearched: nearest.unsearched });
    // A follow-up may be listed by its record's place.
    const last = nearest.items.findLast((item) => !item.bearing);
    drawn = nearest.next === undefined ? undefined : { centre: middle, radiusM: last ? metresTo(middle, last) : 0 };
    draw();
  });
}

async function anyPlace() {
  const aroundTheEarthM = "4e7";
  return (await list({ near: "0,0", within: aroundTheEarthM, limit: "1" })).items.at(0)?.place ?? null;
}

/**
 * A drag moves the ground with the finger, and a tap beside the markers brings that spot to the middle.
 * @param {HTMLElement} map @param {(right: number, down: number) => void} pan @param {() => void} done
 */
function onDragOrTap(map, pan, done) {
  /** @type {PointerEvent | undefined} */
  let last;
  // Left to itself the browser takes a quick drag for a fling, and swallows the next tap to stop it.
  map.addEventListener("touchstart", (event) => event.preventDefault());
  map.onpointerdown = (event) => void (event.isPrimary && (last = event));
  map.onpointermove = (event) => {
    if (last?.pointerId !== event.pointerId || event.buttons === 0) return;
    const [right, down] = [last.clientX - event.clientX, last.clientY - event.clientY];
    if (last.type === "pointerdown" && Math.hypot(right, down) < tapPx) return;
    map.setPointerCapture(event.pointerId);
    last = event;
    pan(right, down);
  };
  map.onpointerup = (event) => {
    if (last?.pointerId !== event.pointerId) return;
    const { left, top, width, height } = map.getBoundingClientRect();
    const tapped = last.type === "pointerdown";
    const marker = tapped && document.elementFromPoint(last.clientX, last.clientY)?.closest("button");
    last = undefined;
    if (marker) return marker.click();
    if (tapped) pan(event.clientX - left - width / 2, event.clientY - top - height / 2);
    done();
  };
}
