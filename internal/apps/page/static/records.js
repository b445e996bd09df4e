// @ts-check
// Victims, hazards and worksites, and the words for their status. The rule itself is in package board.

import { ageing } from "./ageing.js";
import { send, waitSeconds } from "./api.js";
import { actions, el, linkButton, notice, show } from "./dom.js";
import { followUpFloors, raiseListed, raiseOpened, raiseUnlabelled } from "./floors.js";
import { age, count, duration, itemLink, link, nameText, way } from "./format.js";
import { placeText } from "./geo.js";
import { keepFresh, oldMs } from "./live.js";
import { spokenName } from "./recordfields.js";
import { followUpRow, noteLine, tag } from "./rows.js";
import { firstVersion, keyOf } from "./threads.js";

/** @import { Age, Entry, Item, Place, QueuedWrite } from "./api.js" */
/** @import { View } from "./live.js" */

/** @typedef {{name: string, statuses: string[], open: number, triages: string[]}} Kind */
/** @typedef {Age & {status: string, by: string, before_edit?: boolean, revoked?: boolean, waiting?: boolean}} Claim */
/** @typedef {{status?: string, sector?: string, people?: number, triage?: string, note?: string}} RecordFields */
/**
 * @typedef {{kind: string, id: string, owner: string, name: string, place: Place | null, usng: string, fields: RecordFields | null,
 *   problem?: {reason: string, detail: string}, present: Claim, disputes: Claim[], furthest: string, saw: string, open: boolean,
 *   after?: number, about?: number, waiting?: boolean, outdated?: boolean, heard: {owner: string, name: string, version: number}[]}
 *   & ({item: Item, queued?: undefined} | {item?: undefined, queued: QueuedWrite})} BoardRecord
 */
/** @typedef {{kind: string, sector: string, status: string, records: number, people: number, uncounted?: number, before_edit?: number}} Count */
/** @typedef {{kinds: Kind[], counts: Count[], records: BoardRecord[], ended?: BoardRecord[], missing: number, broken: number, disputed: number, behind: boolean}} Board */

/** @param {string} word */
export const capital = (word) => word.charAt(0).toUpperCase() + word.slice(1);

/** Returns the status that a follow-up's label gives, if it is one. @param {string} label */
export const statusWord = (label) => label.replace(/ \(\d+\)$/, "").trim().toLowerCase();

/** Leads to the forms. @param {string | null} [at] */
export const recordButtons = (at) => el("div", { className: "actions toggles" },
  ...["victim", "hazard", "worksite"].map((kind) => linkButton(`New ${kind}`, link("record", { kind, ...(at && { at }) }))));

/** Leaves room in a request for all else. */
const mostFloorBytes = 8192;

/** Counts a record as one that cannot be read. The counts are summed where they are shown. @param {Board} board @param {BoardRecord} record */
function withhold({ counts }, record) {
  const { kind, fields, present } = record;
  const [sector, people] = [fields?.sector ?? "", fields?.people ?? 1];
  counts.push({ kind, sector, status: present.status, records: -1, people: -people, uncounted: fields ? 0 : -1 }, { kind, sector: "", status: "unknown", records: 1, people: 1, uncounted: 1 });
  Object.assign(record, { fields: null, present: { ...present, status: "unknown" }, disputes: [], open: true, outdated: true, problem: { reason: "only-older", detail: "" } });
}

/** Asks the device for records, never below this browser's floors. Only the first answer does not wait for the radio. */
export class Records {
  /** Those that an answer has gone below. @type {Map<string, number>} */
  #floors = new Map();
  #room = mostFloorBytes;
  #seconds = 0;
  /** False while some floors do not fit in a request, so that the device's own answer would go below them. */
  isWhole = true;

  /** @param {{signal?: AbortSignal}} view */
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
    const incident = headers.get("Cairn-Incident") ?? "";
    const seenFollowUps = followUpFloors(incident);
    let [isBelow, isUnsent] = [false, false];
    this.isWhole = true;
    /** @param {{owner: string, name: string, version: number}} listed @param {boolean} isRead */
    const check = ({ owner, name, version }, isRead) => {
      const id = { incident, owner, name };
      const floor = Math.max(raiseUnlabelled(id, isRead ? version : 0), raiseListed(id, isRead ? 0 : version));
      if (floor <= Math.max(version, this.#floors.get(`${owner}/${name}`) ?? 0)) return;
      const bytes = String(new URLSearchParams({ min: `${floor},${owner}/${name}` })).length + 1;
      if (bytes > this.#room) return void (isUnsent = true);
      this.#floors.set(`${owner}/${name}`, floor);
      [this.#room, isBelow] = [this.#room - bytes, true];
    };
    for (const record of [...board.records, ...(board.ended ?? [])]) {
      const { item, fields, heard, present, disputes } = record;
      if (item) check(ageing(item, "age_ms", "checked_ms"), Boolean(fields || item.deleted));
      for (const word of heard) check(word, true);
      const statuses = board.kinds.find(({ name }) => name === record.kind)?.statuses ?? [];
      for (const seen of seenFollowUps.get(keyOf(record)) ?? []) {
        if (statuses.includes(statusWord(seen.original.label)) && !heard.some((word) => keyOf(word) === keyOf(seen))) check({ ...seen, version: 0 }, false);
      }
      if (isUnsent && board.ended?.includes(record)) board.records.push({ ...record, outdated: true });
      else if (isUnsent) withhold(board, record);
      [this.isWhole, isUnsent] = [this.isWhole && !isUnsent, false];
      for (const claim of [present, ...disputes]) ageing(claim, "age_ms");
    }
    if (isBelow) return this.get(query);
    // While something is lacking, every other answer waits for it, and those between keep the rest fresh.
    this.#seconds = board.missing > 0 && this.#seconds === 0 ? waitSeconds : 0;
    return board;
  }
}

/** Only follow-ups are left of such a record, and another may have its name by now. @param {BoardRecord} record */
export const isDeleted = ({ problem }) => problem?.reason === "deleted";

/** Returns the item whose marker stands for a record. Of a deleted one that is a follow-up, at the record's last place. @param {BoardRecord} record @returns {Entry | undefined} */
export function markedBy(record) {
  if (!isDeleted(record)) return record.item ?? record.queued;
  const saved = (record.item?.follow_ups ?? []).flatMap(({ item, counts }) => (counts && item) || []);
  const marker = saved.find((item) => record.heard.some((status) => keyOf(status) === keyOf(item))) ?? saved.find(({ place }) => place);
  return marker && { ...marker, place: record.place };
}

/** @param {BoardRecord} record */
const isUnheardOf = ({ item }) => item !== undefined && item.checked_ms > oldMs;

/** Reports whether there may be something to do, though the status says that there is not. An edit may have added people. @param {BoardRecord} record */
export const mayBeOpen = (record) => !record.open && Boolean(record.present.before_edit || isUnheardOf(record));

/** @param {number} people */
export const peopleWord = (people) => (people === 1 ? "person" : "people");

/** @param {BoardRecord} record */
function peopleText({ kind, fields }) {
  if (!fields) return kind === "victim" ? "number of people not known" : "";
  return fields.people === undefined ? (kind === "victim" ? "number of people not given" : "") : `${fields.people} ${peopleWord(fields.people)}`;
}

/** Gives a number of people, which is only the least if some records do not tell theirs. @param {number} people @param {boolean} isLeast */
export const headCount = (people, isLeast) => `${isLeast ? "≥" : ""}${people}`;

/** @param {BoardRecord} record */
function statusTags(record) {
  const { present, disputes, open, problem, fields, item, waiting, outdated } = record;
  return [
    tag(open ? "open" : "closed", capital(present.status)),
    disputes.length > 0 && tag("doubted", "Disputed"),
    present.before_edit && tag("doubted", "Before the last edit"),
    outdated && tag("doubted", "You have seen a later status"),
    problem && !fields && tag("doubted", { broken: "Broken", deleted: item?.displaced && !item.deleted ? "Written over" : "Deleted by its owner" }[problem.reason] ?? "Details out of reach"),
    item && isUnheardOf(record) && tag("doubted", `No news for ${duration(item.checked_ms)}`),
    item?.displaced && tag("doubted", item.conflict ? "In conflict" : "Has a displaced version"),
    item?.revoked ? tag("doubted", "From a lost device") : present.revoked && tag("doubted", "Status from a lost device"),
    waiting && tag("queued", "In your outbox"),
  ];
}

/** @param {Claim} claim */
const source = (claim) => [el("b", {}, nameText(claim.by)), `, ${age(claim)}`];

/** @param {BoardRecord} record */
export const statusLine = (record) => [...statusTags(record), record.present.status !== "unknown" && el("span", {}, "says ", ...source(record.present))];

/** @param {BoardRecord} record */
export const recordLink = (record) => (isDeleted(record) ? link("deleted", { owner: record.owner, name: record.name, after: String(record.after ?? 0) }) : itemLink(record));

/** @param {BoardRecord} record @param {Place | null} here */
export function recordRow(record, here) {
  const { kind, id, fields, place, usng, present } = record;
  const facts = [peopleText(record), fields?.triage && `triage ${fields.triage}`, fields?.sector && `sector ${fields.sector}`].filter(Boolean).join(" · ");
  return el("li", {}, el("a", { className: "row", href: recordLink(record) },
    el("strong", {}, `${capital(kind)} `, nameText(id)), facts && " · ", nameText(facts),
    noteLine(fields?.note),
    el("p", { className: "facts tags" }, ...statusTags(record), present.status !== "unknown" && el("span", {}, ...source(present))),
    place && el("p", { className: "facts" }, usng, " ", el("b", {}, way(here, place)))));
}

/**
 * Heads a record's own view with its status, and lets anybody move it on.
 * @param {View} view @param {{owner: string, name: string}} item @param {boolean} ofDeleted and not of one that has taken its name
 */
export function statusPanel(view, { owner, name }, ofDeleted = false) {
  const [panel, records] = [el("div", { id: "status" }), new Records(view)];
  let draw = () => {};
  keepFresh(view.signal, async () => draw()); // ages go on while the device is silent
  keepFresh(view.signal, async () => {
    const board = await records.get({ owner, name });
    const record = board.records.find((one) => !ofDeleted || (isDeleted(one) && [null, String(one.after ?? 0)].includes(view.parameters.get("after"))));
    const statuses = board.kinds.find((kind) => kind.name === record?.kind)?.statuses;
    for (const word of record?.heard ?? []) raiseOpened({ incident: view.status().incident_id, ...word }, word.version);
    draw = () => show(panel, ...(record && statuses ? panelOf(view, record, statuses, ofDeleted) : [ofDeleted && notice("plain", "It is no longer on the board")]));
    draw();
  });
  return panel;
}

/** @param {View} view @param {BoardRecord} record @param {string[]} statuses @param {boolean} isAlone on its screen */
function panelOf(view, record, statuses, isAlone) {
  const { owner, name, present, disputes, furthest, saw, place, problem, fields } = record;
  const { place: here, incident_id: incident } = view.status();
  // While the listed version is out of reach, the person has seen at most an earlier one.
  const read = fields || !record.item ? 0 : raiseUnlabelled({ incident, owner, name });
  const seen = isDeleted(record) ? 0 : read && read !== record.item?.version ? read : firstVersion(record.item ?? record.queued);
  const move = (/** @type {string} */ say, /** @type {number} */ rank) => linkButton(capital(say), link("follow-up", {
    owner, name, say, saw, at: place ? placeText(place) : "", ...(seen !== undefined && { seen: String(seen) }), ...(record.about && { about: String(record.about) }),
    ...((rank < statuses.indexOf(furthest) || say === "cancelled") && { over: furthest }),
  }));
  return [
    el("p", { className: "tags" }, ...statusLine(record)),
    problem?.reason === "broken" ? notice("warning", "Broken", problem.detail)
      : problem && record.item?.displaced ? notice("warning", "It may hide another record", problem.detail)
      : problem && fields && notice("warning", "This device is behind", problem.detail),
    disputes.length > 0 && notice("warning", `${count(disputes.length + 1, "report")} disagree`,
      ...disputes.map((claim) => el("p", {}, `${capital(claim.status)}, said `, ...source(claim), ".")), "Find out which is right, and say so below."),
    el("b", {}, "Mark it as"),
    actions(...statuses.map((say, rank) => (say !== present.status || disputes.length > 0 || present.before_edit) && move(say, rank))),
    isAlone && place && el("p", { className: "facts" }, record.usng, " ", el("b", {}, way(here, place))),
    isAlone && el("ul", {}, ...(record.item?.follow_ups ?? []).flatMap((followUp) => (followUp.item && followUp.counts ? el("li", { className: "follow-up" }, followUpRow(followUp)) : []))),
  ];
}

/** Shows what is left of a deleted record. @param {View} view */
export function deletedView(view) {
  const item = { owner: view.parameters.get("owner") ?? "", name: view.parameters.get("name") ?? "" };
  view.root.append(el("h1", {}, spokenName(item.name)), statusPanel(view, item, true), actions(linkButton("What has this name now", itemLink(item))));
}
