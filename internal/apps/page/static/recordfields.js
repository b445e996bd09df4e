// @ts-check
// A record's body as a table, and as the controls of a form. Fields that the page does not know are shown, and kept.

import { el, show, table, toggles } from "./dom.js";
import { parseExactly, writeExactly } from "./exactjson.js";
import { nameText } from "./format.js";
import { keepFresh } from "./live.js";
import { parseFollowUp } from "./threads.js";

/** @import { Form } from "./form.js" */
/** @import { Kind } from "./records.js" */

/** @type {Map<string, string>} */
const labels = new Map(Object.entries({ status: "First status", sector: "Sector", people: "People", triage: "Triage", note: "Note" }));

/** Returns the kind, if this is a record's name. @param {string} name */
export const kindIn = (name) => (parseFollowUp(name) ? undefined : /^records?\/(victim|hazard|worksite)s?\/./is.exec(name)?.[1].toLowerCase());

/** Gives a record's name as "Victim 7", and any other as it is. @param {string} name */
export function spokenName(name) {
  const kind = kindIn(name);
  return nameText(kind ? `${kind[0].toUpperCase()}${kind.slice(1)} ${name.split("/").slice(2).join("/")}` : name);
}

/** @param {string} text @returns {Record<string, unknown> | undefined} */
function objectIn(text) {
  try {
    const value = parseExactly(text || "{}");
    return value?.constructor === Object ? value : undefined;
  } catch {
    return undefined;
  }
}

/** @param {string} text of a record */
export function noteIn(text) {
  const note = objectIn(text)?.note;
  return typeof note === "string" ? note : "";
}

/** Returns nothing unless the text is a JSON object. @param {string} text */
export function fieldsTable(text) {
  const fields = objectIn(text);
  return fields && table(Object.entries(fields).map(([name, value]) =>
    [labels.get(name) ?? name.slice(0, 40), el("span", { className: "lines" }, nameText(typeof value === "string" ? value : writeExactly(value)))]));
}

/**
 * The form's text stays the record's JSON, so drafts and conflicts work as for any item. A text that is none is left to be edited by hand.
 * @param {Form} form @param {Kind} kind @param {boolean} isNew after which the status changes only by follow-ups
 */
export function useRecordControls(form, kind, isNew) {
  if (!objectIn(form.fields.text)) return;
  const fields = () => objectIn(form.fields.text) ?? {};
  /** @param {string} name @param {unknown} value */
  function set(name, value) {
    const text = writeExactly({ ...fields(), [name]: value === "" ? undefined : value });
    form.setText(isNew && text === "{}" ? "" : text);
    showChoices();
  }
  const inputs = {
    people: el("input", { id: "people", type: "number", min: "0", max: "100000", inputMode: "numeric" }),
    sector: el("input", { id: "sector", autocapitalize: "characters", autocomplete: "off" }),
    note: el("textarea", { id: "note", dir: "auto", rows: 2, maxLength: 2000 }),
  };
  for (const [name, input] of Object.entries(inputs)) input.oninput = () => set(name, name === "people" && input.value ? Number(input.value) : input.value);
  const choices = el("div");
  function showChoices() {
    const { status = kind.statuses[0], triage } = fields();
    show(choices,
      isNew && el("b", {}, "Status"), isNew && toggles(kind.statuses.filter((word) => word !== "cancelled").map((word) => [word, word]), status, (word) => set("status", word)),
      kind.triages.length > 0 && el("b", {}, "Triage"), toggles(kind.triages.map((word) => [word, word]), triage, (word) => set("triage", word === triage ? "" : word)));
  }
  // The text follows the item, if that changes meanwhile.
  function follow() {
    for (const [name, input] of Object.entries(inputs)) if (input !== document.activeElement) input.value = String(fields()[name] ?? "");
    showChoices();
  }
  follow();
  keepFresh(form.view.signal, async () => follow());
  form.replaceText(el("div", {},
    el("div", { className: "pair" }, kind.name !== "hazard" && el("label", {}, "People", inputs.people), el("label", {}, "Sector", inputs.sector)),
    choices, el("label", {}, "Note", inputs.note)));
}
