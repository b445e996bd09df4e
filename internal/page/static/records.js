// @ts-check
// Victims, hazards and worksites, and the words for their status. The rule itself is in package board.

import { send, waitSeconds } from "./api.js";
import { actions, el, linkButton, notice, show } from "./dom.js";
import { raiseUnlabelled } from "./floors.js";
import { age, count, itemLink, link, nameText, way } from "./format.js";
import { placeText } from "./geo.js";
import { keepFresh } from "./live.js";
import { tag } from "./rows.js";
import { firstVersion } from "./threads.js";

/** @import { Age, Item, Place, QueuedWrite } from "./api.js" */
/** @import { View } from "./live.js" */

/** @typedef {{name: string, statuses: string[], open: number, triages: string[]}} Kind */
/** @typedef {Age & {status: string, by: string, before_edit?: boolean, revoked?: boolean, waiting?: boolean}} Claim */
/** @typedef {{status?: string, sector?: string, people?: number, triage?: string, note?: string}} RecordFields */
/**
 * @typedef {{kind: string, id: string, owner: string, name: string, place: Place | null, usng: string, fields: RecordFields | null,
 *   problem?: {reason: string, detail: string}, present: Claim, disputes: Claim[], furthest: string, saw: string, open: boolean}
 *   & ({item: Item, queued?: undefined} | {item?: undefined, queued: QueuedWrite})} BoardRecord
 */
/** @typedef {{kind: string, sector: string, status: string, records: number, people: number}} Count */
/** @typedef {{kinds: Kind[], counts: Count[], records: BoardRecord[], missing: number, broken: number, disputed: number, behind: boolean}} Board */

/** @param {string} word */
export const capital = (word) => word.charAt(0).toUpperCase() + word.slice(1);

/** Leads to the forms. @param {string | null} [at] */
export const recordButtons = (at) => el("div", { className: "actions toggles" },
  ...["victim", "hazard", "worksite"].map((kind) => linkButton(`New ${kind}`, link("record", { kind, ...(at && { at }) }))));

/** Asks the device for records, never below this browser's floors. Only the first answer does not wait for the radio. */
export class Records {
  /** Those that an answer has gone below. @type {Map<string, number>} */
  #floors = new Map();
  #seconds = 0;

  /** @param {View} view */
  constructor(view) {
    this.view = view;
  }

  /** @param {Record<string, string>} query */
  parameters(query) {
    return [...Object.entries(query), ["min", "0"], ...[...this.#floors].map(([item, floor]) => ["min", `${floor},${item}`])];
  }

  /** @param {Record<string, string>} query @returns {Promise<Board>} */
  async get(query) {
    const { json, headers } = await send("/v1/board", this.parameters({ ...query, wait: `${this.#seconds}s` }), { signal: this.view.signal });
    /** @type {Board} */
    const board = json();
    let isBelow = false;
    for (const { item, queued, fields } of board.records) {
      for (const part of [item, ...((item ?? queued).follow_ups ?? []).map((followUp) => followUp.item)]) {
        if (!part) continue;
        const { owner, name, version } = part;
        const floor = raiseUnlabelled({ incident: headers.get("Cairn-Incident") ?? "", owner, name }, part === item && fields ? version : 0);
        if (floor <= Math.max(version, this.#floors.get(`${owner}/${name}`) ?? 0)) continue;
        this.#floors.set(`${owner}/${name}`, floor);
        isBelow = true;
      }
    }
    if (isBelow) return this.get(query);
    // While something is lacking, every other answer waits for it, and those between keep the rest fresh.
    this.#seconds = board.missing > 0 && this.#seconds === 0 ? waitSeconds : 0;
    return board;
  }
}

/** Returns the item whose marker stands for a record. Of a deleted one that is a follow-up. @param {BoardRecord} record */
export const markedBy = (record) => (record.problem?.reason === "deleted" ? record.item?.follow_ups?.find(({ item }) => item?.place)?.item : undefined) ?? record;

/** @param {BoardRecord} record */
export const peopleText = ({ fields }) => (fields?.people === undefined ? "" : `${fields.people} ${fields.people === 1 ? "person" : "people"}`);

/** @param {BoardRecord} record */
const statusTags = ({ present, disputes, open, problem, item, queued }) => [
  tag(open ? "open" : "closed", capital(present.status)),
  disputes.length > 0 && tag("doubted", "Disputed"),
  present.before_edit && tag("doubted", "Before the last edit"),
  problem && tag("doubted", { broken: "Broken", deleted: "Deleted by its owner" }[problem.reason] ?? "Details out of reach"),
  item?.conflict && tag("doubted", "In conflict"),
  item?.revoked ? tag("doubted", "From a lost device") : present.revoked && tag("doubted", "Status from a lost device"),
  (queued || present.waiting) && tag("queued", "In your outbox"),
];

/** @param {Claim} claim */
const source = (claim) => [el("b", {}, nameText(claim.by)), `, ${age(claim)}`];

/** @param {BoardRecord} record @param {Place | null} here */
export function recordRow(record, here) {
  const { kind, id, fields, place, usng, present } = record;
  const facts = [peopleText(record), fields?.triage && `triage ${fields.triage}`, fields?.sector && `sector ${fields.sector}`].filter(Boolean).join(" · ");
  return el("li", {}, el("a", { className: "row", href: itemLink(record) },
    el("strong", {}, `${capital(kind)} `, nameText(id)), facts && " · ", nameText(facts),
    fields?.note && el("p", { className: "caption" }, nameText(fields.note.slice(0, 200))),
    el("p", { className: "facts tags" }, ...statusTags(record), el("span", {}, ...source(present))),
    place && el("p", { className: "facts" }, usng, " ", el("b", {}, way(here, place)))));
}

/** Heads a record's own view with its status, and lets anybody move it on. @param {View} view @param {{owner: string, name: string}} item */
export function statusPanel(view, { owner, name }) {
  const [panel, records] = [el("div", { id: "status" }), new Records(view)];
  keepFresh(view.signal, async () => {
    const { kinds, records: [record] } = await records.get({ owner, name });
    const statuses = kinds.find((kind) => kind.name === record?.kind)?.statuses;
    if (!statuses) return show(panel);
    const { present, disputes, furthest, saw, place, problem } = record;
    const seen = firstVersion(record.item ?? record.queued);
    const move = (/** @type {string} */ say, /** @type {number} */ rank) => linkButton(capital(say),
      link("follow-up", { owner, name, say, saw, at: place ? placeText(place) : "", ...(seen && { seen: String(seen) }),
        ...((rank < statuses.indexOf(furthest) || say === "cancelled") && { over: furthest }) }));
    show(panel,
      el("p", { className: "tags" }, ...statusTags(record), el("span", {}, "says ", ...source(present))),
      problem?.reason === "broken" && notice("warning", "Broken", problem.detail),
      disputes.length > 0 && notice("warning", `${count(disputes.length + 1, "report")} disagree`,
        ...disputes.map((claim) => el("p", {}, `${capital(claim.status)}, said `, ...source(claim), ".")), "Find out which is right, and say so below."),
      el("b", {}, "Mark it as"),
      actions(...statuses.map((say, rank) => (say !== present.status || disputes.length > 0) && move(say, rank))));
  });
  return panel;
}
