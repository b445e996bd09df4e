// @ts-check
// The list of items, with search.

import { expected, list } from "./api.js";
import { actions, button, el, notice, show } from "./dom.js";
import { count, link } from "./format.js";
import { keepFresh } from "./live.js";
import { Nearby } from "./nearby.js";
import { rows } from "./rows.js";

/** @import { Listing, Status } from "./api.js" */
/** @import { View } from "./live.js" */

const rowsAtOnce = 50;
/** More than this needs a narrower search. */
const mostRows = 1000;
const radiiM = [100, 250, 1000, 5000];
const scopes = { all: "All", near: "Near me", held: "On device", mine: "Mine" };

/** @typedef {{search: string, scope: string, within: string, rows: string}} Choice */

/** @param {View} view */
export function catalogView({ root, parameters, status, signal }) {
  /** @type {Choice} */
  let choice = { search: "", scope: "all", within: "250", rows: String(rowsAtOnce), ...Object.fromEntries(parameters) };
  const nearby = new Nearby();
  const controls = el("div");
  const results = el("div", {}, el("p", {}, "Loading…"));
  const search = el("input", {
    id: "search", type: "search", value: choice.search, placeholder: "Search names", ariaLabel: "Search names", autocapitalize: "none",
    oninput: () => choose({ search: search.value.trim() }),
  });
  root.append(search, controls, results);

  /** @param {Partial<Choice>} change */
  function choose(change) {
    choice = { ...choice, rows: String(rowsAtOnce), ...change };
    history.replaceState(null, "", link("items", choice));
    refresh();
  }

  /** @param {"scope" | "within"} key @param {[string, string][]} options */
  const toggles = (key, options) => el("div", { className: "actions scopes" }, ...options.map(([value, label]) =>
    Object.assign(button(label, () => choose({ [key]: value })), { ariaPressed: String(choice[key] === value) })));

  const refresh = keepFresh(signal, async () => {
    const asked = choice;
    show(controls, toggles("scope", Object.entries(scopes)),
      asked.scope === "near" && toggles("within", radiiM.map((m) => [String(m), m < 1000 ? `${m} m` : `${m / 1000} km`])));
    const listing = await (asked.scope === "near" ? nearby.list(asked, status().place) : list(queryOf(asked))).catch(expected);
    if (asked !== choice) return;
    if (listing instanceof Error || !listing) {
      show(results, notice("warning", "No list", listing?.message ?? "This device has no position, so it cannot tell what is near."));
      return;
    }
    const { items } = listing;
    const shown = Math.min(items.length, Number(asked.rows));
    const more = listing.next !== undefined || items.length > shown;
    show(results,
      ...caveats(listing, asked, status()),
      asked.scope === "near" && nearby.explain(listing),
      el("ul", {}, ...rows(items.slice(0, shown), status().place)),
      more && (shown < mostRows
        ? actions(button("Show more", () => choose({ rows: String(Math.min(2 * shown, mostRows)) })))
        : el("p", {}, `These are the first ${count(shown, "item")}. Search to find the others.`)));
  });
}

/** @param {Choice} choice @returns {Record<string, string>} */
function queryOf({ search, scope, rows }) {
  const query = { search, limit: rows };
  switch (scope) {
    case "held": return { ...query, held: "true" };
    case "mine": return { ...query, owner: "me" };
    default: return query;
  }
}

/** Says what the list may lack. @param {Listing} listing @param {Choice} choice @param {Status} status */
function caveats(listing, choice, status) {
  const empty = listing.items.length === 0;
  const doubtful = listing.behind || status.neighbours.length === 0;
  const queued = status.storage.queued;
  return [
    queued > 0 && choice.scope === "mine" && notice("queued", "On this device only", el("a", { href: "#/outbox" }, `${count(queued, "write")} in the outbox`)),
    empty && (doubtful
      ? notice("warning", "Nothing listed, but that does not mean there is nothing", "This device may not have heard the latest news.")
      : notice("plain", "This device knows of no such item", "Crews out of reach may have written one.")),
  ];
}
