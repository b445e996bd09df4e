// @ts-check
// What a follow-up's form adds for a victim, hazard or worksite, whose status its words may give.

import { expected } from "./api.js";
import { maxTypeBytes, withParameter } from "./contenttype.js";
import { actions, el, notice, show, swapButton } from "./dom.js";
import { utf8 } from "./form.js";
import { parsePlace } from "./geo.js";
import { keepFresh } from "./live.js";
import { kindIn } from "./recordfields.js";
import { Records, recordLink, statusLine, statusWord } from "./records.js";

/** @import { Content, Form } from "./form.js" */
/** @import { View } from "./live.js" */

/** A caption may crowd out the names of follow-ups but for so many. Those that matter most come first. */
const leastNames = 4;

export class Marking {
  /** Returns nothing unless the item is a record. @param {View} view @param {{owner: string, name: string}} item */
  static async of(view, item) {
    const kind = kindIn(item.name);
    if (!kind) return undefined;
    const given = Object.fromEntries([...view.parameters].filter(([key]) => ["say", "over", "saw", "at", "about"].includes(key)));
    const answer = given.say ? undefined : await new Records(view).get(item).catch(expected);
    const board = answer instanceof Error ? undefined : answer;
    const statuses = given.say ? [given.say] : board?.kinds.find(({ name }) => name === kind)?.statuses;
    return new Marking(kind, statuses, { saw: board?.records.at(0)?.saw ?? "0", ...given });
  }

  /**
   * @param {string} kind @param {string[] | undefined} statuses that the form can give, unless the device has not told
   * @param {Record<string, string>} given by the status panel: the status to say, the one that it takes back, the follow-ups that were shown, the place, and a deleted record's version
   */
  constructor(kind, statuses, given) {
    this.kind = kind;
    this.statuses = statuses;
    this.given = given;
  }

  /** Warns of a status that has come since the form was opened, which this one will not replace. @param {Form} form @param {{owner: string, name: string}} item */
  newerStatus(form, item) {
    const [box, records, seen] = [el("div", { id: "newer" }), new Records(form.view), this.given.saw.split(".")];
    keepFresh(form.view.signal, async () => {
      const rows = (await records.get(item)).records;
      const record = rows.find((row) => this.given.about && String(row.about) === this.given.about) ?? rows.at(0);
      // The device's own word gets another name as it leaves the outbox.
      const isOwnAlone = record?.present.by === form.view.status().device && record.disputes.length === 0;
      const isNewer = !isOwnAlone && record?.saw.split(".").some((name) => !seen.includes(name));
      show(box, record && isNewer && this.#statusIn(form) && !form.fields.sent && notice("warning", "Its status may have changed",
        el("p", { className: "tags" }, ...statusLine(record)), "Yours takes back nothing that you had not seen.", actions(swapButton("Look at it again", recordLink(record)))));
    });
    return box;
  }

  /** @param {Form} form */
  #statusIn(form) {
    const words = statusWord(form.name.value.trim());
    return this.statuses?.find((status) => status === words);
  }

  /** Takes away what would have no effect, and returns a line that says what Save will do. @param {Form} form */
  prepare(form) {
    const { say, at } = this.given;
    if (say) {
      form.suggestName(say);
      Object.assign(form.name, { readOnly: true }).parentElement?.setAttribute("hidden", "");
      const place = at === undefined ? form.start.place : parsePlace(at);
      if (place) form.fixPlace(place); // otherwise the follow-up's is all that the map has
    }
    const effect = el("p", { id: "effect" });
    const tell = () => {
      const status = this.#statusIn(form);
      show(effect, ...(status ? [`This marks the ${this.kind} as `, el("b", {}, status), ". Its place on the map stays as it is."]
        : [this.statuses && `These words leave the ${this.kind}'s status and place as they are.`]));
    };
    form.name.addEventListener("input", tell);
    tell();
    return effect;
  }

  /** Returns the body to save, whose type names what a status was said over, or why there is none. @param {Form} form @param {Content} content */
  bodyOf(form, { body, urgent = false }) {
    if (!body || (this.statuses && !this.#statusIn(form))) return body;
    const { position, where } = form.fields;
    if (this.statuses && !this.given.say && (position || where === "here" || where === "file") && form.start.place) {
      return `A status does not move the ${this.kind}. Choose its own place, and put the other in the text.`;
    }
    const names = this.given.saw.split(".");
    for (let count = names.length; count >= Math.min(names.length, leastNames); count--) {
      const type = withParameter(withParameter(body.type, "over", this.given.over), "saw", names.slice(0, count).join("."));
      if (utf8(withParameter(type, "about")).length <= maxTypeBytes(urgent)) return { ...body, type };
    }
    return "The caption is too long to go with a status. Shorten it, and add the rest as another follow-up.";
  }
}
