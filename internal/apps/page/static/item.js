// @ts-check
// One item: its body, what is known of it, and what can be done with it.

import { Refusal, entryOf, expected, sameName, unlessDeleted } from "./api.js";
import { bodyElement, captionElement } from "./body.js";
import { displacedVersions } from "./displaced.js";
import { actions, button, el, linkButton, notice, show, swapButton, table } from "./dom.js";
import { adoptFloor, atFloor, raiseOpened } from "./floors.js";
import { FollowUps, caveatNotice } from "./followups.js";
import { age, ago, area, degrees, itemLink, link, nameText, size, way } from "./format.js";
import { placeText, sides } from "./geo.js";
import { keepFresh, remember, sleep } from "./live.js";
import { QueuedWrites, queuedActions, queuedNotice, threadOf, unseenNotice, writesOf } from "./outbox.js";
import { blockOffer } from "./plans.js";
import { usngOf } from "./position.js";
import { Reader } from "./reader.js";
import { kindIn, spokenName } from "./recordfields.js";
import { statusPanel } from "./records.js";
import { firstWritten, reachWords, tag } from "./rows.js";
import { parseFollowUp } from "./threads.js";
import { Preview, progressOf } from "./transfers.js";
import { newSending, notSaved, save, saving } from "./writer.js";

/** @import { Item, Status } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Moment } from "./reader.js" */
/** @import { Over } from "./writer.js" */

/** A body that is on the device comes this soon, and is worth waiting for to spare the eye a flash of "Fetching". */
const glimpseMs = 200;

/** @param {View} view */
export function itemView(view) {
  const owner = view.parameters.get("owner") ?? "";
  const name = view.parameters.get("name") ?? "";
  const mine = owner === view.status().device;
  const original = parseFollowUp(name);
  const reader = new Reader(view, owner, name);
  adoptFloor(reader.id, view);
  const queued = new QueuedWrites();
  const displaced = displacedVersions(view);
  const preview = new Preview();
  const followUps = original ? undefined : new FollowUps(view, { owner, name }, () => refresh());
  const [outcome, content, known, buttons] = [el("div", { role: "status" }), el("div"), el("div"), el("div")];
  /** Ages go on while the device is silent, so this runs by itself too. */
  let showFacts = () => {};
  keepFresh(view.signal, async () => showFacts());
  /** There never was such an item but in the outbox, so nothing is to be fetched. */
  let onlyQueued = false;
  /** The device has said that those writes were deleted before any left it. */
  let unseen = false;
  let deleting = false;
  view.root.append(
    el("h1", {}, ...(original && kindIn(original.name) ? [spokenName(original.name), ": "] : []), original ? nameText(original.label) : spokenName(name)),
    original ? el("p", {}, "Follow-up to ", el("a", { href: itemLink(original) }, spokenName(original.name))) : "",
    kindIn(name) ? statusPanel(view, { owner, name }) : "",
    followUps?.headline ?? "", outcome, el("div", { id: "item" }, content, known, buttons), followUps?.section ?? "", blockOffer(view, name));

  /** @param {HTMLElement} state */
  function tell(state) {
    show(outcome, state);
    scrollTo(0, 0);
    refresh();
  }

  /** @param {Over} over */
  async function remove(over) {
    if (deleting || !confirm(`Delete ${name} for everyone?`)) return;
    deleting = true;
    tell(saving());
    const ending = await newSending(view.status(), { name, over }).then(
      (sending) => save(view.status(), { name, over }, sending, tell),
      (error) => tell(notSaved(expected(error).message)));
    deleting = false;
    unseen ||= ending === "unseen";
    if (ending === "taken" || ending === "unseen") show(outcome);
    refresh();
  }

  const refresh = keepFresh(view.signal, async () => {
    // The outbox comes first: a write that has left it by now is in the catalog.
    if (mine) await queued.refresh((write) => sameName(write.name, name));
    const [entry, thread] = await Promise.all([entryOf(owner, name), threadOf({ owner, name }), followUps?.load()]);
    const listed = unlessDeleted(entry);
    const [usng, progress] = await Promise.all([usngOf(listed?.place), progressOf(queued.writes.find(({ state }) => state === "waiting") ?? (listed?.held ? undefined : listed))]);
    queued.writes = writesOf(queued.writes, name, entry);
    onlyQueued = !listed && !reader.got && (onlyQueued || queued.writes.length > 0);
    const onlyDeletions = queued.writes.every((write) => write.delete && write.state === "waiting" && !write.dropped_may_be_saved);
    if (queued.writes.length > 0) unseen = onlyDeletions;
    if (onlyQueued && onlyDeletions) {
      followUps?.show(undefined, thread.followUps);
      showFacts = () => {};
      for (const part of [known, buttons]) show(part);
      return show(content, outcome.childNodes.length === 0 && (unseen ? unseenNotice(name) : notice("plain", "No longer in the outbox")));
    }
    if (!onlyQueued && reader.isDue(listed)) {
      const reading = reader.read();
      if (listed?.held) await Promise.race([reading, sleep(glimpseMs)]);
      if (reader.busy) reading.then(() => (reader.failure || reader.isCurrent(listed)) && refresh());
    }
    const waiting = queued.writes.find((write) => write.state === "waiting");
    const latest = waiting ?? listed;
    const settled = mine && queued.writes.length === 0 && outcome.childNodes.length === 0 && reader.isCurrent(listed);
    const { got } = reader;
    if (got) raiseOpened(reader.id, got.version);
    if (got && !view.signal.aborted) remember(link("item", { owner, name, min: String(got.version) }));
    // The read may have brought a later version than the listing before it.
    const saved = thread.record && "version" in thread.record ? atFloor(reader.id, thread.record) : undefined;
    followUps?.show(saved ? unlessDeleted(saved) : thread.record, saved?.follow_ups ?? thread.followUps, got);
    show(content,
      latest?.urgent && el("p", {}, tag("urgent", "Urgent")),
      entry?.revoked && notice("warning", "From a device that was reported lost", "Check it before you rely on it."),
      entry?.conflict && el("p", {}, tag("doubted", "In conflict: see below")),
      caveatNotice(latest?.bearing),
      progress,
      ...queued.writes.map((write) => queuedNotice(write, queued.bodyElement(write), queuedActions(write, tell))),
      queued.writes.length > 0 && listed && el("h2", {}, "What the others see"),
      settled && (entry?.one_holder
        ? notice("warning", "Perhaps on this device only", "It was saved, but no other device is known to hold it now. This one looks for a second holder.")
        : notice("saved", got?.deleted ? "Deletion saved on two devices" : "Saved on two devices")),
      ...(onlyQueued ? [] : availability(reader, listed, Boolean(progress) && !waiting, refresh)),
      listed && !got && preview.of(view, listed, refresh),
      got && (got.deleted ? !listed && notice("plain", "Deleted by its owner") : bodyElement(got, name)),
      captionElement(got?.type ?? listed?.type ?? ""),
      ...(await displaced.of({ owner, name }, entry)));
    showFacts = () => show(known, !onlyQueued && facts(reader, listed, view.status(), usng));
    showFacts();
    const over = waiting ? !waiting.delete && waiting.idempotency_key : listed?.version;
    show(buttons, actions(
      listed?.place && linkButton("Map", link("map", { at: placeText(listed.place), ...(listed.extent && { across: String(Math.ceil(Math.max(...sides(listed.extent)))) }) })),
      ...(mine && over ? [swapButton("Edit", link("edit", { name })), button("Delete", () => remove(over), "danger")] : [])));
  });
}

/** Says why the current version is not on the screen. @param {Reader} reader @param {Item | undefined} listed @param {boolean} isArriving @param {() => void} refresh */
function availability(reader, listed, isArriving, refresh) {
  if (reader.isCurrent(listed)) return [];
  const { got, failure } = reader;
  const hasOlder = !got && listed && !listed.held && listed.held_version !== undefined && listed.held_version >= reader.floor();
  return [
    failure && !isArriving
      ? notice("warning", "Cannot be read here yet", failure.message, (listed || !(failure instanceof Refusal)) && "It appears by itself once it can be reached.")
      : notice("plain", "Fetching…"),
    hasOlder && actions(button("Show the older version", () => reader.readOlder().then(refresh), "primary")),
    got && !got.deleted && listed && notice("warning", "Outdated", `Below is an older version. Its owner wrote a newer one ${age(listed)}.`),
  ];
}

/** Describes the version on the screen, or else the one that is awaited. @param {Reader} reader @param {Item | undefined} listed @param {Status} status @param {string} usng */
function facts({ owner, name, got: read }, listed, { device, place: here }, usng) {
  const got = read?.deleted && listed ? undefined : read; // the item has been written again since
  const since = (/** @type {Moment} */ { at, atLeast, guessed }) => ({ age_ms: Date.now() - at, age_at_least: atLeast, age_guessed: guessed });
  const shown = got && got.version !== listed?.version ? { ...got, ...since(got.saved) } : listed;
  const checked = listed ? ago(listed.checked_ms, listed.checked_at_least) : got && age(since(got.checked));
  return table([
    ["Owner", nameText(owner)],
    ["Version", shown && String(shown.version)],
    [got?.deleted && !listed ? "Deleted" : "Written", shown && age(shown)],
    ["First written", shown && firstWritten(shown)],
    ["Checked", owner !== device && checked && `${checked}. Later changes may not have reached this device, even if you saw them on another.`],
    ["Place", listed?.place && `${way(here, listed.place)} (${degrees(listed.place)})`],
    ["USNG", usng],
    ["Covers", listed?.extent && area(listed.extent)],
    ["Copy", listed && tag(listed.reach, reachWords[listed.reach])],
    ["Size", got ? !got.deleted && !(parseFollowUp(name) && got.bytes.length === 0) && size(got.bytes.length) : listed && size(listed.bytes)],
  ]);
}
