// @ts-check
// Positions in USNG. The device converts them, so that the page, the commands and the exports agree.

import { Refusal, expected, send } from "./api.js";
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

/** A field in which to type a position. It stands for what it holds now, and never for what it held on the way there. */
export class PositionBox {
  input = el("input", { id: "position", placeholder: "32U NE 6494 3279", autocapitalize: "characters", autocomplete: "off", enterKeyHint: "go" });
  #complaint = el("div");
  /** @type {{text: string, place: Place} | undefined} */
  #known;

  /** @param {string} label @param {(place: Place) => void} take is given each position that has been entered */
  constructor(label, take) {
    this.element = el("div", {}, el("label", {}, label, this.input), this.#complaint);
    const enter = async () => {
      const [text, failure] = [this.text(), await this.read()];
      if (text !== this.text()) return;
      show(this.#complaint, failure && notice("warning", failure instanceof Refusal ? "Not a position" : "The position cannot be read just now", failure.message));
      const place = this.place();
      if (place) take(place);
    };
    this.input.onchange = enter;
    this.input.onkeydown = (event) => void (event.key === "Enter" && enter()); // the same text again is no change
  }

  text() {
    return this.input.value.trim();
  }

  /** Returns the place that the text stands for, if that is known. */
  place() {
    return this.#known?.text === this.text() ? this.#known.place : undefined;
  }

  /** Asks the device what the text stands for, and returns the failure if there is one. */
  async read() {
    const text = this.text();
    const answer = text && !this.place() ? await convert(text).catch(expected) : undefined;
    if (answer instanceof Error) return answer;
    if (text !== this.text()) return undefined;
    if (answer) this.#known = { text, place: answer.place };
    show(this.#complaint);
    return undefined;
  }

  clear() {
    this.input.value = "";
    show(this.#complaint);
  }
}
