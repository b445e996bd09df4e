// @ts-check
// The banner that stays above every view until others' urgent items have been opened.

import { listAll } from "./api.js";
import { el } from "./dom.js";
import { raiseOpened } from "./floors.js";
import { age, itemLink, link, nameText, wayTo } from "./format.js";
import { title } from "./rows.js";
import { demotedAmong, newestFirst } from "./threads.js";

/** @import { Status } from "./api.js" */

/** @param {Status} status */
export async function urgentBanner({ device, incident_id, place }) {
  const [newest, ...others] = (await listAll({ urgent: "true" }))
    .filter((item) => item.owner !== device && !item.revoked && location.hash !== itemLink(item))
    .filter((item) => raiseOpened({ incident: incident_id, owner: item.owner, name: item.name }) < item.version)
    .sort(newestFirst);
  if (!newest) return [];
  const distance = wayTo(place, newest);
  const doubt = (await demotedAmong([newest])).get(newest);
  return [
    el("a", { href: itemLink(newest) }, el("strong", {}, "Urgent: ", title(newest)),
      el("small", {}, doubt && `${doubt} · `, distance && `${distance} · `, nameText(newest.owner), ` · ${age(newest)}`)),
    others.length > 0 && el("a", { href: link("items", { scope: "urgent" }) }, el("strong", {}, `+${others.length}`)),
  ];
}
