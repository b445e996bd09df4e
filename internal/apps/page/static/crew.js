// @ts-check
// Who is going: the devices whose copies count, and that share plans.

import { expected, send } from "./api.js";
import { actions, button, el, notice, show } from "./dom.js";
import { count, nameText } from "./format.js";

/** @import { Member } from "./api.js" */
/** @import { View } from "./live.js" */

/** @param {{name: string}[]} devices */
const names = (devices) => devices.flatMap(({ name }, i) => [i > 0 && ", ", nameText(name)]);

/** Until its name has come, a device is listed as # and a number, which no crew can be given. @param {{name: string}[]} devices */
const known = (devices) => devices.map(({ name }) => name).filter((name) => !/^#[0-9a-f]{8}$/.test(name));

/** Says whose copies a verdict has counted. @param {Member[]} crew */
export function counted(crew) {
  if (crew.length === 0) return [el("p", {}, "Only this device counts until you say who is going.")];
  const { here = [], silent = [], unknown = [] } = Object.groupBy(crew, ({ state }) => state);
  return [
    el("p", {}, "Counted: ", ...names(here), "."),
    silent.length > 0 && el("p", {}, el("b", {}, "Not answering, so not counted: ", ...names(silent), ".")),
    unknown.length > 0 && el("p", {}, el("b", {}, "Never heard of: ", ...names(unknown), ".")),
  ];
}

/** CrewChooser shows the crew, and lets a person name it. */
export class CrewChooser {
  element = el("div", { id: "crew" });
  /** @type {Member[]} */
  #crew = [];
  /** The names that are ticked, while the person is choosing. @type {Set<string> | undefined} */
  #ticked;
  /** Only grows while the person is choosing, so that no name moves under a finger. @type {Set<string>} */
  #offered = new Set();
  #failure = "";

  /** @param {View} view @param {() => void} onchange */
  constructor(view, onchange) {
    this.view = view;
    this.onchange = onchange;
  }

  show(crew = this.#crew) {
    this.#crew = crew;
    show(this.element, ...(this.#ticked ? this.#choices(this.#ticked) : [
      actions(crew.length === 0 ? button("Say who is going", () => this.#open(), "primary") : button(`Change who is going (${crew.length})`, () => this.#open())),
    ]));
  }

  #open() {
    const { device, neighbours } = this.view.status();
    this.#ticked = new Set(this.#crew.map(({ name }) => name).filter((name) => name !== device));
    this.#offered = new Set([...this.#ticked, ...known(neighbours)].sort());
    this.#failure = "";
    this.show();
  }

  /** @param {Set<string>} ticked */
  #choices(ticked) {
    const { device, neighbours, devices } = this.view.status();
    for (const name of known(neighbours)) this.#offered.add(name);
    const nameless = neighbours.length - known(neighbours).length;
    const further = known(devices).filter((name) => name !== device && !this.#offered.has(name)).sort();
    /** @param {string} name */
    const tick = (name) => el("button", {
      type: "button", ariaPressed: String(ticked.has(name)), onclick: () => (ticked.delete(name) || ticked.add(name), this.show()),
    }, nameText(name));
    return [
      el("h2", {}, "Who is going with ", nameText(device), "?"),
      el("p", {}, "Tap each device that leaves with you. One of you says it for all."),
      el("div", { className: "actions ticks" }, ...[...this.#offered].map(tick)),
      nameless > 0 && el("p", {}, `Waiting for the name of ${count(nameless, "more device")} in reach.`),
      further.length > 0 && actions(button("Show devices out of reach", () => (further.forEach((name) => this.#offered.add(name)), this.show()))),
      this.#failure && notice("warning", "That did not work", this.#failure),
      actions(
        button("Cancel", () => this.#close()),
        button(ticked.size === 0 ? "I am going alone" : `These ${ticked.size + 1} are going`, () => this.#tell("PUT", [device, ...ticked]), "primary")),
      this.#crew.length > 0 && actions(button("End this crew", () => confirm("End this crew and its plans, for all its members?") && this.#tell("DELETE", []), "danger")),
    ];
  }

  /** @param {"PUT" | "DELETE"} method @param {string[]} members */
  async #tell(method, members) {
    this.#failure = await send("/v1/crew", members.map((name) => ["member", name]), { method }).then(() => "", (error) => expected(error).message);
    if (this.#failure) return this.show();
    this.#close();
    this.onchange();
  }

  #close() {
    this.#ticked = undefined;
    this.show();
  }
}
