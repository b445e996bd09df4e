// @ts-check
// The list of items, with search.

import { expected, getOutbox, list } from "./api.js";
import { actions, button, el, notice, searchBox, show, toggles } from "./dom.js";
import { leftDrafts } from "./draft.js";
import { count, distance, itemLink, link, nameText, unplacedText } from "./format.js";
import { jitterM, metres, placeText } from "./geo.js";
import { keepFresh, remember } from "./live.js";
import { rows, title } from "./rows.js";
import { allFollowUps, demotedAmong } from "./threads.js";

/** @import { Listing, Place, QueuedWrite, Status } from "./api.js" */
/** @import { Stored } from "./draft.js" */
/** @import { View } from "./live.js" */

const rowsAtOnce = 50;
/** More than this needs a narrower search. */
const mostRows = 1000;
const scopes = { all: "All", near: "Near", urgent: "Urgent", held: "On device", mine: "Mine" };

/** @param {number} chosen @param {(m: number) => void} choose */
export const radiusToggles = (chosen, choose) => toggles([100, 250, 1000, 5000].map((m) => [m, distance(m)]), chosen, choose);

/** @typedef {{search: string, scope: string, within: string, rows: string}} Choice */

/** @param {View} view */
export function catalogView(view) {
  const { root, parameters, status, signal } = view;
  /** @type {Choice} */
  let choice = { search: "", scope: "all", within: "250", rows: String(rowsAtOnce), ...Object.fromEntries(parameters) };
  /** Stays put until the device has moved, or the jitter of its fix would shuffle rows under a finger. @type {Place | null} */
  let centre = null;
  const [drafts, controls] = [el("div"), el("div")];
  const results = el("div", {}, el("p", {}, "Loading…"));
  root.append(drafts, searchBox(choice.search, (search) => choose({ search })), controls, results);

  /** @param {Partial<Choice>} change */
  function choose(change) {
    choice = { ...choice, rows: String(rowsAtOnce), ...change };
    remember(link("items", choice));
    refresh();
  }

  /** @param {Choice} asked */
  async function content(asked) {
    const here = status().place;
    if (!here || !centre || metres(centre, here) > jitterM) centre = here;
    const filter = filterOf(asked, centre);
    const query = { search: asked.search, limit: asked.rows };
    // The outbox comes first: a write that has left it by now is in the catalog.
    const queued = (await getOutbox()).filter((write) => (asked.search || asked.scope === "mine") && matches(write, asked.search));
    const [listing, unfiltered, followUps] = await Promise.all([
      filter && list({ ...query, ...filter.query }), asked.search && asked.scope !== "all" ? list(query) : undefined, allFollowUps()]);
    const items = listing?.items ?? [];
    const { sent = [], unsent = [] } = Object.groupBy(queued, (write) => (write.may_be_saved ? "sent" : "unsent"));
    const hidden = listing?.next === undefined && unfiltered && (unfiltered.items.length > items.length || unfiltered.next !== undefined);
    return [
      !filter && notice("warning", "No list", "This device has no position, so it cannot tell what is near."),
      unsent.length > 0 && notice("queued", "On this device only", ...unsent.map(queuedLink)),
      sent.length > 0 && notice("unconfirmed", "Unconfirmed", ...sent.map(queuedLink)),
      hidden && notice("plain", `The filter hides ${hiddenCount(unfiltered, items.length)}`, actions(button("Search all items", () => choose({ scope: "all" }), "primary"))),
      filter && listing && items.length + queued.length === 0 && !hidden && nothing(listing, asked.search ? "such item" : filter.noun, status()),
      asked.scope === "near" && listing && el("p", { className: "facts" }, items.length > 0 && "Nearest first. ", unplacedText(listing.unplaced, "listed here")),
      rows(items, followUps, here, await demotedAmong(items)),
      listing?.next !== undefined && (items.length < mostRows
        ? actions(button("Show more", () => choose({ rows: String(Math.min(2 * items.length, mostRows)) })))
        : el("p", {}, `These are the first ${count(items.length, "item")}. Search to find the others.`)),
    ];
  }

  const refresh = keepFresh(signal, async () => {
    show(drafts, draftsNotice(await leftDrafts(view)));
    const asked = choice;
    show(controls, toggles(Object.entries(scopes), asked.scope, (scope) => choose({ scope })),
      asked.scope === "near" && radiusToggles(Number(asked.within), (m) => choose({ within: String(m), rows: asked.rows })));
    const parts = await content(asked).catch((error) => [notice("warning", "No list", expected(error).message)]);
    if (asked === choice) show(results, ...parts);
  });
}

/** @param {QueuedWrite} write */
const queuedLink = (write) => el("a", { href: itemLink(write) }, title(write));

/** Leads back to what was typed and left, which may have been in a tab that is closed. @param {Stored[]} drafts */
function draftsNotice(drafts) {
  return drafts.length > 0 && notice("plain", `${count(drafts.length, "draft")} still to save`, ...drafts.map(({ key, address, fields }) => {
    const [route, query] = address.split("?");
    const kind = { "#/edit": "Edit of ", "#/follow-up": "Follow-up to " }[route] ?? "New item";
    const parameters = new URLSearchParams(query);
    parameters.set("draft", key);
    return el("a", { href: `${route}?${parameters}` }, kind, nameText(parameters.get("name") ?? ""), fields.name && ": ", nameText(fields.name));
  }));
}

/** @param {Choice} choice @param {Place | null} centre @returns {{query: Record<string, string>, noun: string} | null} */
function filterOf({ scope, within }, centre) {
  switch (scope) {
    case "near": return centre && { query: { near: placeText(centre), within, order: "near" }, noun: `item within ${distance(Number(within))}` };
    case "urgent": return { query: { urgent: "true" }, noun: "urgent item" };
    case "held": return { query: { held: "true" }, noun: "item that it holds" };
    case "mine": return { query: { owner: "me" }, noun: "item of yours" };
    default: return { query: {}, noun: "item" };
  }
}

/** Searches the outbox as the device searches its catalog. @param {QueuedWrite} write @param {string} search */
function matches(write, search) {
  const fold = (/** @type {string} */ text) => text.normalize().toLowerCase();
  return fold(search).split(/\s+/).every((word) => fold(`${write.name} ${write.owner}`).includes(word));
}

/** @param {Listing} unfiltered @param {number} shown */
function hiddenCount({ items, next }, shown) {
  return next === undefined ? count(items.length - shown, "result") : "more results";
}

/** @param {Listing} listing @param {string} noun @param {Status} status */
function nothing(listing, noun, status) {
  return listing.behind || status.neighbours.length === 0
    ? notice("warning", "Nothing listed, but that does not mean there is nothing", "This device may not have heard the latest news.")
    : notice("plain", `This device knows of no ${noun}`, "Crews out of reach may know more.");
}
