// @ts-check
// What is fetched ahead of need: items that are kept, and those for where the crew goes next.

import { Refusal, expected, getKeeps, send } from "./api.js";
import { actions, button, el, linkButton, notice, show } from "./dom.js";
import { count, distance, duration, link, nameText, unplacedText, whereabouts } from "./format.js";
import { jitterM, metres, placeText } from "./geo.js";
import { keepFresh } from "./live.js";
import { parseFollowUp } from "./threads.js";

/** @import { Place, Plan, Readiness, Selection, Status } from "./api.js" */
/** @import { View } from "./live.js" */

/** @param {Selection} selection @returns {Record<string, string>} */
export const queryOf = ({ prefix, owner, near, within_m }) =>
  ({ prefix, ...(owner && { owner }), ...(near && { near: placeText(near), within: String(within_m) }) });

/** @param {Selection} selection @param {Place | null} here */
export function describe({ prefix, owner, near, within_m }, here) {
  return el("span", {}, "Everything",
    ...(prefix ? [" under ", nameText(prefix)] : []),
    ...(owner ? [" by ", nameText(owner)] : []),
    near && ` within ${distance(within_m)} of ${here && metres(here, near) <= jitterM ? "here" : `a spot at ${whereabouts(here, near)}`}`);
}

/** @param {Readiness} readiness @param {boolean} asked whether the crew was asked what it holds */
export function progress({ items, held_items, group_items, unplaced, crew }, asked = true) {
  const withCrew = asked && crew.length > 1;
  const of = `of ${count(items, "item")}`;
  return el("div", {},
    items > 0 && el("progress", { max: items, value: withCrew ? group_items : held_items }),
    items > 0 && el("p", {}, withCrew ? `${group_items} ${of} with the crew, ${held_items}\u00a0here.` : `${held_items} ${of} here.`),
    unplaced > 0 && el("p", {}, el("b", {}, unplacedText(unplaced, "counted"))));
}

/** Planner makes and ends plans for one view. */
export class Planner {
  #failure = "";

  /** @param {() => void} refresh */
  constructor(refresh) {
    this.refresh = refresh;
  }

  /** @param {"PUT" | "DELETE"} method @param {"keep" | "next"} kind @param {Record<string, string>} query */
  async change(method, kind, query) {
    // Too many plans and too many bytes have one reason, and only the device's own words tell them apart.
    this.#failure = await send(`/v1/${kind}`, query, { method })
      .then(() => "", (error) => (error instanceof Refusal && error.status === 507 ? error.detail : expected(error).message));
    this.refresh();
  }

  failure() {
    return this.#failure && notice("warning", "That did not work", this.#failure);
  }

  /** @param {"keep" | "next"} kind @param {Plan[]} plans @param {Status} status @param {boolean} asked as in progress */
  list(kind, plans, { device, place }, asked = true) {
    /** @param {Plan} plan */
    const end = (plan) => (plan.crew.length < 2 || confirm("Stop this for the whole crew?")) && this.change("DELETE", kind, { id: plan.id });
    return el("ul", {}, ...plans.map((plan) => el("li", {},
      el("a", { className: "row", href: link("ready", queryOf(plan)) },
        el("strong", {}, describe(plan, place)),
        el("p", { className: "facts" }, !plan.group ? "For this device" : plan.crew.length > 0 ? "For the crew" : "For this device, until you say who is going",
          ...(plan.group && plan.by !== device ? [", asked by ", nameText(plan.by)] : []),
          kind === "next" && `, for another ${duration(plan.expires_ms ?? 0)}`)),
      plan.items === 0 && el("p", {}, el("b", {}, "No such item is known yet.")),
      progress(plan, asked),
      actions(button(kind === "next" ? "We are not going" : "Stop keeping", () => end(plan))))));
  }
}

/** An item's block is its name up to the last slash. @param {string} name @returns {string} */
function blockOf(name) {
  const original = parseFollowUp(name);
  return original ? blockOf(original.name) : name.slice(0, name.lastIndexOf("/") + 1) || name;
}

/** Offers to keep an item's block, or shows that it is kept. @param {View} view @param {string} name */
export function blockOffer(view, name) {
  const section = el("section", { id: "keeps" });
  const prefix = blockOf(name);
  const planner = new Planner(keepFresh(view.signal, async () => {
    // Asking the crew what it holds would cost air for as long as any item is open, so this counts only what is here.
    const kept = (await getKeeps({ wait: "0" })).filter((plan) => !plan.owner && !plan.near && name.normalize().startsWith(plan.prefix.normalize()));
    show(section,
      el("h2", {}, kept.length === 0 ? "Keep it for later" : "Kept"),
      planner.failure(),
      planner.list("keep", kept, view.status(), false),
      kept.length === 0 && el("p", {}, "Fetch everything under ", el("b", {}, nameText(prefix)), " now, and keep it up to date."),
      actions(
        kept.length === 0 && button("Keep this block on my device", () => planner.change("PUT", "keep", { prefix })),
        linkButton("Get the crew ready for it", link("ready", { prefix }))));
  }));
  return section;
}
