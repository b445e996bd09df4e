// @ts-check
// Any answer from the catalog may say that it lacks other sites' news. The frame shows that above every view, so that no view can forget to.

import { notice } from "./dom.js";

/** It outlasts the time between two answers that each wait for the base. */
const standsMs = 8000;

let last = { why: "", at: 0 };

/** @template T @param {T} answer @returns {T} */
export function noteCoverage(answer) {
  const { other_sites, cairn_other_sites } = Object(answer);
  const why = other_sites ?? cairn_other_sites;
  if (typeof why === "string") last = { why, at: performance.now() };
  return answer;
}

export function otherSitesNotice() {
  if (!last.why || performance.now() > last.at + standsMs) return false;
  return last.why === "too-many"
    ? notice("warning", "Other sites have too many items to show at once", "Some are missing or out of date. Choose a smaller area, or search.")
    : notice("warning", "No news of other sites", "Their victims, hazards and other items may be missing or out of date here.");
}
