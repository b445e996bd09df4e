// @ts-check
// Saving and deleting, and the words for how that can end.

import { Refusal, expected, itemPath, list, send, toHeader } from "./api.js";
import { previewOf } from "./attachment.js";
import { base64 } from "./body.js";
import { actions, button, notice } from "./dom.js";
import { raiseFloor } from "./floors.js";
import { extentText, placeText } from "./geo.js";
import { refreshMs, sleep } from "./live.js";
import { storedBytes } from "./reader.js";

/** @import { Extent, Place, Status } from "./api.js" */
/** @import { Body } from "./reader.js" */

/** What a write replaces, and fails without: a version, 0 for none, or the key of a write that waited in the outbox. @typedef {number | string} Over */
/**
 * A write without a body is a deletion. A place or an extent that it leaves open is the device's to choose, and null is none.
 * @typedef {{name: string, over: Over, body?: Body, place?: Place | null, extent?: Extent | null, urgent?: boolean}} Write
 */
/** A write's key, when it was first sent by this browser's clock, and the highest version that its item had then. @typedef {{key: string, at: number, tip?: number}} Sending */

/** @param {Status} status @param {Write} write @returns {Promise<Sending>} */
export async function newSending({ device, incident_id }, { name, over }) {
  const { items, tip = 0 } = await list({ owner: device, name });
  const known = [tip, items.at(0)?.version ?? 0, typeof over === "number" ? over : 0, raiseFloor({ incident: incident_id, owner: device, name })];
  return { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), at: Date.now(), tip: Math.max(...known) };
}

/** The outbox goes on after this, and the item's view follows it. */
const writeWait = "2s";

/** By key, whether a write that this page has asked to discard is gone. Its own request may still be open. @type {Map<string, Promise<boolean>>} */
export const discards = new Map();

let unsettled = 0;
addEventListener("beforeunload", (event) => unsettled > 0 && event.preventDefault());

/**
 * Saves a write or leaves it in the device's outbox, so that it is never lost for want of a neighbour.
 * It repeats the write under the same key until the device has taken it, or is sure never to take it from now on.
 * @param {Status} status
 * @param {Write} write
 * @param {Sending} sending
 * @param {(outcome: HTMLElement) => void} tell is given the state of a write that has not succeeded
 * @param {boolean} resumed an earlier page sent it, and did not learn how that ended
 * @returns {Promise<"taken" | "unseen" | "outdated" | "refused" | "overtaken" | "discarded" | "given up">} taken is saved or queued, and unseen is a deletion of
 *   what had never left the outbox. An outdated write is refused for its condition. An overtaken one may have been saved before its item changed.
 */
export async function save(status, write, sending, tell, resumed = false) {
  const init = { method: write.body ? "PUT" : "DELETE", body: write.body?.bytes, headers: headersOf(write, sending) };
  if (resumed) init.headers.set("Cairn-Repeat-After-Guessed", "true");
  const began = performance.now();
  let givenUp = false;
  unsettled++;
  try {
    const preview = write.body && (await previewOf(write.body));
    if (preview) init.headers.set("Cairn-Preview", base64(preview) ?? "");
    for (let inDoubt = resumed; ; inDoubt = true) {
      const elapsed = Math.max(performance.now() - began, Date.now() - sending.at, 1); // only the wall clock counts sleep
      init.headers.set("Cairn-Repeat-After-Ms", String(inDoubt ? Math.ceil(elapsed) : 0));
      const answer = await send(itemPath(status.device, write.name), { queue: "ok", wait: writeWait }, init).catch(expected);
      if (await discards.get(sending.key)) return "discarded";
      if (!(answer instanceof Error)) {
        noteSaved(answer.headers, status.device, write, sending);
        return answer.status === 204 ? "unseen" : "taken";
      }
      if (answer instanceof Refusal && !inDoubt && !leavesDoubt(answer)) {
        tell(notSaved(whyRefused(answer, write)));
        return answer.status === 412 ? "outdated" : "refused";
      }
      if (answer instanceof Refusal && isOfTheRequest(answer)) {
        tell(notSaved(answer.message));
        return "refused";
      }
      if (answer instanceof Refusal && isOfTheItem(answer)) {
        tell(unconfirmed(answer.message, "Open the item to see what it says now."));
        return "overtaken";
      }
      if (givenUp) {
        tell(unconfirmed("Look for it under Items before you try again, or it may be saved twice."));
        return "given up";
      }
      const state = unconfirmed(answer instanceof Refusal && leavesDoubt(answer) ? "The device cannot tell yet." : answer.message, "Keep this page open: it asks again until it knows.");
      if (inDoubt) state.append(actions(button("Stop asking", () => (givenUp = true)))); // a full disk may never tell
      tell(state);
      await sleep(refreshMs);
    }
  } finally {
    unsettled--;
  }
}

/** After these even a first try may have been saved, since a browser can resend one by itself. @param {Refusal} refusal */
const leavesDoubt = ({ status }) => [429, 500, 504].includes(status);

/** Every try gets these alike, so none has been saved. @param {Refusal} refusal */
const isOfTheRequest = ({ status }) => [400, 413].includes(status);

/** The item has moved on, so no further try can change it. @param {Refusal} refusal */
const isOfTheItem = ({ status, reason }) => [404, 412, 422].includes(status) || ["superseded", "order-unknown"].includes(reason);

/** @param {Headers} answer @param {string} owner @param {Write} write @param {Sending} sending */
function noteSaved(answer, owner, { name, body, place, extent, urgent }, { at }) {
  const version = Number(answer.get("Cairn-Version"));
  const label = { version, savedAt: at, deleted: !body, bytes: body?.bytes.length, type: body?.type, place, extent, urgent };
  if (version) raiseFloor({ incident: answer.get("Cairn-Incident") ?? "", owner, name }, label);
}

/** @param {Write} write @param {Sending} sending */
function headersOf({ body, place, extent, urgent, over }, { key, tip }) {
  const headers = new Headers({ "Idempotency-Key": key });
  if (tip) headers.set("Cairn-Sent-Over", String(tip));
  if (body?.type) headers.set("Content-Type", toHeader(body.type));
  if (body && storedBytes.has(body.bytes)) headers.set("Cairn-Database-Closed", "true"); // only a file can have a log beside it
  if (urgent) headers.set("Cairn-Urgent", "true");
  if (place !== undefined) headers.set("Cairn-Place", place ? placeText(place) : "none");
  if (place && extent !== undefined) headers.set("Cairn-Extent", extent ? extentText(extent) : "none");
  if (typeof over === "string") {
    headers.set("Cairn-After", toHeader(over));
  } else if (over === 0) {
    headers.set("If-None-Match", "*");
  } else {
    headers.set("If-Match", `"${over}"`);
  }
  return headers;
}

export const nameTaken = "You already have an item of this name. Choose another name, or open that item and edit it.";

/** @param {Refusal} refusal @param {Write} write */
const whyRefused = (refusal, write) => (refusal.status === 412 && write.over === 0 ? nameTaken : refusal.message);

export const saving = () => notice("plain", "Saving…", "Waiting for the device to answer.");

/** @param {string} why */
export const notSaved = (why) => notice("not-saved", "Not saved", why, "Nobody else will see this.");

/** @param {string[]} more */
export const unconfirmed = (...more) => notice("unconfirmed", "Unconfirmed", "This may or may not be saved.", ...more);
