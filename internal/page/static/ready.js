// @ts-check
// Before a crew drives off: how much of what it needs it has, and how to get the rest.

import { expected, getKeeps, getNext, list, send } from "./api.js";
import { radiusToggles } from "./catalog.js";
import { actions, button, el, linkButton, notice, show, toggles } from "./dom.js";
import { count, link, size, whereabouts } from "./format.js";
import { parsePlace } from "./geo.js";
import { keepFresh, remember } from "./live.js";
import { Planner, describe, progress, queryOf } from "./plans.js";
import { rows } from "./rows.js";

/** @import { Plan, Readiness, Selection, Status } from "./api.js" */
/** @import { View } from "./live.js" */

const defaultWithinM = 250;
const mostMissing = 10;

/** @param {View} view */
export async function readyView({ root, parameters, status, signal }) {
  /** @type {Selection} */
  let selection = {
    prefix: parameters.get("prefix") ?? "", owner: parameters.get("owner") ?? "",
    near: parsePlace(parameters.get("near")), within_m: Number(parameters.get("within")) || defaultWithinM,
  };
  if (parameters.size === 0) {
    const next = (await getNext().catch((error) => (expected(error), []))).at(-1);
    selection = next ? { ...next, within_m: next.within_m || defaultWithinM } : { ...selection, near: status().place };
  }
  let spot = selection.near;
  const [heading, verdict, placeChoice, plans] = [el("h1"), el("div", { id: "verdict", role: "status" }), el("div"), el("div")];
  const prefix = el("input", { id: "prefix", value: selection.prefix, placeholder: "block7/", autocapitalize: "none", oninput: () => choose({ prefix: prefix.value.trim() }) });
  const owners = new Set([selection.owner, status().device, ...status().devices.map(({ name }) => name)].filter(Boolean).sort());
  const owner = el("select", { id: "owner", onchange: () => choose({ owner: owner.value }) },
    new Option("Anyone", ""), ...[...owners].map((name) => new Option(name, name, false, name === selection.owner)));
  const choices = el("details", {}, el("summary", { className: "button" }, "Change block or area"),
    el("label", {}, "Names that start with", prefix), placeChoice, el("label", {}, "Written by", owner));
  root.append(choices, heading, verdict, plans);

  /** @param {Partial<Selection>} change */
  function choose(change) {
    selection = { ...selection, ...change };
    remember(link("ready", queryOf(selection)));
    refresh();
  }

  function showPlaceChoice() {
    const { place } = status();
    /** @type {[string, string][]} */
    const places = [["anywhere", "Anywhere"]];
    if (place) places.push(["here", "Around me"]);
    if (spot) places.push(["spot", whereabouts(place, spot)]);
    show(placeChoice,
      toggles(places, selection.near ? "spot" : "anywhere", (choice) => {
        if (choice === "here") spot = place;
        choose({ near: choice === "anywhere" ? null : spot });
      }),
      selection.near && radiusToggles(selection.within_m, (within_m) => choose({ within_m })),
      actions(linkButton("Pick a spot on the map", "#/map")));
  }

  /** @param {Selection} asked @param {Plan[]} next @param {Plan[]} kept */
  async function judge(asked, next, kept) {
    const query = queryOf(asked);
    const [answer, listing] = await Promise.all([send("/v1/ready", query), list({ ...query, ...(asked.near && { order: "near" }) })]);
    const readiness = answer.json();
    const missing = listing.items.filter((item) => item.reach === "out-of-reach").slice(0, mostMissing);
    /** @param {Plan} plan */
    const same = (plan) => link("", queryOf(plan)) === link("", query);
    const [going, forMe, forGroup] = [next.some(same), kept.some((plan) => same(plan) && !plan.group), kept.some((plan) => same(plan) && plan.group)];
    return [
      verdictNotice(readiness, going || forMe || forGroup, status()),
      planner.failure(),
      going ? el("p", {}, el("b", {}, "The group is asked to get ready for it.")) : actions(button("We are going there next", () => planner.change("PUT", "next", query), "primary")),
      actions(
        !forMe && button("Keep on my device", () => planner.change("PUT", "keep", query)),
        !forGroup && button("Keep for the group", () => planner.change("PUT", "keep", { ...query, group: "true" }))),
      missing.length > 0 && el("h2", {}, missing.length < readiness.items - readiness.group_items ? "Some of what is missing" : "Missing"),
      rows(missing, [], status().place),
    ];
  }

  const refresh = keepFresh(signal, async () => {
    const asked = selection;
    showPlaceChoice();
    // A verdict that can no longer be checked must not stay on the screen.
    const parts = await Promise.all([getNext(), getKeeps()]).then(([next, kept]) => {
      show(plans,
        next.length > 0 && el("h2", {}, "Going next"), planner.list("next", next, status()),
        kept.length > 0 && el("h2", {}, "Kept"), planner.list("keep", kept, status()));
      return judge(asked, next, kept);
    }).catch((error) => [notice("warning", "Cannot tell", expected(error).message)]);
    if (asked !== selection) return;
    show(heading, describe(asked, status().place));
    show(verdict, ...parts);
  });
  const planner = new Planner(refresh);
}

/** @param {Readiness & {behind: boolean, ready: boolean}} readiness @param {boolean} fetching @param {Status} status */
function verdictNotice(readiness, fetching, { neighbours }) {
  const { items, bytes, held_items, group_items, group_bytes, behind, ready } = readiness;
  if (items === 0) return notice("warning", "No such item is known", "Check the name or the place. Crews out of reach may know more.");
  const bar = progress(readiness, true);
  if (ready) {
    return notice("ready", "Ready to go", bar, held_items < items && "Stay with your group to read them all.",
      neighbours.length === 0 && "No other device is in reach, so there may be newer items.");
  }
  if (group_items === items) return notice("warning", "Not sure yet", bar, "This device is still catching up on news, so there may be more.");
  return notice("warning", `Not ready: ${count(items - group_items, "item")} missing`, bar,
    `That is ${size(bytes - group_bytes)}. ${fetching ? "It comes as soon as it is in reach." : "Tap below to fetch it."}`,
    behind && "This device is still catching up on news, so there may be more.");
}
