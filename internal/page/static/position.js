// @ts-check
// Positions in USNG. The device converts them, so that the page, the commands and the exports agree.

import { expected, send } from "./api.js";
import { el, notice, show } from "./dom.js";
import { placeText } from "./geo.js";

/** @import { Place } from "./api.js" */

/** @param {string} at degrees or USNG @returns {Promise<{place: Place, usng: string}>} */
const convert = async (at) => (await send("/v1/usng", { at })).json();

let last = { at: "", usng: "" };

/** Returns "" while the device is silent. @param {Place | null | undefined} place */
export async function usngOf(place) {
  const at = place ? placeText(place) : "";
  if (!at || at === last.at) return at && last.usng;
  const answer = await convert(at).catch(expected);
  return answer instanceof Error ? "" : (last = { at, usng: answer.usng.replaceAll(" ", "\u00a0") }).usng;
}

/** A field in which to type a position. */
export class PositionBox {
  input = el("input", { id: "position", placeholder: "32U NE 6494 3279", autocapitalize: "characters", autocomplete: "off", enterKeyHint: "go" });
  #complaint = el("div");
  #read = "";
  #failure = "";

  /** @param {string} label @param {(place: Place) => void} take */
  constructor(label, take) {
    this.take = take;
    this.element = el("div", {}, el("label", {}, label, this.input), this.#complaint);
    this.input.onchange = () => this.read().then(() => show(this.#complaint, this.#failure && notice("warning", "Not a position", this.#failure)));
  }

  async read() {
    const typed = this.input.value.trim();
    const answer = typed ? await convert(typed).catch(expected) : undefined;
    if (typed !== this.input.value.trim()) return;
    [this.#read, this.#failure] = [typed, answer instanceof Error ? answer.message : ""];
    if (answer instanceof Error) return;
    show(this.#complaint);
    if (answer) this.take(answer.place);
  }

  /** Says why what is typed has not been taken, if it has not. */
  problem() {
    const typed = this.input.value.trim();
    return typed !== "" && (typed !== this.#read ? "The position is still being read. Save again." : this.#failure);
  }

  clear() {
    this.input.value = "";
    show(this.#complaint);
  }
}
