// @ts-check

import { list } from "./api.js";
import { el, notice } from "./dom.js";
import { metres } from "./format.js";

/** @import { Item, Listing, Place } from "./api.js" */

const mostItems = 1000;
/** The centre stays put until the device has moved this far, or the jitter of its fix would shuffle rows under a finger. */
const recentreM = 25;
const smallestRadiusM = 10;

/** Nearby lists the nearest items. The device lists by name, so it narrows the circle until one page holds all of it. */
export class Nearby {
  /** @type {{centre: Place, search: string, within: string} | undefined} */
  #circle;
  #radiusM = 0;

  /**
   * @param {{search: string, within: string}} asked @param {Place | null} here
   * @returns {Promise<Listing | undefined>} undefined without a position
   */
  async list({ search, within }, here) {
    if (!here) return undefined;
    if (this.#circle?.search !== search || this.#circle.within !== within || metres(this.#circle.centre, here) > recentreM) {
      this.#circle = { centre: here, search, within };
      this.#radiusM = Number(within);
    }
    const { centre } = this.#circle;
    /** @param {Item} item */
    const far = (item) => metres(centre, item.place ?? centre);
    for (; ; this.#radiusM = Math.ceil(this.#radiusM / 2)) {
      const listing = await list({ search, near: `${centre.lat},${centre.lon}`, within: String(this.#radiusM), limit: String(mostItems) });
      listing.items.sort((a, b) => far(a) - far(b));
      if (listing.next === undefined || this.#radiusM <= smallestRadiusM) return listing;
    }
  }

  /** @param {Listing} listing */
  explain(listing) {
    if (listing.next !== undefined) return notice("warning", "Too many at this spot", "Search to find the others.");
    const narrowed = this.#radiusM < Number(this.#circle?.within);
    return el("p", { className: "facts" }, "Nearest first. Items without a place are not listed here. ",
      narrowed && el("b", {}, `There are so many that the list ends at ${this.#radiusM} m.`));
  }
}
