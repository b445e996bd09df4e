// @ts-check
// The board: victims, hazards and worksites, counted by status and sector.

import { actions, el, notice, show, toggles } from "./dom.js";
import { count, link, nameText } from "./format.js";
import { keepFresh, remember } from "./live.js";
import { Records, capital, headCount, mayBeOpen, recordButtons, recordRow } from "./records.js";
import { noteVanished } from "./vanished.js";

/** @import { View } from "./live.js" */
/** @import { Board, BoardRecord, Count, Kind } from "./records.js" */

const mostRows = 200;
const sectorsOnAPhone = 2;

/** What is in doubt comes first, and then what is still to do. @param {BoardRecord} record */
const rank = (record) => (record.disputes.length > 0 ? 0 : record.open ? 1 : mayBeOpen(record) ? 2 : 3);

/** @param {View} view */
export function boardView(view) {
  const { root, parameters, status, signal } = view;
  let choice = { kind: "victim", sector: "", ...Object.fromEntries(parameters) };
  /** @type {Board} */
  let board;
  const [records, content] = [new Records(view), el("div", {}, el("p", {}, "Loading…"))];
  root.append(content);

  /** @param {Partial<typeof choice>} change */
  function choose(change) {
    remember(link("board", (choice = { ...choice, ...change })));
    draw();
  }

  function draw() {
    const kind = board.kinds.find(({ name }) => name === choice.kind) ?? board.kinds[0];
    const [all, counts] = [board.records.filter((record) => record.kind === kind.name), board.counts.filter((cell) => cell.kind === kind.name)];
    const sectors = [...new Set(counts.map(({ sector }) => sector))];
    // One that cannot be read may be in any sector.
    const listed = all.filter(({ fields }) => !choice.sector || !fields || fields.sector === choice.sector).sort((a, b) => rank(a) - rank(b));
    const [unread, disputed] = [all.filter(({ problem }) => problem).length, all.filter(({ disputes }) => disputes.length > 0).length];
    const edited = all.filter(({ open, present }) => !open && present.before_edit).length;
    const untold = all.filter(({ kind, fields }) => kind === "victim" && fields && fields.people === undefined).length;
    // The chosen one may have no record left.
    const choices = [...new Set([...sectors, choice.sector])].filter(Boolean);
    show(content,
      toggles(board.kinds.map(({ name }) => [name, `${capital(name)}s`]), kind.name, (name) => choose({ kind: name, sector: "" })),
      unread > 0 && notice("warning", `${count(unread, "record")} could not be read`, "Such a record may have another status, be in any sector, and be about any number of people. It counts as one, and its total has a ≥."),
      disputed > 0 && notice("warning", `${count(disputed, "record")} disputed`, "Crews have reported different things. The status that leaves more to do is counted."),
      edited > 0 && notice("warning", `${count(edited, "record")} edited after it was dealt with`, "The edit may have added to it, so the counts with a ? may be too high. Check it, and mark it again."),
      all.length > 0 ? countsTable(kind, counts, sectors) : notice("plain", `This device knows of no ${kind.name}`),
      el("p", { className: "facts" }, sectors.length > sectorsOnAPhone && `The table has ${sectors.length} sectors, and slides sideways. `,
        untold > 0 && `There may be more people: with no number given, ${count(untold, "record")} counted as one each. `,
        board.behind && "This device may not have heard the latest news. ", "Crews out of reach may know more."),
      recordButtons(),
      (sectors.length > 1 || choice.sector) && toggles([["", "Every sector"], ...choices.map((sector) => /** @type {[string, string]} */ ([sector, sector.slice(0, 20)]))], choice.sector, (sector) => choose({ sector })),
      listed.length === 0 && all.length > 0 && notice("plain", `This sector has no ${kind.name}`),
      el("ul", {}, ...listed.slice(0, mostRows).map((record) => recordRow(record, status().place))),
      listed.length > mostRows && el("p", {}, `These are the first ${mostRows} of ${listed.length}. Choose a sector, or export them all.`),
      records.isWhole && actions(el("a", { className: "button", href: `/v1/board?${new URLSearchParams(records.parameters({ format: "csv" }))}`, download: "board.csv" }, "Export all as CSV")));
  }

  keepFresh(signal, async () => void (board && draw())); // ages go on while the device is silent
  keepFresh(signal, async () => {
    const before = board?.records ?? [];
    board = await records.get({});
    draw();
    await noteVanished(before, board.records);
  });
}

/** @param {Kind} kind @param {Count[]} counts @param {string[]} sectors */
function countsTable({ name, statuses, open }, counts, sectors) {
  /** @param {string} status @param {string} [sector] */
  function sum(status, sector) {
    const cells = counts.filter((cell) => cell.status === status && cell.sector === (sector ?? cell.sector));
    const total = cells.reduce((total, cell) => total + (name === "victim" ? cell.people : cell.records), 0);
    const doubt = statuses.indexOf(status) >= open && cells.some((cell) => cell.before_edit) ? "?" : "";
    const uncounted = name === "victim" ? cells.reduce((total, cell) => total + (cell.uncounted ?? 0), 0) : 0;
    return total === 0 && sector !== undefined ? "–" : headCount(total, uncounted > 0) + doubt;
  }
  const rows = [...(counts.some(({ status }) => status === "unknown") ? ["unknown"] : []), ...statuses];
  return el("div", { className: "counts" }, el("table", {},
    el("tr", {}, el("th", {}, name === "victim" ? "People" : `${capital(name)}s`), el("th", {}, "All"), ...sectors.map((sector) => el("th", {}, sector ? nameText(sector) : "?"))),
    ...rows.map((status) => el("tr", { className: statuses.indexOf(status) < open ? "open" : "" },
      el("th", {}, capital(status)), el("th", {}, sum(status)), ...sectors.map((sector) => el("td", {}, sum(status, sector)))))));
}
