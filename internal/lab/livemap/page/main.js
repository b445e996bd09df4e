// @ts-check
/** @import {Device, Layout, Second, State} from "./types.js" */
import { drawChart, total } from "./chart.js";
import { byId, fetchJSON, minutes, percent } from "./dom.js";
import { Items } from "./items.js";
import { DistrictMap } from "./map.js";

const pollMs = 1000;
/** For this long a run is told to be filling its caches. */
const coldSeconds = 120;
/** A read may end this long after its second, so the last seconds are fetched again. */
const unsettledSeconds = 90;
const legends = {
  groups: "Patches are islands, coloured stars are groups, and orange halos are traffic. × is stopped; ○ is paused, or off the air and so an island of its own. Scroll to zoom.",
  holders: "Green devices hold the newest version and orange ones an older one. Rings mark owner and backup; the red × is the item's place.",
};

/** @param {string} id @param {string | number} text */
const write = (id, text) => (byId(id).textContent = `${text}`);
const pause = () => new Promise((resume) => setTimeout(resume, pollMs));

class Page {
  /** @type {Second[]} */ seconds = [];
  /** The device that has been killed or started, until the map shows that. @type {{device: number, wasStopped: boolean} | undefined} */
  switching;
  choice = /** @type {HTMLSelectElement} */ (byId("device-choice"));

  /** @param {Layout} layout */
  constructor(layout) {
    this.layout = layout;
    this.map = new DistrictMap(byId("map"), byId("fit"), layout, (device) => this.choose(device));
    this.items = new Items(layout, (holdings) => {
      this.map.holdings = holdings;
      write("legend", holdings ? legends.holders : legends.groups);
      this.map.draw();
    });
    this.choice.append(...layout.devices.map((d) => new Option(d.name)));
    this.choice.onchange = () => this.choose(this.choice.selectedIndex - 1);
    byId("device-switch").onclick = () => this.switchDevice();
    addEventListener("resize", () => this.draw());
    byId("picture").hidden = !layout.picture;
    byId("picture-page").setAttribute("href", layout.picture);
    const { name, radio } = layout.settings;
    write("status", `${name}: one process a device, ${radio.bits_per_s / 1e6} Mbit/s radios that reach ${radio.range_m} m`);
  }

  /** @param {State} state @param {Device[]} devices */
  async update(state, devices) {
    this.seconds = this.seconds.slice(0, state.from).concat(state.seconds ?? []);
    this.map.devices = devices;
    const running = devices.filter((d) => d.state === "running");
    // The newest second with reads is still filling.
    const settled = this.seconds.filter((s) => s.reads).slice(-11, -1);
    const { reads, missed } = total(settled);
    write("time", `${minutes(state.second)} of ${minutes(this.layout.settings.seconds)}`);
    write("up", `${running.length} of ${devices.length}`);
    write("islands", state.islands);
    const groups = new Set(running.filter((d) => d.members > 1).map((d) => d.group));
    write("groups", running.some((d) => d.members) ? groups.size : "–");
    write("held", `${(state.held_bytes / devices.length / 1e6).toFixed(1)} MB`);
    byId("cold").hidden = state.second > coldSeconds || !this.seconds.some((s) => s.reads);
    write("air", `${Math.round(devices.reduce((sum, d) => sum + d.sent, 0) / 1000).toLocaleString()} KB/s`);
    write("reads", `${Math.round(reads / (settled.length || 1)).toLocaleString()}/s`);
    write("miss", percent(missed, reads));
    this.draw();
    await this.items.refresh();
  }

  draw() {
    this.map.draw();
    drawChart(byId("chart"), this.seconds, this.layout.settings.seconds);
    this.describeDevice();
  }

  /** @param {number} device or -1 for none */
  choose(device) {
    this.map.chosen = device;
    this.choice.selectedIndex = device + 1;
    write("device-error", "");
    this.draw();
  }

  describeDevice() {
    const d = this.map.devices[this.map.chosen];
    byId("device").hidden = !d;
    if (!d) return;
    const { url, part } = this.layout.devices[this.map.chosen];
    const facts = [d.state[0].toUpperCase() + d.state.slice(1)];
    if (d.members) facts.push(`group of ${d.members}`);
    if (d.island >= 0) facts.push(`island of ${this.map.devices.filter((other) => other.island === d.island).length}`);
    facts.push(`sending ${(d.sent / 1000).toFixed(1)} KB/s`);
    if (part) facts.push(`on the machine of part ${part}`);
    write("device-facts", facts.join(", "));
    const stopped = d.state === "stopped";
    if (this.switching?.device !== this.map.chosen || this.switching.wasStopped !== stopped) this.switching = undefined;
    write("device-switch", this.switching ? (stopped ? "Starting…" : "Killing…") : stopped ? "Start it" : "Kill it");
    byId("device-page").setAttribute("href", url);
    byId("device-page").hidden = part > 0 || d.state === "stopped";
    byId("device-switch").hidden = part > 0;
  }

  async switchDevice() {
    const device = this.map.chosen;
    const wasStopped = this.map.devices[device].state === "stopped";
    this.switching = { device, wasStopped };
    this.describeDevice();
    const response = await fetch(`devices/${device}/${wasStopped ? "start" : "kill"}`, { method: "POST" }).catch(() => undefined);
    if (!response?.ok) this.switching = undefined;
    write("device-error", (await response?.text()) ?? "The lab did not answer.");
  }
}

/** @type {Page | undefined} */
let page;

async function poll() {
  /** @type {State} */
  const state = await fetchJSON(`state?from=${(page?.seconds.length ?? 0) - unsettledSeconds}`);
  if (state.finished) return location.assign("report");
  if (!state.devices) return;
  page ??= new Page(await fetchJSON("layout"));
  await page.update(state, state.devices);
}

for (; ; await pause()) {
  byId("lost").hidden = await poll().then(
    () => true,
    (error) => (console.warn(error), false),
  );
}
