// @ts-check
// What the device knows of itself and its neighbours.

import { expected, send } from "./api.js";
import { actions, button, el, notice, show, table } from "./dom.js";
import { ago, count, degrees, nameText, size } from "./format.js";
import { keeps } from "./keep.js";
import { keepFresh } from "./live.js";

/** @import { Item, Neighbour } from "./api.js" */
/** @import { View } from "./live.js" */

/** @param {View} view */
export function deviceView(view) {
  const [summary, neighbourList] = [el("div"), el("div")];
  view.root.append(summary, keeps(view), neighbourList);
  keepFresh(view.signal, async () => {
    const { device, incident, place, group, neighbours, storage, risks, displaced } = view.status();
    show(summary,
      el("h1", {}, nameText(device)),
      ...risks.map((risk) => notice("warning", "At risk", risk)),
      ...displaced.map(displacedNotice),
      table([
        ["Incident", nameText(incident)],
        ["Position", place ? degrees(place) : "None"],
        ["Group", count(group.length, "device")],
        ["Catalog", count(storage.items, "item")],
        ["On device", `${count(storage.copies, "item")}, with ${count(storage.backups, "backup")} for others`],
        ["Space", `${size(storage.used_bytes)} of ${size(storage.budget_bytes)}`],
      ]));
    const byName = [...neighbours].sort((a, b) => Number(b.member) - Number(a.member) || a.name.localeCompare(b.name));
    show(neighbourList, el("h2", {}, `${count(neighbours.length, "device")} in reach`), el("ul", {}, ...byName.map(neighbourRow)));
  });
}

/** @param {Neighbour} neighbour */
function neighbourRow({ name, member, quality, movement }) {
  const facts = [member ? "your group" : "another group", `link ${Math.round(100 * quality)}%`, movement && `${Math.round(movement.distance_m)}\u00a0m`];
  return el("li", {}, el("b", {}, nameText(name)), ` · ${facts.filter(Boolean).join(" · ")}`);
}

/** @param {Item} item */
function displacedNotice({ owner, name, version, age_ms }) {
  const path = `/v1/displaced/${encodeURIComponent(owner)}/${encodeURIComponent(name)}`;
  return notice("warning", "Written over unseen", `Its owner replaced this version, saved ${ago(age_ms)}, without having seen it.`,
    el("a", { href: `${path}?version=${version}` }, nameText(`${owner}/${name}`)),
    actions(button("Discard", async () => {
      if (!confirm(`Discard this version of ${name}? It may be on no other device.`)) return;
      await send(path, { version: String(version) }, { method: "DELETE" }).catch((error) => alert(expected(error).message));
    }, "danger")));
}
