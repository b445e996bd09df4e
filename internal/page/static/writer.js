// @ts-check
// Saving and deleting, and the words for how that can end.

import { Refusal, expected, itemPath, send, toHeader } from "./api.js";
import { notice } from "./dom.js";
import { raiseFloor } from "./floors.js";
import { placeText } from "./geo.js";
import { refreshMs, sleep } from "./live.js";

/** @import { Place, Status } from "./api.js" */
/** @import { Body } from "./reader.js" */

/**
 * A write without a body is a deletion. over is the version that it replaces, 0 for none, or undefined for any.
 * Without a place it keeps the item's, and null removes that.
 * @typedef {{name: string, body?: Body, place?: Place | null, urgent?: boolean, over?: number}} Write
 */

/** The outbox goes on after this, and the item's view follows it. */
const writeWait = "2s";

let unsettled = 0;
addEventListener("beforeunload", (event) => unsettled > 0 && event.preventDefault());

/**
 * Saves a write or leaves it in the device's outbox, so that it is never lost for want of a neighbour.
 * While the outcome is unknown it repeats the write with the same key.
 * @param {Status} status
 * @param {Write} write
 * @param {(outcome: HTMLElement) => void} tell is given the state of a write that has not succeeded
 * @returns {Promise<"taken" | "unseen" | "outdated" | "failed">} taken is saved or queued, unseen is a deletion of
 *   what had never left the outbox, and outdated means that its condition failed
 */
export async function save(status, write, tell) {
  const init = { method: write.body ? "PUT" : "DELETE", body: write.body?.bytes, headers: headersOf(write) };
  tell(notice("plain", "Saving…"));
  const began = { steady: performance.now(), wall: Date.now() };
  unsettled++;
  try {
    for (let inDoubt = false; ; inDoubt = true) {
      if (inDoubt) {
        const elapsed = Math.max(performance.now() - began.steady, Date.now() - began.wall); // only the wall clock counts sleep
        init.headers.set("Cairn-Repeat-After-Ms", String(Math.ceil(elapsed)));
      }
      const answer = await send(itemPath(status.device, write.name), { queue: "ok", wait: writeWait }, init).catch(expected);
      if (!(answer instanceof Error)) {
        raiseFloor(answer.headers.get("Cairn-Incident") ?? "", status.device, write.name, Number(answer.headers.get("Cairn-Version")));
        return answer.status === 204 ? "unseen" : "taken";
      }
      if (answer instanceof Refusal && answer.status !== 500) {
        const unknown = inDoubt || answer.status === 504;
        tell(unknown ? unconfirmed(answer.message, "Open the item to see what it says now.") : notSaved(whyRefused(answer, write)));
        return !unknown && answer.status === 412 ? "outdated" : "failed";
      }
      tell(unconfirmed(answer.message, "Keep this page open: it asks again until it knows."));
      await sleep(refreshMs);
    }
  } finally {
    unsettled--;
  }
}

/** @param {Write} write */
function headersOf({ body, place, urgent, over }) {
  const headers = new Headers({ "Idempotency-Key": crypto.getRandomValues(new Uint32Array(4)).join("-") });
  headers.set("Cairn-Repeat-After-Ms", "0"); // a first try
  if (body?.type) headers.set("Content-Type", toHeader(body.type));
  if (urgent) headers.set("Cairn-Urgent", "true");
  if (place !== undefined) headers.set("Cairn-Place", place ? placeText(place) : "none");
  if (over === 0) headers.set("If-None-Match", "*");
  if (over) headers.set("If-Match", `"${over}"`);
  return headers;
}

export const nameTaken = "You already have an item of this name. Choose another name, or open that item and edit it.";

/** @param {Refusal} refusal @param {Write} write */
const whyRefused = (refusal, write) => (refusal.status === 412 && write.over === 0 ? nameTaken : refusal.message);

/** @param {string} why */
export const notSaved = (why) => notice("not-saved", "Not saved", why, "Nobody else will see this.");

/** @param {string[]} more */
const unconfirmed = (...more) => notice("unconfirmed", "Unconfirmed", "This may or may not be saved.", ...more);
