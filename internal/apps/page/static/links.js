// @ts-check
// Links to other sites, and what they mean for a device that hears nobody.

import { el, notice } from "./dom.js";
import { count, duration, nameText } from "./format.js";

/** @import { Link, Status } from "./api.js" */

/** A device without a radio saves through its links, so it is alone only when none is up. @param {Status} status */
export const isAlone = ({ hearing, neighbours, links }) => (hearing === "no-radio" ? !links?.some(({ up }) => up) : neighbours.length === 0);

/** @param {Status} status */
export function reachText(status) {
  if (isAlone(status)) return "Alone";
  return status.hearing === "no-radio" ? `${count(status.links?.filter(({ up }) => up).length ?? 0, "link")} up` : `${count(status.neighbours.length, "device")} in reach`;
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
