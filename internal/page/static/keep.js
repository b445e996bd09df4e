// @ts-check
// Keeping items on the device ahead of need.

import { expected, getKeeps, send } from "./api.js";
import { actions, button, el, notice, show } from "./dom.js";
import { count, nameText, size } from "./format.js";
import { keepFresh } from "./live.js";
import { parseFollowUp } from "./rows.js";

/** @import { Kept } from "./api.js" */
/** @import { View } from "./live.js" */

/** An item's block is its name up to the last slash. @param {string} name @returns {string} */
function blockOf(name) {
  const original = parseFollowUp(name);
  return original ? blockOf(original.name) : name.slice(0, name.lastIndexOf("/") + 1) || name;
}

/**
 * Shows the progress of what is kept.
 * @param {View} view
 * @param {string} [name] narrows that to one item, and offers to keep its block
 */
export function keeps(view, name) {
  const section = el("section", { id: "keeps" });
  let failure = "";

  /** @param {"PUT" | "DELETE"} method @param {string} prefix */
  async function change(method, prefix) {
    failure = await send("/v1/keep", { prefix }, { method }).then(() => "", (error) => expected(error).message);
    refresh();
  }

  const refresh = keepFresh(view.signal, async () => {
    const kept = (await getKeeps()).filter(({ prefix }) => name?.startsWith(prefix) ?? true);
    const offer = (/** @type {string} */ block) => el("div", {},
      el("p", {}, "Fetch everything that starts with ", el("b", {}, nameText(block)), " now, and keep it up to date."),
      actions(button("Keep this block on my device", () => change("PUT", block))));
    show(section,
      el("h2", {}, name && kept.length === 0 ? "Keep it for later" : "Kept on this device"),
      failure && notice("warning", "That did not work", failure),
      el("ul", {}, ...kept.map((k) => el("li", {}, ...progress(k), actions(button("Stop keeping", () => change("DELETE", k.prefix)))))),
      kept.length === 0 && (name ? offer(blockOf(name)) : el("p", {}, "No block is kept. Open an item to keep its block.")));
  });
  return section;
}

/** @param {Kept} kept */
function progress({ prefix, items, held_items, bytes, held_bytes }) {
  const complete = held_items === items;
  return [
    el("strong", {}, nameText(prefix || "Everything")),
    el("progress", { max: bytes + items || 1, value: held_bytes + held_items }),
    el("p", {}, `${held_items} of ${count(items, "item")} here, ${size(held_bytes)} of ${size(bytes)}.`, !complete && " The rest comes as it gets in reach."),
  ];
}
