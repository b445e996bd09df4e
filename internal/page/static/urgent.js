// @ts-check
// The banner that stays above every view until others' urgent items have been opened.

import { listAll } from "./api.js";
import { el } from "./dom.js";
import { raiseOpened } from "./floors.js";
import { age, itemLink, link, nameText, wayTo } from "./format.js";
import { title } from "./rows.js";
import { caveat, keyOf, newestFirst } from "./threads.js";

/** @import { Status } from "./api.js" */

/** @param {{owner: string, name: string}} item */
function isOnScreen(item) {
  const [route, query] = location.hash.split("?");
  return route === "#/item" && keyOf({ owner: "", name: "", ...Object.fromEntries(new URLSearchParams(query)) }) === keyOf(item);
}

/** @param {Status} status */
export async function urgentBanner({ device, incident_id, place }) {
  const [newest, ...others] = (await listAll({ urgent: "true" }))
    .filter((item) => item.owner !== device && !item.revoked && !isOnScreen(item))
    .filter((item) => raiseOpened({ incident: incident_id, owner: item.owner, name: item.name }) < item.version)
    .sort(newestFirst);
  if (!newest) return [];
  const distance = wayTo(place, newest);
  const doubt = caveat(newest.bearing)?.headline;
  return [
    el("a", { href: itemLink(newest) }, el("strong", {}, "Urgent: ", title(newest)),
      el("small", {}, doubt && `${doubt} · `, distance && `${distance} · `, nameText(newest.owner), ` · ${age(newest)}`)),
    others.length > 0 && el("a", { href: link("items", { scope: "urgent" }) }, el("strong", {}, `+${others.length}`)),
  ];
}
