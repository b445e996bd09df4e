// @ts-check
// The banner that stays above every view until others' urgent items have been opened. A record or its status has it only while that is open, and anew when it is opened again.
// A TAK emergency has it until it is ended.

import { expected, listAll } from "./api.js";
import { el } from "./dom.js";
import { raiseOpened } from "./floors.js";
import { age, itemLink, link, nameText, wayTo } from "./format.js";
import { kindIn } from "./recordfields.js";
import { Records, isDeleted, statusWord } from "./records.js";
import { title } from "./rows.js";
import { caveat, keyOf, newestFirst, parseFollowUp } from "./threads.js";

/** @import { Item, Status } from "./api.js" */
/** @import { Board, BoardRecord } from "./records.js" */

const mostNoteLetters = 100;

/** @param {{owner: string, name: string}} item */
function isOnScreen(item) {
  const [route, query] = location.hash.split("?");
  return route === "#/item" && keyOf({ owner: "", name: "", ...Object.fromEntries(new URLSearchParams(query)) }) === keyOf(item);
}

/** Returns the follow-ups that give an open record its status, if another word had closed it. @param {BoardRecord} record @param {Board} board @returns {Item[]} */
function reopeners({ kind, item, fields, present }, { kinds }) {
  const { statuses = [], open = 0 } = kinds.find(({ name }) => name === kind) ?? {};
  const words = (item?.follow_ups ?? []).filter(({ counts }) => counts);
  const wasClosed = [fields?.status ?? "", ...words.map(({ label }) => statusWord(label))].some((status) => statuses.indexOf(status) >= open);
  return words.flatMap(({ label, item: word }) => (word && statusWord(label) === present.status && (wasClosed || present.status === statuses[0]) ? word : []));
}

/**
 * Reports whether an item is a status whose record has been dealt with since, or has left the board. One that has come ahead of its record is not.
 * @param {Item} item @param {Board[]} boards
 */
function isSettledStatus(item, boards) {
  const original = parseFollowUp(item.name);
  const [kind, status] = [kindIn(original?.name ?? ""), statusWord(original?.label ?? "")];
  if (!original || !boards.some(({ kinds }) => kinds.find(({ name }) => name === kind)?.statuses.includes(status))) return false;
  const rows = boards.flatMap(({ records, ended = [] }) => records.concat(ended)).filter((row) => keyOf(row) === keyOf(original));
  const own = boards.flatMap(({ records }) => records).find((row) => (row.item ?? row.queued)?.follow_ups?.some((word) => word.counts && word.item && keyOf(word.item) === keyOf(item)));
  if (!own) return rows.length > 0 && item.bearing?.subject !== "newer" && !rows.some(({ outdated }) => outdated);
  return !own.open && !own.present.before_edit && own.present.status !== status;
}

/** @param {Status} status */
export async function urgentBanner({ device, incident_id, place }) {
  const urgent = (await listAll({ urgent: "true" })).filter((item) => !item.revoked && !item.ended && !isOnScreen(item));
  const kinds = new Set(urgent.flatMap(({ name }) => kindIn(parseFollowUp(name)?.name ?? name) ?? []));
  const answers = await Promise.all([...kinds].map((kind) => new Records({}).get({ prefix: `records/${kind}/` }).catch(expected)));
  const boards = answers.flatMap((answer) => (answer instanceof Error ? [] : [answer])); // a record whose status is not known may be open
  const records = new Map(boards.flatMap((board) => board.records.filter((record) => !isDeleted(record)).map((record) => [keyOf(record), { record, board }])));
  const isNews = (/** @type {Item} */ { owner, name, version }) => owner !== device && raiseOpened({ incident: incident_id, owner, name }) < version;
  const [alarm, ...others] = urgent.flatMap((item) => {
    const { record, board } = records.get(keyOf(item)) ?? {};
    if (record && !record.open && !record.present.before_edit) return [];
    if (isSettledStatus(item, boards)) return [];
    const news = (record && board ? reopeners(record, board) : []).concat(item).find(isNews);
    return news ? [{ item, news }] : [];
  }).sort((a, b) => newestFirst(a.news, b.news));
  if (!alarm) return [];
  const { item: newest, news } = alarm;
  const distance = wayTo(place, newest);
  const note = records.get(keyOf(newest))?.record.fields?.note;
  const name = title(newest);
  const doubt = caveat(newest.bearing)?.headline;
  return [
    el("a", { href: itemLink(newest) }, el("strong", {}, "Urgent: ", note ? nameText(note.slice(0, mostNoteLetters)) : name),
      el("small", {}, note && name, note && " · ", doubt && `${doubt} · `, distance && `${distance} · `, news !== newest && `${parseFollowUp(news.name)?.label} · `, nameText(news.owner), ` · ${age(news)}`)),
    others.length > 0 && el("a", { href: link("items", { scope: "urgent" }) }, el("strong", {}, `+${others.length}`)),
  ];
}
