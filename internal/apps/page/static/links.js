// @ts-check
// Links to other sites, and what they mean for a device that hears nobody.

import { el, notice } from "./dom.js";
import { count, duration, nameText } from "./format.js";

/** @import { Link, Status } from "./api.js" */

/** A device with no neighbour saves through its links, so it is alone only when none is up. @param {Status} status */
export const isAlone = ({ neighbours, links }) => neighbours.length === 0 && !links?.some(({ up }) => up);

/** @param {Status} status */
export function reachText(status) {
  if (isAlone(status)) return "Alone";
  return status.neighbours.length === 0 ? `${count(status.links?.filter(({ up }) => up).length ?? 0, "link")} up` : `${count(status.neighbours.length, "device")} in reach`;
}

/** @param {Link} link */
const stateOf = ({ up, for_ms, behind_ms }) => (!up ? `DOWN for ${duration(for_ms)}` : behind_ms > 0 ? `BEHIND by ${duration(behind_ms)}` : "up");

/** @param {Status} status */
export function linkList({ links, base }) {
  return Boolean(links?.length) && el("div", {}, el("h2", {}, "Links to other sites"),
    Boolean(base?.lacking) && notice("plain", `This base still lacks ${count(base?.lacking ?? 0, "item")}`),
    el("ul", {}, ...(links ?? []).map((link) => el("li", {},
      el("b", {}, nameText(link.device || link.address)), ` · ${stateOf(link)}`, !link.up && link.problem && el("p", { className: "facts" }, link.problem)))));
}
