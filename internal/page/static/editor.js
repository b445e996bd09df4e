// @ts-check
// The form for a new item, an edit or a follow-up.

import { expected, getOutbox, lookUp } from "./api.js";
import { fitted, maxBodyBytes } from "./attachment.js";
import { textOf } from "./body.js";
import { actions, button, el, notice, show } from "./dom.js";
import { link, nameText, size } from "./format.js";
import { queuedBody } from "./outbox.js";
import { Reader, whyUnreachable } from "./reader.js";
import { followUpPrefix } from "./rows.js";
import { nameTaken, notSaved, save } from "./writer.js";

/** @import { Place } from "./api.js" */
/** @import { View } from "./live.js" */
/** @import { Body } from "./reader.js" */
/** @import { Write } from "./writer.js" */

/**
 * What the form starts from. original makes it a follow-up, and body an edit. over is as in Write.
 * @typedef {{title: string, name?: string, original?: {owner: string, name: string}, body?: Body, place?: Place | null, over?: number}} Start
 */

const plainText = "text/plain; charset=utf-8";
const commonFollowUps = ["evacuated", "searched", "cleared", "still there"];

/** @param {View} view */
export const writeView = (view) => form(view, { title: "Write an item", over: 0 });

/** @param {View} view */
export async function followUpView(view) {
  const original = { owner: view.parameters.get("owner") ?? "", name: view.parameters.get("name") ?? "" };
  const listed = await lookUp(original.owner, original.name).catch(expected);
  form(view, { title: "Add a follow-up", original, place: listed instanceof Error ? null : listed?.place, over: 0 });
}

/** @param {View} view */
export async function editView(view) {
  show(view.root, notice("plain", "Fetching…"));
  const start = await latestOwn(view, view.parameters.get("name") ?? "").catch((error) => expected(error).message);
  show(view.root, typeof start === "string" && notice("warning", "This item cannot be edited now", start));
  if (typeof start !== "string") form(view, start);
}

/** Returns the last thing written under a name, or why it cannot be had. @param {View} view @param {string} name @returns {Promise<Start | string>} */
async function latestOwn(view, name) {
  const waiting = await lastWaiting(name);
  if (waiting) return { title: "Edit", name, body: await queuedBody(waiting), place: waiting.place };
  const reader = new Reader(view, view.status().device, name);
  const [listed] = await Promise.all([lookUp(reader.owner, name), reader.read()]);
  if (reader.failure) return whyUnreachable(reader.failure);
  return reader.got && !reader.got.deleted ? { title: "Edit", name, body: reader.got, place: listed?.place, over: reader.got.version } : "It is deleted.";
}

/** @param {string} name */
const lastWaiting = async (name) => (await getOutbox()).filter((write) => write.name === name && write.state === "waiting").at(-1);

/** A queued write's condition is tested only once a neighbour appears, and the person should know now. @param {string} name */
async function isTaken(name) {
  const waiting = await lastWaiting(name);
  return waiting ? !waiting.delete : (await lookUp("me", name)) !== undefined;
}

/** @param {View} view @param {Start} start */
function form(view, start) {
  const { original } = start;
  const oldText = start.body && textOf(start.body, true)?.replace(/\r\n?/g, "\n"); // as a text area gives it back
  // A draft outlasts a reload or a look at another item, but not a newer version.
  const draftKey = `draft/${view.status().incident_id}/${location.hash}/${start.over}`;
  const draft = JSON.parse(sessionStorage.getItem(draftKey) ?? "{}");
  const name = el("input", {
    id: "name", required: true, value: start.name ?? draft.name ?? "", readOnly: start.name !== undefined,
    autocapitalize: "none", autocomplete: "off", placeholder: original ? "" : "block7/victims",
  });
  const text = el("textarea", { id: "text", rows: 6, dir: "auto", value: draft.text ?? oldText ?? "" });
  const file = el("input", { id: "file", type: "file" });
  const here = el("input", { id: "here", type: "checkbox", checked: !start.body && !start.place });
  const outcome = el("div", { id: "outcome", role: "status" });
  function keepDraft() {
    show(outcome); // it was about the text as it stood
    sessionStorage.setItem(draftKey, JSON.stringify({ name: name.value, text: text.value }));
  }
  const fields = el("fieldset", { oninput: keepDraft },
    el("label", {}, original ? "In a few words, which everyone sees in the list" : "Name", name),
    original && actions(...commonFollowUps.map((words) => button(words, () => ((name.value = words), keepDraft())))),
    (!start.body || oldText !== undefined) && el("label", {}, original ? "Details, if any" : "Text", text),
    el("label", {}, start.body ? "Replace it with a photo or file" : "Or a photo or file", file),
    el("label", { className: "choice" }, here, "It is about where I am now", !view.status().place && " (no position yet)"),
    actions(el("button", { className: "primary" }, "Save")));
  view.root.append(el("h1", {}, start.title), original ? el("p", {}, "To ", el("b", {}, nameText(original.name)), ", by ", nameText(original.owner)) : "",
    el("form", { onsubmit: (event) => (event.preventDefault(), submit()) }, fields), outcome);

  /** Returns the write, or why there is none. @returns {Promise<Write | string>} */
  async function compose() {
    const typed = start.name ?? name.value.trim();
    if (typed === "" || typed === "." || typed === "..") return "It needs a name.";
    if (original && typed.includes("/")) return "These few words cannot hold a slash.";
    const full = original ? followUpPrefix(original.owner, original.name) + typed : typed;
    const common = { name: full, over: start.over, place: (here.checked && view.status().place) || start.place };
    if (start.over === 0 && (await isTaken(full))) return nameTaken;
    const chosen = file.files?.[0];
    if (chosen) {
      if (text.value !== "" && text.value !== oldText) return "An item is either text or a file. Clear the text, and add it as a follow-up afterwards.";
      const body = await fitted(chosen);
      return body ? { ...common, body, type: body.type } : `This file has ${size(chosen.size)}, and an item holds up to ${size(maxBodyBytes)}.`;
    }
    if (start.body && (oldText === undefined || text.value === oldText)) return { ...common, body: new Blob([start.body.bytes]), type: start.body.type };
    return { ...common, body: new Blob([text.value]), type: start.body?.type.replace(/charset=[^;]*/i, "charset=utf-8") ?? plainText };
  }

  async function submit() {
    fields.disabled = true;
    const write = await compose().catch((error) => expected(error).message);
    if (typeof write === "string") {
      show(outcome, notSaved(write));
    } else if (await save(view.status(), write, (state) => show(outcome, state))) {
      sessionStorage.removeItem(draftKey);
      if (!view.signal.aborted) location.replace(link("item", { owner: view.status().device, name: write.name }));
    } else if (view.signal.aborted) {
      alert(`${write.name}\n${outcome.innerText}`);
    }
    fields.disabled = false;
  }
}
