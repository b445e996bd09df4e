// @ts-check
// The frame of the page: which view is shown, and the device's state above it.

import { Silence, expected, getStatus } from "./api.js";
import { boardView } from "./board.js";
import { catalogView } from "./catalog.js";
import { otherSitesNotice } from "./coverage.js";
import { deviceView } from "./device.js";
import { byId, el, notice, show } from "./dom.js";
import { editView, followUpView, recordView, writeView } from "./editor.js";
import { fleetView } from "./fleet.js";
import { ago, count, nameText } from "./format.js";
import { itemView } from "./item.js";
import { isAlone, reachText } from "./links.js";
import { keepFresh, remember, remembered } from "./live.js";
import { mapView } from "./map.js";
import { outboxView } from "./outbox.js";
import { readyView } from "./ready.js";
import { deletedView } from "./records.js";
import { urgentBanner } from "./urgent.js";

/** @import { Status } from "./api.js" */
/** @import { View } from "./live.js" */

/** @type {Map<string, (view: View) => unknown>} */
const views = new Map(Object.entries({
  "#/items": catalogView, "#/item": itemView, "#/write": writeView, "#/edit": editView,
  "#/follow-up": followUpView, "#/outbox": outboxView, "#/map": mapView, "#/ready": readyView, "#/device": deviceView,
  "#/board": boardView, "#/record": recordView, "#/deleted": deletedView, "#/fleet": fleetView,
}));

/** @type {Status} */
let status;
let answeredAt = 0;
let leaving = new AbortController();

/** How far each entry of the browser's history was scrolled when it was left. @type {Map<number, number>} */
const scrolled = new Map();
let entry = 0;
history.scrollRestoration = "manual"; // the browser would try before the view has its content

function openView() {
  scrolled.set(entry, scrollY);
  entry = history.state?.entry ?? Math.random();
  remember(location.hash, { entry }); // href lacks a password that the address has, and would be refused
  leaving.abort();
  leaving = new AbortController();
  const [asked, query] = location.hash.split("?");
  const route = views.has(asked) ? asked : "#/items";
  for (const tab of document.querySelectorAll("nav a")) tab.ariaCurrent = tab.getAttribute("href") === route ? "page" : null;
  const root = el("div");
  const top = scrolled.get(entry) ?? 0;
  if (top > 0) root.style.minHeight = `${top + innerHeight}px`;
  byId("view").replaceChildren(root);
  scrollTo(0, top);
  views.get(route)?.({ root, parameters: new URLSearchParams(query), status: () => status, signal: leaving.signal });
}

function showStatus() {
  const { device, behind, storage, risks } = status;
  const alone = isAlone(status);
  document.title = `${device} · Cairn`;
  show(byId("device"), el("strong", {}, nameText(device)),
    storage.queued > 0 && el("a", { href: "#/outbox" }, `Outbox ${storage.queued}`),
    el("span", {}, reachText(status)));
  show(byId("alerts"),
    (behind || alone) && notice("warning", alone ? "No other device is in reach" : "Still catching up on news",
      "Items and changes may be missing."),
    otherSitesNotice(),
    risks.length > 0 && location.hash !== "#/device" && el("p", {}, el("a", { href: "#/device" }, `${count(risks.length, "warning")} about this device`)));
}

/** A device that hangs fails no request for a long while. */
const lateMs = 4000;
/** When the open request for the status was made, and why the one before has failed. */
const asking = { since: Infinity, failure: "" };

/** It stays on the screen however that is scrolled. */
function showSilence() {
  const words = asking.failure || (Date.now() - asking.since > lateMs && new Silence().message);
  show(byId("silence"), words && el("strong", {}, words), words && answeredAt > 0 && ` What you see is from ${ago(Date.now() - answeredAt)}.`);
}

const always = new AbortController().signal;
keepFresh(always, async () => showSilence());
const refreshBanner = keepFresh(always, async () => {
  if (!status) return;
  show(byId("banner"), ...(await urgentBanner(status)));
  if (!asking.failure) showStatus(); // that listing is the first to tell whether other sites' news gets here
});
const refreshStatus = keepFresh(always, async () => {
  asking.since = Date.now();
  const answer = await getStatus().catch(expected);
  Object.assign(asking, { since: Infinity, failure: answer instanceof Error ? answer.message : "" });
  showSilence();
  if (answer instanceof Error) return show(byId("alerts"));
  const isNew = answer.incident_id !== status?.incident_id || answer.device !== status.device;
  [status, answeredAt] = [answer, Date.now()];
  showStatus();
  if (!isNew) return;
  openView();
  refreshBanner();
});

// This fires as the address changes. Until the later hashchange, the old view would live on, and could save again or put its address back.
addEventListener("popstate", () => {
  if (status && location.hash !== remembered) openView();
  refreshStatus();
  refreshBanner();
});
