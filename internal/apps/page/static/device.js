// @ts-check
// What the device knows of itself and the others.

import { displacedVersions } from "./displaced.js";
import { actions, el, linkButton, notice, show, table } from "./dom.js";
import { ago, count, degrees, duration, nameText, size, way, whereabouts } from "./format.js";
import { linkList } from "./links.js";
import { keepFresh } from "./live.js";
import { usngOf } from "./position.js";

/** @import { Device, Neighbour, Place } from "./api.js" */
/** @import { View } from "./live.js" */

/** @param {View} view */
export function deviceView(view) {
  const displaced = displacedVersions(view);
  keepFresh(view.signal, async () => {
    const { device, incident, place, group, neighbours, devices, storage, risks, battery, at_risk, strangers } = view.status();
    const inReach = [...neighbours].sort((a, b) => Number(b.member) - Number(a.member) || a.name.localeCompare(b.name));
    const beyond = devices.filter(({ name }) => name !== device && !neighbours.some((neighbour) => neighbour.name === name));
    show(view.root,
      el("h1", {}, nameText(device)),
      ...risks.map((risk) => notice("warning", "At risk", risk)),
      ...(await displaced.all()),
      table([
        ["Incident", nameText(incident)],
        ["Position", place ? degrees(place) : "None"],
        ["USNG", await usngOf(place)],
        ["Group", count(group.length, "device")],
        ["Strangers", !!strangers && `${count(strangers, "device")} on this channel, revoked or of another incident`],
        ["Knows of", count(storage.items, "item")],
        ["Holds", `${count(storage.copies, "item")}, with ${count(storage.backups, "backup")} for others`],
        ["Only here", at_risk.device.items > 0 ? `${count(at_risk.device.items, "item")}, ${size(at_risk.device.bytes)}. Those may be lost if this device is.` : "Nothing that is saved"],
        ["Battery", battery && [
          battery.percent !== null && `${battery.percent}%`, battery.left_ms !== null && `${duration(battery.left_ms)} left`, battery.charging && "charging", battery.low && "low, so it hands over",
        ].filter(Boolean).join(", ")],
        ["Space", `${size(storage.used_bytes)} of ${size(storage.budget_bytes)}`],
      ]),
      actions(linkButton("All devices", "#/fleet"), linkButton("Outbox", "#/outbox"), linkButton("What is kept", "#/ready")),
      linkList(view.status()),
      el("h2", {}, `${count(neighbours.length, "device")} in reach`),
      el("ul", {}, ...inReach.map((neighbour) => neighbourRow(neighbour, place, devices.find(({ name }) => name === neighbour.name)))),
      beyond.length > 0 && el("h2", {}, `${count(beyond.length, "device")} further off`),
      el("ul", {}, ...beyond.sort((a, b) => a.name.localeCompare(b.name)).map((other) => heardRow(other, place))));
  });
}

/** @param {string} name @param {string[]} facts */
const deviceRow = (name, ...facts) => el("li", {}, el("b", {}, nameText(name)), ` · ${facts.filter(Boolean).join(" · ")}`);

/** @param {Neighbour} neighbour @param {Place | null} here @param {Device} [device] */
const neighbourRow = ({ name, member, one_way, quality, place }, here, device) =>
  deviceRow(name, member ? "your group" : "another group", one_way ? "does not hear you" : `link\u00a0${Math.round(100 * quality)}%`, place ? way(here, place) : lastPlace(here, device), batteryText(device));

/** @param {Place | null} here @param {Device} [device] */
const lastPlace = (here, device) => (device?.place ? `was ${whereabouts(here, device.place)} ${ago(device.place_age_ms ?? 0, device.place_age_at_least)}` : "");

/** @param {Device} [device] */
function batteryText(device) {
  const words = [typeof device?.battery_percent === "number" && `${device.battery_percent}%`, device?.battery_low && "LOW"].filter(Boolean);
  return words.length > 0 ? ["battery", ...words].join("\u00a0") : "";
}

/** @param {Device} device @param {Place | null} here */
function heardRow(device, here) {
  const { name, heard_ms } = device;
  return deviceRow(name, heard_ms === null ? "not heard of since this device started" : `last heard of ${ago(heard_ms)}`,
    lastPlace(here, device), batteryText(device));
}
