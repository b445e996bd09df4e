// @ts-check
// One item: its body, what is known of it, and what can be done with it.

import { lookUp } from "./api.js";
import { bodyElement } from "./body.js";
import { actions, button, el, notice, show, table } from "./dom.js";
import { followUps } from "./followups.js";
import { ago, degrees, link, nameText, size, way } from "./format.js";
import { keeps } from "./keep.js";
import { keepFresh, sleep } from "./live.js";
import { QueuedWrites, discardButton, queuedNotice } from "./outbox.js";
import { Reader, whyUnreachable } from "./reader.js";
import { parseFollowUp } from "./rows.js";
import { save } from "./writer.js";

/** @import { Item, Status } from "./api.js" */
/** @import { View } from "./live.js" */

/** A body that is on the device comes this soon, and is worth waiting for to spare the eye a flash of "Fetching". */
const glimpseMs = 200;

/** @param {View} view */
export function itemView(view) {
  const owner = view.parameters.get("owner") ?? "";
  const name = view.parameters.get("name") ?? "";
  const mine = owner === view.status().device;
  const original = parseFollowUp(name);
  const reader = new Reader(view, owner, name);
  const queued = new QueuedWrites();
  const [headline, outcome, content] = [el("div"), el("div", { role: "status" }), el("div", { id: "item" })];
  view.root.append(
    el("h1", {}, nameText(original?.label ?? name)),
    original ? el("p", {}, "Follow-up to ", el("a", { href: link("item", { owner: original.owner, name: original.name }) }, nameText(original.name))) : "",
    headline, outcome, content, original ? "" : followUps(view, owner, name, headline), keeps(view, name));

  /** @param {number | undefined} over */
  async function remove(over) {
    if (!confirm(`Delete ${name} for everyone?`)) return;
    if (await save(view.status(), { name, over }, (state) => (show(outcome, state), outcome.scrollIntoView()))) show(outcome);
    refresh();
  }

  const refresh = keepFresh(view.signal, async () => {
    // The outbox comes first: a write that has left it by now is in the catalog.
    if (mine) await queued.refresh((write) => write.name === name);
    const listed = await lookUp(owner, name);
    const neverSaved = !listed && !reader.got && queued.writes.length > 0;
    if (!neverSaved && reader.isDue(listed)) {
      const reading = reader.read();
      if (listed?.held) await Promise.race([reading, sleep(glimpseMs)]);
      if (reader.busy) reading.then(() => (reader.failure || reader.isCurrent(listed)) && refresh());
    }
    const waiting = queued.writes.find((write) => write.state === "waiting");
    const settled = mine && queued.writes.length === 0 && outcome.childNodes.length === 0 && reader.isCurrent(listed);
    const { got } = reader;
    show(content,
      ...queued.writes.map((write) => queuedNotice(write, queued.bodyElement(write), actions(discardButton(write, refresh)))),
      queued.writes.length > 0 && listed && el("h2", {}, "What the others see"),
      settled && notice("saved", got?.deleted ? "Deletion saved on two devices" : "Saved on two devices"),
      ...(neverSaved ? [] : availability(reader, listed, refresh)),
      got && (got.deleted ? !listed && notice("plain", "Deleted by its owner") : bodyElement(got, name)),
      facts(reader, listed, view.status()),
      mine && (waiting ? !waiting.delete : listed) && actions(
        el("a", { className: "button", href: link("edit", { name }) }, "Edit"),
        button("Delete", () => remove(waiting ? undefined : listed?.version), "danger")));
  });
}

/** Says why the current version is not on the screen. @param {Reader} reader @param {Item | undefined} listed @param {() => void} refresh */
function availability(reader, listed, refresh) {
  if (reader.isCurrent(listed)) return [];
  const { got, failure } = reader;
  const hasOlder = !got && listed && !listed.held && listed.held_version !== undefined && listed.held_version >= reader.floor();
  return [
    failure
      ? notice("warning", "Unreachable in this island", whyUnreachable(failure), "It appears here by itself once it can be reached.")
      : notice("plain", "Fetching…"),
    hasOlder && actions(button("Show the older version", () => reader.readOlder().then(refresh), "primary")),
    got && !got.deleted && listed && notice("warning", "Outdated", `Below is an older version. Its owner saved a newer one ${ago(listed.age_ms)}.`),
  ];
}

/** Describes the version on the screen, or else the one that is awaited. @param {Reader} reader @param {Item | undefined} listed @param {Status} status */
function facts({ owner, got }, listed, { device, place: here }) {
  const version = got?.version ?? listed?.version;
  const ageMs = got && got.version !== listed?.version ? Date.now() - got.savedAt : listed?.age_ms;
  const checkedMs = listed?.checked_ms ?? (got && Date.now() - got.checkedAt);
  return table([
    ["Owner", nameText(owner)],
    ["Saved", ageMs !== undefined && ago(ageMs)],
    ["Checked", checkedMs !== undefined && `${ago(checkedMs)}${owner === device ? "" : ". Later changes may not have reached this device."}`],
    ["Version", version !== undefined && String(version)],
    ["Place", listed?.place && `${way(here, listed.place)} (${degrees(listed.place)})`],
    ["Size", got ? !got.deleted && size(got.bytes.length) : listed && size(listed.bytes)],
  ]);
}
