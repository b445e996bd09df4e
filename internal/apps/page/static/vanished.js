// @ts-check
// A listing leaves out what is deleted, so a view that is open has to ask what has become of an item.

import { entryOf } from "./api.js";
import { keyOf } from "./threads.js";

/** More than this at once is no crew's deleting, and the rest of the page needs the connections. */
const mostAsked = 200;

/** Has the floors learn of the deletions among the items that were shown, and are no longer. @param {{owner: string, name: string}[]} before @param {{owner: string, name: string}[]} now */
export async function noteVanished(before, now) {
  const still = new Set(now.map(keyOf));
  for (const { owner, name } of before.filter((item) => !still.has(keyOf(item))).slice(0, mostAsked)) await entryOf(owner, name);
}
