// @ts-check
// Keeps what is on the screen up to date. Ages and holdings change without any
// event, so the page asks again every few seconds, and only while it is visible.

import { expected } from "./api.js";

/** @import { Status } from "./api.js" */

/**
 * What a view is given. status is always the latest, and signal fires when the person leaves the view.
 * @typedef {{root: HTMLElement, parameters: URLSearchParams, status: () => Status, signal: AbortSignal}} View
 */

export const refreshMs = 2000;

/** After this long without word of its owner, an item may well have changed unseen. */
export const oldMs = 30 * 60_000;

/** The address of the view that is open. */
export let remembered = "";

/** Puts a view's choices where Back and a reload find them. @param {string} address @param {object} [state] what is too long for an address */
export function remember(address, state) {
  history.replaceState({ ...history.state, ...state }, "", address);
  remembered = location.hash;
}

/** @param {number} ms */
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/**
 * Calls refresh now and every few seconds until signal fires, never twice at once.
 * It outlasts a silent device, which the top of the page reports.
 * @param {AbortSignal} signal
 * @param {() => Promise<void>} refresh
 * @returns {() => void} asks for a refresh at once
 */
export function keepFresh(signal, refresh) {
  let running = false;
  let again = false;
  async function now() {
    again = true;
    if (running) return;
    for (running = true; again && !signal.aborted; ) {
      again = false;
      await refresh().catch(expected).catch(reportError);
    }
    running = false;
  }
  const ifVisible = () => void (document.hidden || running || now());
  const timer = setInterval(ifVisible, refreshMs);
  document.addEventListener("visibilitychange", ifVisible, { signal });
  signal.addEventListener("abort", () => clearInterval(timer));
  queueMicrotask(now);
  return now;
}
