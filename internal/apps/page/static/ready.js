// @ts-check
// Before a crew drives off: how much of what it needs it has, and how to get the rest.

import { expected, getKeeps, getNext, send } from "./api.js";
import { radiusToggles } from "./catalog.js";
import { CrewChooser, counted } from "./crew.js";
import { actions, button, el, linkButton, notice, show, toggles } from "./dom.js";
import { count, link, size, whereabouts } from "./format.js";
import { parsePlace } from "./geo.js";
import { keepFresh, remember } from "./live.js";
import { Planner, describe, progress, queryOf } from "./plans.js";
import { rows } from "./rows.js";

/** @import { Plan, Readiness, Selection, Status } from "./api.js" */
/** @import { View } from "./live.js" */

const defaultWithinM = 250;

/** How long a crew may be there. @type {[string, string][]} */
const stays = [["30m", "30 min"], ["2h", "2 hours"], ["8h", "8 hours"], ["24h", "24 hours"]];

/** @param {View} view */
export async function readyView(view) {
  const { root, parameters, status, signal } = view;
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
  let [[stay]] = stays;
  const [heading, verdict, placeChoice, plans] = [el("h1"), el("div", { id: "verdict", role: "status" }), el("div"), el("div")];
  const prefix = el("input", { id: "prefix", value: selection.prefix, placeholder: "block7/", autocapitalize: "none", oninput: () => choose({ prefix: prefix.value.trim() }) });
  const owners = new Set([selection.owner, status().device, ...status().devices.map(({ name }) => name)].filter(Boolean).sort());
  const owner = el("select", { id: "owner", onchange: () => choose({ owner: owner.value }) },
    new Option("Anyone", ""), ...[...owners].map((name) => new Option(name, name, false, name === selection.owner)));
  const choices = el("details", {}, el("summary", { className: "button" }, "Change block or area"),
    el("label", {}, "Names that start with", prefix), placeChoice, el("label", {}, "Written by", owner));
  const crew = new CrewChooser(view, () => recheck());
  root.append(crew.element, choices, heading, verdict, plans);
  // A phone that comes out of a pocket must not show the verdict from when it went in.
  document.addEventListener("visibilitychange", recheck, { signal });

  function recheck() {
    selection = { ...selection }; // an answer that is under way is then dropped
    show(verdict, notice("plain", "Checking…"));
    refresh();
  }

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

  /** @param {string} chosen */
  function chooseStay(chosen) {
    stay = chosen;
    refresh();
  }

  /** @param {Selection} asked @param {Readiness} readiness @param {Plan[]} next @param {Plan[]} kept */
  function judge(asked, readiness, next, kept) {
    const query = queryOf(asked);
    const { items, group_items, missing } = readiness;
    /** @param {Plan} plan */
    const same = (plan) => link("", queryOf(plan)) === link("", query);
    const [going, forMe, forCrew] = [next.some(same), kept.some((plan) => same(plan) && !plan.group), kept.some((plan) => same(plan) && plan.group)];
    const offers = items === 0
      ? [!forCrew && actions(button("Keep any that appear", () => planner.change("PUT", "keep", { ...query, group: "true", empty: "ok" })))]
      : [
        going
          ? el("p", {}, el("b", {}, readiness.crew.length > 1 ? "The crew is asked to get ready for it." : "This device is getting ready for it."))
          : el("div", {},
            el("p", {}, "How long will you need it?"), toggles(stays, stay, chooseStay),
            actions(button("We are going there next", () => planner.change("PUT", "next", { ...query, for: stay }), "primary"))),
        actions(
          !forMe && button("Keep on my device", () => planner.change("PUT", "keep", query)),
          !forCrew && button("Keep for the crew", () => planner.change("PUT", "keep", { ...query, group: "true" }))),
      ];
    return [
      verdictNotice(readiness, going || forMe || forCrew, status()),
      planner.failure(),
      ...offers,
      missing.length > 0 && el("h2", {}, missing.length < items - group_items ? "Some of what is missing" : "Missing"),
      rows(missing, status().place),
    ];
  }

  const refresh = keepFresh(signal, async () => {
    const asked = selection;
    showPlaceChoice();
    // Each of these may wait for the crew to answer, so they go together.
    const answers = await Promise.all([send("/v1/ready", queryOf(asked)), getNext(), getKeeps()]).catch(expected);
    if (asked !== selection) return;
    show(heading, describe(asked, status().place));
    // A verdict that can no longer be checked must not stay on the screen.
    if (answers instanceof Error) {
      show(verdict, notice("warning", "Cannot tell", answers.message));
      return show(plans);
    }
    const [answer, next, kept] = answers;
    /** @type {Readiness} */
    const readiness = answer.json();
    crew.show(readiness.crew);
    show(verdict, ...judge(asked, readiness, next, kept));
    show(plans,
      wholeIncident(readiness, status()),
      next.length > 0 && el("h2", {}, "Going next"), planner.list("next", next, status()),
      kept.length > 0 && el("h2", {}, "Kept"), planner.list("keep", kept, status()));
  });
  const planner = new Planner(refresh);
}

/** @param {Readiness} readiness @param {boolean} fetching @param {Status} status */
function verdictNotice(readiness, fetching, { neighbours }) {
  const { items, bytes, held_items, group_items, group_bytes, behind, retired, ready, crew } = readiness;
  const bar = progress(readiness);
  const putAway = Boolean(retired) && "Older items may have been put away at the base, and are not counted.";
  if (items === 0) return notice("warning", "No such item is known", "Check the name or the place. Crews out of reach may know more.", putAway, bar);
  if (ready) {
    return notice("ready", "Ready to go", bar, ...counted(crew), held_items < items && "Stay with your crew to read them all.", putAway,
      behind && "No link leads to the base, so other sites may have more.",
      neighbours.length === 0 && "No other device is in reach, so there may be newer items.");
  }
  const catchingUp = behind && "This device is still catching up on news, so there may be more.";
  if (group_items === items) return notice("warning", "Not sure yet", bar, catchingUp);
  return notice("warning", `Not ready: ${count(items - group_items, "item")} missing`, bar, ...counted(crew),
    `Missing: ${size(bytes - group_bytes)}. ${fetching ? "That comes as soon as it is in reach." : "Tap below to fetch it."}`, catchingUp, putAway);
}

/** The share is rounded down, so that only all of it is 100%. @param {Readiness} readiness @param {Status} status */
function wholeIncident({ incident, crew }, { device, retirement }) {
  if (!incident || incident.items === 0) return false;
  const { items, bytes, group_items, group_bytes, behind } = incident;
  const counts = `${group_items} of its ${count(items, "item")}, ${size(group_bytes)} of ${size(bytes)}`;
  const who = crew.length > 1 ? "The crew has" : "This device has";
  return el("div", { id: "incident" }, el("h2", {}, retirement && !device.endsWith("@all") ? "All that is not put away at the base" : "The whole incident"),
    !behind && el("progress", { max: items, value: group_items }),
    behind
      ? el("p", {}, el("b", {}, "Not known while this device catches up on news."), ` ${who} ${counts} so far.`)
      : el("p", {}, `${who} ${Math.floor(100 * group_items / items)}%: ${counts}.`));
}
