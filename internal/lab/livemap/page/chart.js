// @ts-check
/** @import {Second} from "./types.js" */
import { blankPen, minutes } from "./dom.js";

const missColour = "#c2352b";
const islandColour = "#2563b0";
const margin = { left: 48, right: 40, top: 28, bottom: 24 };
const smoothingSeconds = 5;

/** Sums the reads of a stretch of time.
 * @param {Second[]} seconds */
export const total = (seconds) =>
  seconds.reduce((sum, s) => ({ reads: sum.reads + s.reads, missed: sum.missed + s.missed }), { reads: 0, missed: 0 });

/** Draws miss and the count of islands over time.
 * @param {HTMLElement} canvas @param {Second[]} seconds @param {number} length of the run */
export function drawChart(canvas, seconds, length) {
  const pen = blankPen(canvas);
  const width = canvas.clientWidth - margin.left - margin.right;
  const height = canvas.clientHeight - margin.top - margin.bottom;
  const span = Math.max(length, seconds.length);
  const mostIslands = 4 * Math.ceil(seconds.reduce((most, s) => Math.max(most, s.islands), 1) / 4);
  const x = (/** @type {number} */ second) => margin.left + (width * second) / span;
  const y = (/** @type {number} */ share) => margin.top + height * (1 - share);
  /** @param {string} text @param {number} left @param {number} top @param {string} colour @param {CanvasTextAlign} align */
  const label = (text, left, top, colour, align) => {
    pen.fillStyle = colour;
    pen.textAlign = align;
    pen.fillText(text, left, top);
  };
  for (const share of [0, 0.25, 0.5, 0.75, 1]) {
    pen.fillStyle = "#e6e9ed";
    pen.fillRect(margin.left, y(share), width, 1);
    label(`${100 * share}%`, margin.left - 6, y(share) + 4, missColour, "right");
    label(`${mostIslands * share}`, x(span) + 6, y(share) + 4, islandColour, "left");
    label(minutes(Math.round(span * share)), x(span * share), y(0) + 17, "#55606e", "center");
  }
  label("Miss: reads with no answer in time", margin.left, 17, missColour, "left");
  label("Islands", x(span), 17, islandColour, "right");

  /** @param {string} colour @param {(second: number) => number} shareAt NaN where there is no figure */
  const curve = (colour, shareAt) => {
    pen.beginPath();
    seconds.forEach((_, second) => pen.lineTo(x(second), y(shareAt(second))));
    pen.strokeStyle = colour;
    pen.lineWidth = 2;
    pen.stroke();
  };
  curve(islandColour, (second) => seconds[second].islands / mostIslands || NaN);
  curve(missColour, (second) => {
    const { reads, missed } = total(seconds.slice(Math.max(second + 1 - smoothingSeconds, 0), second + 1));
    return seconds[second].reads ? missed / reads : NaN;
  });
}
