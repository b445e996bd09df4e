// @ts-check
// The views that write: a new item, an edit and a follow-up.

import { expected, getOutbox, list, send } from "./api.js";
import { bodyElement, captionElement, checksum } from "./body.js";
import { parameter, unknownType, withParameter } from "./contenttype.js";
import { actions, button, el, notice, show, swapButton, table } from "./dom.js";
import { Draft } from "./draft.js";
import { Form, utf8 } from "./form.js";
import { ago, area, count, degrees, itemLink, link, nameText, way } from "./format.js";
import { extentText, parsePlace, placeText } from "./geo.js";
import { isAlone } from "./links.js";
import { keepFresh, refreshMs, remember, sleep } from "./live.js";
import { Marking } from "./marking.js";
import { queuedBody, standing, threadOf, writesOf } from "./outbox.js";
import { Reader } from "./reader.js";
import { kindIn, spokenName, useRecordControls } from "./recordfields.js";
import { Records, recordButtons } from "./records.js";
import { title } from "./rows.js";
import { aboutFor, seenOf, wasSeen } from "./seen.js";
import { aboutOf, entryIn, followUpPrefix, keyOf, parseFollowUp } from "./threads.js";
import { nameTaken, newSending, notSaved, save, saving, unconfirmed } from "./writer.js";

/** @import { Place, QueuedWrite } from "./api.js" */
/** @import { Child } from "./dom.js" */
/** @import { Sent } from "./draft.js" */
/** @import { Content } from "./form.js" */
/** @import { View } from "./live.js" */
/** @import { Over, Write } from "./writer.js" */

/** An item of one's own as it stands: without a body if there is none. @typedef {Content & {over: Over}} Own */

const maxNameBytes = 255;
const commonFollowUps = ["evacuated", "searched", "cleared", "still there"];

/** @param {View} view */
export async function writeView(view) {
  const at = view.parameters.get("at");
  const form = new Form(view, await Draft.open(view, `write/${at}`), { place: parsePlace(at) }, "");
  form.name.placeholder = "block7/victims";
  form.element.prepend(el("label", {}, "Name", form.name));
  form.name.addEventListener("input", () => noteSubject(form).catch(expected));
  open(view, form, [el("h1", {}, "Write an item"), recordButtons(at)], {
    leave: "#/items",
    async about() {
      const subject = await noteSubject(form);
      return subject && subject.seen !== "0" ? aboutFor(subject.seen, await standing(subject.original)) : undefined;
    },
    target: () => newItem(view, form.name.value.trim()),
  });
}

/** @param {View} view @param {string} name */
async function newItem(view, name) {
  // A write that has to wait has its condition tested late, and the person should know now.
  // Otherwise the device decides, since it lets a correction replace a discarded write.
  const willWait = isAlone(view.status()) || (await getOutbox()).some((write) => write.state === "waiting");
  return nameProblem(name) ?? (willWait && (await standing({ owner: view.status().device, name })) ? nameTaken : { name, over: 0 });
}

/** @param {View} view @param {string | null | undefined} name */
const kindNamed = async (view, name) => (await new Records(view).get({ owner: "me", name: "records/" })).kinds.find((kind) => kind.name === name);

/** Short enough to say on the radio, and without letters that pass for digits. */
const newID = () => Array.from(crypto.getRandomValues(new Uint8Array(4)), (n) => "34679ACDEFHJKMNPRTWXY"[n % 21]).join("");

/** @param {View} view @returns {Promise<void>} */
export async function recordView(view) {
  const at = view.parameters.get("at");
  const kind = await kindNamed(view, view.parameters.get("kind")).catch(expected);
  if (kind instanceof Error && !view.signal.aborted) {
    show(view.root, notice("warning", "No form yet", kind.message));
    return sleep(refreshMs).then(() => recordView(view));
  }
  if (!kind || kind instanceof Error) return show(view.root, notice("warning", "No form", "There is no such kind of record."));
  show(view.root);
  const form = new Form(view, await Draft.open(view, `record/${kind.name}/${at}`), { place: parsePlace(at), urgent: kind.name === "hazard" }, "");
  form.suggestName(newID());
  form.element.prepend(el("label", {}, "ID", form.name));
  useRecordControls(form, kind, true);
  open(view, form, [el("h1", {}, `New ${kind.name}`)], {
    leave: link("board", { kind: kind.name }),
    async target() {
      if (!form.isTouched) return `Nothing is filled in. Tap a status, or add what you know of the ${kind.name}.`;
      const name = `records/${kind.name}/${form.name.value.trim()}`;
      const named = kindIn(name) ? await newItem(view, name) : "It needs an ID.";
      return typeof named === "string" ? named : { ...named, body: { bytes: utf8(form.fields.text || "{}"), type: "application/json" } };
    },
  });
}

/**
 * A follow-up whose name is typed out is about the record that stood when it was typed, however much later it is saved.
 * @param {Form} form
 */
async function noteSubject(form) {
  const typed = () => parseFollowUp(form.name.value.trim());
  const original = typed();
  if (!original) return undefined;
  const key = `${keyOf(original)}\n`;
  if (form.fields.base.startsWith(key)) return { original, seen: form.fields.base.slice(key.length) };
  const seen = seenOf(await standing(original));
  // It may have been retyped, saved or cancelled meanwhile.
  if (keyOf(typed() ?? { owner: "", name: "" }) === keyOf(original) && !form.view.signal.aborted) form.changed({ base: key + seen });
  return { original, seen };
}

/** @param {View} view */
export async function followUpView(view) {
  const original = { owner: view.parameters.get("owner") ?? "", name: view.parameters.get("name") ?? "" };
  const prefix = followUpPrefix(original);
  show(view.root, notice("plain", "Fetching…"));
  const [record, marking] = await Promise.all([standing(original).catch((error) => void expected(error)), Marking.of(view, original)]);
  show(view.root);
  const seen = view.parameters.get("seen") ?? seenOf(record);
  const say = marking?.given.say ?? "";
  if (!view.signal.aborted) remember(link("follow-up", { ...original, seen, ...marking?.given }));
  const form = new Form(view, await Draft.open(view, `follow-up/${prefix}${say}${say && seen === "0" ? `/deleted${marking?.given.about ?? ""}` : ""}`), { place: say && seen === "0" ? null : record?.place }, seen);
  const changed = el("div", { id: "conflict" });
  const refresh = keepFresh(view.signal, async () => {
    const now = await standing(original);
    const isOfDeleted = say !== "" && seen === "0";
    show(changed, !isOfDeleted && !wasSeen(form.fields.base, now) && notice("warning", now ? "This item has changed" : "This item is deleted",
      "Your follow-up is about the version that you saw, and will be shown as that.",
      now && actions(wasSeen(seen, now)
        ? button("It is about the item as it is now", () => (form.changed({ base: seen }), refresh()))
        : swapButton("Look at the item", itemLink(original)))));
  });
  form.element.prepend(
    el("label", {}, "In a few words, which everyone sees in the list", form.name),
    marking?.prepare(form) ?? actions(...commonFollowUps.map((words) => button(words, () => ((form.name.value = words), form.changed())))));
  open(view, form, [el("h1", {}, "Add a follow-up"), el("p", {}, "To ", el("b", {}, spokenName(original.name)), ", by ", nameText(original.owner)), changed, marking?.newerStatus(form, original)], {
    leave: itemLink(original),
    about: async () => marking?.given.about ?? aboutFor(form.fields.base, await standing(original)),
    async target(content) {
      const words = form.name.value.trim();
      const body = marking ? marking.bodyOf(form, content) : content.body;
      if (typeof body === "string") return body;
      if (words === "") return "It needs a few words.";
      if (words.includes("/")) return "These few words cannot hold a slash.";
      // Saying the same again is news, and must not replace the details of the first time.
      for (let time = 1; ; time++) {
        const name = prefix + (time === 1 ? words : `${words} (${time})`);
        const problem = nameProblem(name);
        if (problem || !(await standing({ owner: view.status().device, name }))) return problem ?? { name, over: 0, body };
      }
    },
  });
}

/** @param {View} view */
export async function editView(view) {
  const item = { owner: view.status().device, name: view.parameters.get("name") ?? "" };
  show(view.root, notice("plain", "Fetching…"));
  try {
    const own = await latestOwn(view, item.name);
    const refused = (await getOutbox()).find((write) => String(write.id) === view.parameters.get("refused"));
    const start = refused ? await contentOf(refused) : own;
    show(view.root);
    await edit(view, item, own, start, refused);
  } catch (error) {
    show(view.root, notice("warning", "This item cannot be edited now", expected(error).message), actions(swapButton("Cancel", itemLink(item))));
  }
}

/**
 * @param {View} view @param {{owner: string, name: string}} item @param {Own} own @param {Content} start
 * @param {QueuedWrite} [refused] the write that start is from, which this one replaces
 */
async function edit(view, item, own, start, refused) {
  const kind = kindIn(item.name) && (await kindNamed(view, kindIn(item.name)));
  const form = new Form(view, await Draft.open(view, `edit/${view.parameters.get("refused")}/${item.name}`), start, fingerprint(start));
  if (kind && !form.fields.hasFile) useRecordControls(form, kind, false);
  const conflict = el("div", { id: "conflict" });
  const showConflict = () => show(conflict, own.body
    ? notice("warning", "This item changed meanwhile", "It now says:", bodyElement(own.body, item.name), captionElement(own.body.type),
      particulars(own, view.status().place), "Yours is still below. Save puts it in place of this.")
    : notice("warning", "This item is deleted", "Save brings it back, with what is below."));
  if (!own.body || form.fields.base !== fingerprint(own)) showConflict();

  open(view, form, [el("h1", {}, "Edit ", title(item)), conflict], {
    leave: itemLink(item),
    about: () => aboutAfterEdit(item, form, refused),
    async target(content) {
      // If the item cannot be read just now, the write's condition guards it.
      const seen = own;
      own = await latestOwn(view, item.name, 0).catch((error) => (expected(error), seen));
      if (fingerprint(own) === fingerprint(seen)) return { name: item.name, over: own.over, ...(own.body && !refused && form.leavesPlaceOpen(content) && { place: undefined }) };
      if (own.body && !refused) form.follow(own);
      showConflict();
      scrollTo(0, 0);
      return "Look at what changed, then save again.";
    },
    onSaved: () => refused && send(`/v1/outbox/${refused.id}`, {}, { method: "DELETE" }).catch(expected),
  });
}

/**
 * An edited follow-up stays about the same version. One that went by its age has to say which, since the edit makes it young.
 * @param {{owner: string, name: string}} item @param {Form} form @param {QueuedWrite} [refused]
 */
async function aboutAfterEdit(item, form, refused) {
  const { start } = form;
  const original = parseFollowUp(item.name);
  const said = parameter(start.body?.type ?? "", "about");
  if (!original || (start.body && aboutOf(start.body) !== undefined) || (!refused && form.changesOnlyUrgency())) return said;
  if (refused?.follows_queued) return "0"; // its record may never have been saved
  const { record, followUps } = await threadOf(original);
  const followUp = followUps.find((one) => (refused ? one.queued?.id === refused.id : keyOf(entryIn(one)) === keyOf(item) && one.queued?.state !== "refused"));
  return followUp?.subject === "current" ? aboutFor(seenOf(record), record) : "0";
}

/** @param {QueuedWrite} write @returns {Promise<Content>} */
const contentOf = async (write) => ({ body: await queuedBody(write), place: write.place, extent: write.extent, urgent: write.urgent });

/** @param {View} view @param {string} name @param {number} [waitSeconds] @returns {Promise<Own>} */
async function latestOwn(view, name, waitSeconds) {
  const reader = new Reader(view, view.status().device, name);
  const record = await standing(reader);
  if (!record && !(await isRetired(reader))) return { over: 0 };
  if (record && "state" in record) return { ...(await contentOf(record)), over: record.idempotency_key };
  await reader.read(waitSeconds);
  if (reader.failure) throw reader.failure;
  if (!reader.got || reader.got.deleted) return { over: 0 };
  const { bytes, type, place, extent, urgent, version } = reader.got;
  return { body: { bytes, type }, place, extent, urgent, over: version };
}

/** Reports whether an own item is unlisted only because it was left to the bases. A read brings it back. @param {{owner: string, name: string}} item */
async function isRetired({ owner, name }) {
  const { items, tip } = await list({ owner, name });
  return items.length === 0 && Boolean(tip) && !writesOf(await getOutbox(), name).some((write) => write.state === "waiting");
}

/** Unlike a version, it stays the same when a queued write is saved. @param {Content} content */
const fingerprint = ({ body, place, extent, urgent }) => (body ? JSON.stringify([
  body.bytes.length, checksum(body), body.type || unknownType,
  place ? placeText(place) : "", extent ? extentText(extent) : "", Boolean(urgent),
]) : "");

/** All that an edit replaces beside the body. @param {Content} content @param {Place | null} here */
const particulars = ({ body, place, extent, urgent }, here) => table([
  ["Urgent", urgent ? "Yes" : "No"],
  ["Place", place ? `${way(here, place)} (${degrees(place)})` : "None"],
  ["Covers", extent && area(extent)],
  ["Type", body?.type.split(";")[0]],
]);

/** @param {string} name */
function nameProblem(name) {
  if (name === "" || name === "." || name === "..") return "It needs a name.";
  if (/\p{Cc}/u.test(name)) return "The name has a tab or another invisible character. Type it afresh.";
  const excess = utf8(name).length - maxNameBytes;
  return excess > 0 ? `The name is too long by up to ${count(excess, "letter")}.` : undefined;
}

/**
 * Shows a form with Save and Cancel.
 * @param {View} view @param {Form} form @param {Child[]} heading
 * @param {{leave: string, about?: () => Promise<string | undefined>, target: (content: Content) => Promise<Pick<Write, "name" | "over" | "place" | "body"> | string>, onSaved?: () => unknown}} how
 *   leave is where Cancel leads, about gives a follow-up's version, and target gives the name and condition, or why there are none
 */
function open(view, form, heading, { leave, about, target, onSaved }) {
  const outcome = el("div", { id: "outcome", role: "status" });
  form.onchange = () => show(outcome); // it was about the text as it stood
  form.element.append(actions(button("Cancel", cancel), el("button", { className: "primary" }, "Save")));
  view.root.append(el("div", {}, ...heading, reopened()), el("form", { onsubmit: (event) => (event.preventDefault(), whileDisabled(submit)) }, form.element), outcome);
  if (form.fields.sent) whileDisabled(() => settle(true));

  /** A draft brings its place and its ID along, so it must not pass for a new form. */
  function reopened() {
    const { leftAt } = form.draft;
    return leftAt !== undefined && !form.fields.sent && notice("warning", `This is your draft from ${ago(Math.max(Date.now() - leftAt, 0))}`,
      "It has not been saved. Check its place too.", actions(button("Start afresh", () => throwAway() && location.reload())));
  }

  function throwAway() {
    if (form.isTouched && !confirm("Throw away what you have typed?")) return false;
    form.draft.clear();
    return true;
  }

  function cancel() {
    if (throwAway()) location.replace(leave);
  }

  /** @returns {Promise<Write | string>} */
  async function compose() {
    const content = await form.content(await about?.());
    if (typeof content === "string") return content;
    const named = await target(content);
    return typeof named === "string" ? named : { ...content, ...named };
  }

  /** Nothing can be typed or tapped meanwhile, so a draft never has two writes in doubt. @param {() => Promise<void>} work */
  async function whileDisabled(work) {
    form.element.disabled = true;
    show(outcome, saving());
    await form.draft.keepDuring(work());
    form.element.disabled = false;
  }

  async function submit() {
    try {
      const write = await compose();
      if (typeof write === "string") return show(outcome, notSaved(write));
      form.noteSent(await newSending(view.status(), write), write);
    } catch (error) {
      return show(outcome, notSaved(expected(error).message));
    }
    await settle(false);
  }

  /** The draft keeps its write and that one's key until the outcome is known. @param {boolean} resumed it was on its way when the page was closed */
  async function settle(resumed) {
    const [{ sent }, write] = [form.fields, form.sentWrite()];
    if (!sent) return;
    const ending = write && (await save(view.status(), write, sent.sending, (state) => show(outcome, state), resumed));
    if (!write) show(outcome, unconfirmed("Look for it under Items before you save it again."));
    if (ending === "taken" || ((!write || ending === "overtaken") && (await stands(view, sent)))) {
      const saved = itemLink({ owner: view.status().device, name: sent.write.name });
      if (!view.signal.aborted) form.draft.leadsTo(saved);
      form.draft.clear();
      await onSaved?.();
      if (!view.signal.aborted) location.replace(saved);
      return;
    }
    form.noteSent();
    if (ending === "discarded") return;
    if (view.signal.aborted) alert(`${sent.write.name}\n${outcome.textContent}`);
    else if (ending === "outdated") await compose().catch(expected); // shows what changed
  }
}

/** Leaves out what the device keeps of a status whose note is edited. @param {string} type */
const givenPart = (type) => withParameter(withParameter(withParameter(type || unknownType, "saw"), "over"), "about") + parameter(type, "about");

/**
 * Where a repeat cannot tell whether a write was saved, its item can. This waits until that can be read.
 * @param {View} view @param {Sent} sent @returns {Promise<boolean>}
 */
async function stands(view, { write, type, checksum: sum }) {
  const lasting = { ...view, signal: new AbortController().signal }; // a save goes on when its view is left
  for (; ; await sleep(refreshMs)) {
    const own = await latestOwn(lasting, write.name).catch(expected);
    if (own instanceof Error) continue;
    const samePlace = write.place === undefined || (own.place && placeText(own.place)) === (write.place && placeText(write.place));
    return own.over !== write.over && own.body !== undefined && checksum(own.body) === sum && givenPart(own.body.type) === givenPart(type) &&
      own.urgent === write.urgent && samePlace;
  }
}
