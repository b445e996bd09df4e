// @ts-check
// The list of items, with search.

import { expected, list } from "./api.js";
import { actions, button, el, notice, searchBox, show, toggles } from "./dom.js";
import { leftDrafts } from "./draft.js";
import { count, distance, link, nameText, unplacedText, unsearchedText } from "./format.js";
import { jitterM, metres, metresTo, placeText } from "./geo.js";
import { isAlone } from "./links.js";
import { keepFresh, remember } from "./live.js";
import { Notes } from "./notes.js";
import { spokenName } from "./recordfields.js";
import { rows } from "./rows.js";
import { Waiting, unplaced, withWaiting } from "./waiting.js";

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
  const [waiting, notes] = [new Waiting(), new Notes(view)];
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
    const query = { search: asked.search, text: "true", limit: asked.rows };
    // The outbox comes first: a write that has left it by now is in the catalog.
    const queued = await waiting.find(asked.search);
    const [listing, unfiltered] = await Promise.all([filter && list({ ...query, ...filter.query }), asked.search && asked.scope !== "all" ? list(query) : undefined]);
    const items = listing?.items ?? [];
    const entries = withWaiting(items, queued.filter((write) => filter?.admits(write)));
    const middle = asked.scope === "near" && centre;
    if (middle) entries.sort((a, b) => metresTo(middle, a) - metresTo(middle, b));
    const hidden = listing?.next === undefined && unfiltered && hiddenCount(unfiltered, withWaiting(unfiltered.items, queued).length - entries.length);
    const unsearched = unsearchedText(listing?.unsearched);
    return [
      !filter && notice("warning", "No list", "This device has no position, so it cannot tell what is near."),
      hidden && notice("plain", `The filter hides ${hidden}`, actions(button("Search all items", () => choose({ scope: "all" }), "primary"))),
      filter && listing && entries.length === 0 && !hidden
        ? nothing(listing, asked.search ? "such item" : filter.noun, status())
        : unsearched && el("p", { className: "facts" }, unsearched),
      asked.scope === "near" && listing && el("p", { className: "facts" }, entries.length > 0 && "Nearest first. ", unplacedText(listing.unplaced + unplaced(queued), "listed here")),
      rows(entries, here, await notes.of(entries)),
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

/** Leads back to what was typed and left, which may have been in a tab that is closed. @param {Stored[]} drafts */
function draftsNotice(drafts) {
  return drafts.length > 0 && notice("plain", `${count(drafts.length, "draft")} still to save`, ...drafts.map(({ key, address, fields }) => {
    const [route, query] = address.split("?");
    const kind = { "#/edit": "Edit of ", "#/follow-up": "Follow-up to " }[route] ?? "New item";
    const parameters = new URLSearchParams(query);
    parameters.set("draft", key);
    return el("a", { href: `${route}?${parameters}` }, kind, spokenName(parameters.get("name") ?? ""), fields.name && ": ", nameText(fields.name));
  }));
}

/**
 * The device filters its catalog by the query, and admits does the same for the outbox.
 * @param {Choice} choice @param {Place | null} centre @returns {{query: Record<string, string>, admits: (write: QueuedWrite) => boolean, noun: string} | null}
 */
function filterOf({ scope, within }, centre) {
  const all = () => true;
  switch (scope) {
    case "near": return centre && {
      query: { near: placeText(centre), within, order: "near" }, admits: (write) => write.delete || metresTo(centre, write) <= Number(within),
      noun: `item within ${distance(Number(within))}`,
    };
    case "urgent": return { query: { urgent: "true" }, admits: (write) => write.delete || write.urgent, noun: "urgent item" };
    case "held": return { query: { held: "true" }, admits: all, noun: "item that it holds" };
    case "mine": return { query: { owner: "me" }, admits: all, noun: "item of yours" };
    default: return { query: {}, admits: all, noun: "item" };
  }
}

/** @param {Listing} unfiltered @param {number} more */
const hiddenCount = ({ next }, more) => (next === undefined ? more > 0 && count(more, "result") : "more results");

/** @param {Listing} listing @param {string} noun @param {Status} status */
function nothing(listing, noun, status) {
  const doubts = [unsearchedText(listing.unsearched), (listing.behind || isAlone(status)) && "This device may not have heard the latest news."];
  return doubts.some(Boolean)
    ? notice("warning", "Nothing listed, but that does not mean there is nothing", ...doubts)
    : notice("plain", `This device knows of no ${noun}`, "Crews out of reach may know more.");
}
