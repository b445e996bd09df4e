// @ts-check
// Every device of the incident, the worst first.

import { ageing } from "./ageing.js";
import { send } from "./api.js";
import { actions, button, el, notice, searchBox, show } from "./dom.js";
import { ago, count, link, nameText, size, whereabouts } from "./format.js";
import { keepFresh, remember } from "./live.js";

/** @import { Place } from "./api.js" */
/** @import { View } from "./live.js" */

/** @typedef {{age_ms: number, age_at_least?: boolean, charging?: boolean, room_bytes: number, queued: number, only_here: number}} Vitals */
/**
 * @typedef {{name: string, self?: boolean, state: string, risks: string[], heard_ms: number | null, heard_at_least?: boolean, release: number | null,
 *   place?: Place, place_age_ms?: number, place_age_at_least?: boolean, battery_percent?: number, vitals: Vitals | null}} FleetDevice
 */
/** @typedef {{devices: FleetDevice[], risks: string[], usual?: string[]}} Fleet */

/** A phone lays out this many in no time, and an incident may have thousands. */
const pageRows = 50;

/** The words for each state, and the look of its tag. @type {Map<string, string[]>} */
const states = new Map(Object.entries({
  silent: ["Silent", "urgent"], twin: ["Name in use twice", "urgent"], "low-battery": ["Low battery", "urgent"], disk: ["Disk", "urgent"],
  waiting: ["Writes wait", "queued"], "only-copy": ["Only copy", "doubted"], unheard: ["Not heard of", "doubted"], away: ["Away", "out-of-reach"],
  off: ["Switched off", "out-of-reach"], unknown: ["Unknown", "doubted"], watch: ["Watch", "doubted"], revoked: ["Revoked", "out-of-reach"],
  "stood-down": ["Stood down", "closed"], well: ["Well", "closed"],
}));

/** @param {string} state @param {string} [suffix] */
function stateTag(state, suffix = "") {
  const [words, look] = states.get(state) ?? [state, "doubted"];
  return el("span", { className: `tag ${look}` }, words + suffix);
}

/** @param {View} view */
export function fleetView(view) {
  let [search, rows] = [view.parameters.get("search") ?? "", pageRows];
  /** @type {Fleet | undefined} */
  let fleet;
  const [summary, list] = [el("div"), el("div")];
  const box = searchBox(search, (words) => {
    [search, rows] = [words, pageRows];
    remember(link("fleet", { search }));
    draw();
  });
  box.placeholder = box.ariaLabel = "Search devices";
  view.root.append(el("h1", {}, "All devices"), summary, box, list);

  function draw() {
    if (!fleet) return;
    /** @type {Map<string, number>} */
    const counts = new Map();
    for (const { state } of fleet.devices) counts.set(state, (counts.get(state) ?? 0) + 1);
    const { risks, usual = [] } = fleet;
    show(summary,
      ...risks.map((risk) => (usual.includes(risk)
        ? notice("plain", "Only devices that this one has heard of", risk)
        : notice("warning", "This list may mislead", risk))),
      el("p", { className: "tags" }, ...[...counts].map(([state, n]) => stateTag(state, `\u00a0${n.toLocaleString("en")}`))));
    const sought = search.toLowerCase();
    const found = fleet.devices.filter(({ name }) => name.toLowerCase().includes(sought));
    show(list,
      el("ul", {}, ...found.slice(0, rows).map((device) => fleetRow(device, view.status().place))),
      found.length === 0 && el("p", {}, "No device has such a name."),
      found.length > rows && actions(button(`Show more of ${count(found.length, "device")}`, () => ((rows += pageRows), draw()))));
  }

  keepFresh(view.signal, async () => draw()); // ages go on while the device is silent
  keepFresh(view.signal, async () => {
    fleet = (await send("/v1/fleet", {}, { signal: view.signal })).json();
    for (const device of fleet?.devices ?? []) {
      ageing(device, "heard_ms", "place_age_ms");
      if (device.vitals) ageing(device.vitals, "age_ms");
    }
    draw();
  });
}

/** @param {(string | false)[]} facts */
const factLine = (...facts) => el("p", { className: "facts" }, facts.filter(Boolean).join(" · "));

/** @param {FleetDevice} device @param {Place | null} here */
function fleetRow(device, here) {
  const { name, self, state, risks, heard_ms, release, place, battery_percent, vitals } = device;
  const heard = heard_ms === null ? "Never heard of" : `Heard of ${ago(heard_ms, device.heard_at_least)}`;
  return el("li", {},
    el("div", { className: "tags" }, el("b", {}, nameText(name)), stateTag(state)),
    ...risks.map((risk) => el("p", {}, risk)),
    factLine(self ? "This device" : heard,
      battery_percent === undefined ? "battery unknown" : `battery\u00a0${battery_percent}%`,
      place ? `was ${whereabouts(here, place)} ${ago(device.place_age_ms ?? 0, device.place_age_at_least)}` : "place unknown",
      `release\u00a0${release ?? "unknown"}`),
    vitals
      ? factLine(`Said ${ago(vitals.age_ms, vitals.age_at_least)}: ${vitals.queued} queued`, `${vitals.only_here} only there`, `room\u00a0${size(vitals.room_bytes)}`, !!vitals.charging && "on outside power")
      : factLine("Its outbox and room are unknown"));
}
