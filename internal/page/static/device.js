// @ts-check
// What the device knows of itself and the others.

import { displacedVersions } from "./displaced.js";
import { actions, el, linkButton, notice, show, table } from "./dom.js";
import { ago, count, degrees, nameText, size, way } from "./format.js";
import { keepFresh } from "./live.js";

/** @import { Neighbour, Place, Status } from "./api.js" */
/** @import { View } from "./live.js" */

/** @param {View} view */
export function deviceView(view) {
  const displaced = displacedVersions(view);
  keepFresh(view.signal, async () => {
    const { device, incident, place, group, neighbours, devices, storage, risks } = view.status();
    const inReach = [...neighbours].sort((a, b) => Number(b.member) - Number(a.member) || a.name.localeCompare(b.name));
    const beyond = devices.filter(({ name }) => name !== device && !neighbours.some((neighbour) => neighbour.name === name));
    show(view.root,
      el("h1", {}, nameText(device)),
      ...risks.map((risk) => notice("warning", "At risk", risk)),
      ...(await displaced.all()),
      table([
        ["Incident", nameText(incident)],
        ["Position", place ? degrees(place) : "None"],
        ["Group", count(group.length, "device")],
        ["Knows of", count(storage.items, "item")],
        ["Holds", `${count(storage.copies, "item")}, with ${count(storage.backups, "backup")} for others`],
        ["Space", `${size(storage.used_bytes)} of ${size(storage.budget_bytes)}`],
      ]),
      actions(linkButton("Outbox", "#/outbox"), linkButton("What is kept", "#/ready")),
      el("h2", {}, `${count(neighbours.length, "device")} in reach`),
      el("ul", {}, ...inReach.map((neighbour) => neighbourRow(neighbour, place))),
      beyond.length > 0 && el("h2", {}, `${count(beyond.length, "device")} further off`),
      el("ul", {}, ...beyond.sort((a, b) => a.name.localeCompare(b.name)).map(heardRow)));
  });
}

/** @param {string} name @param {string[]} facts */
const deviceRow = (name, ...facts) => el("li", {}, el("b", {}, nameText(name)), ` · ${facts.filter(Boolean).join(" · ")}`);

/** @param {Neighbour} neighbour @param {Place | null} here */
const neighbourRow = ({ name, member, one_way, quality, place }, here) =>
  deviceRow(name, member ? "your group" : "another group", one_way ? "does not hear you" : `link\u00a0${Math.round(100 * quality)}%`, way(here, place));

/** @param {Status["devices"][number]} device */
const heardRow = ({ name, heard_ms }) => deviceRow(name, heard_ms === null ? "not heard of since this device started" : `last heard of ${ago(heard_ms)}`);
