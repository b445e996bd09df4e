// @ts-check
// The map. The page runs this file, causes.js and chart.js as one script.

/**
 * @typedef {{second: number, kind: string, device: number}} Fault
 * @typedef {{devices: number, step: number, width: number, height: number, unitM: number,
 *   rangeM: number, frames: string, faults: Fault[]}} Scene
 */

const INK = "#525c6a";
const GOOD_SHARE = 0.7; // of the range, below which a link is good
const OFF_AIR = -2; // in place of an island

/** Steps of the golden angle keep any number of colours apart. @param {number} n */
function colour(n) {
  return `oklch(0.6 0.16 ${255 + n * 137.5})`;
}

/** Clears a canvas, sized to the screen's pixels. @param {HTMLCanvasElement} canvas */
function blank(canvas) {
  const width = canvas.clientWidth, height = canvas.clientHeight;
  canvas.width = width * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  pen.scale(devicePixelRatio, devicePixelRatio);
  pen.font = "12px system-ui, sans-serif";
  return { pen, width, height };
}

/** @param {CanvasRenderingContext2D} pen @param {string} style @param {number[][]} points */
function stroke(pen, style, points) {
  pen.strokeStyle = style;
  pen.beginPath();
  for (const [x, y] of points) pen.lineTo(x, y);
  pen.stroke();
}

/** @param {CanvasRenderingContext2D} pen @param {string} style @param {number[][]} points @param {number} radius */
function discs(pen, style, points, radius) {
  pen.fillStyle = style;
  for (const [x, y] of points) {
    pen.beginPath();
    pen.arc(x, y, radius, 0, 2 * Math.PI);
    pen.fill();
  }
}

/** Returns, frame after frame, every device's x, then y, then island. @param {Scene} scene */
async function unpack(scene) {
  const packed = new Blob([Uint8Array.from(atob(scene.frames), (c) => c.charCodeAt(0))]);
  const bytes = await new Response(packed.stream().pipeThrough(new DecompressionStream("gzip"))).arrayBuffer();
  const values = new Int16Array(bytes), frame = 3 * scene.devices;
  for (let i = frame; i < values.length; i++) values[i] += values[i - frame];
  return values;
}

/** @param {HTMLCanvasElement} canvas @param {Scene} scene @param {Int16Array} values @param {number} second */
function drawMap(canvas, scene, values, second) {
  const { pen, width, height } = blank(canvas);
  const n = scene.devices, last = values.length / (3 * n) - 1, margin = 10, ruler = 20;
  const place = Math.min(second / scene.step, last), part = place % 1;
  const before = Math.floor(place) * 3 * n, after = Math.ceil(place) * 3 * n;
  const range = scene.rangeM / scene.unitM;
  const scale = Math.min((width - 2 * margin) / (scene.width + range), (height - ruler - 2 * margin) / (scene.height + range));
  const between = (/** @type {number} */ i) => values[before + i] * (1 - part) + values[after + i] * part;
  const stopped = /** @type {number[][]} */ ([]), running = /** @type {number[][]} */ ([]), offAir = /** @type {number[][]} */ ([]);
  for (let device = 0; device < n; device++) {
    const x = width / 2 + (between(device) - scene.width / 2) * scale;
    const y = (height - ruler) / 2 - (between(n + device) - scene.height / 2) * scale;
    const island = values[(part < 0.5 ? before : after) + 2 * n + device];
    (island === OFF_AIR ? offAir : island < 0 ? stopped : running).push([x, y]);
  }
  // Discs of half a good link touch when their devices are linked, so each island is one patch.
  const half = (GOOD_SHARE * range * scale) / 2;
  discs(pen, "#a9bbd1", running, half + 1);
  discs(pen, "#e4ecf6", running, half);
  discs(pen, "#2563b0", running, n > 200 ? 1.5 : 3);
  discs(pen, "#000", offAir, 5);
  discs(pen, "#fff", offAir, 3.5);
  for (const [x, y] of stopped) {
    stroke(pen, "#000", [[x - 4, y - 4], [x + 4, y + 4]]);
    stroke(pen, "#000", [[x - 4, y + 4], [x + 4, y - 4]]);
  }
  const end = margin + range * scale;
  stroke(pen, INK, [[margin, height - 6], [margin, height - 2], [end, height - 2], [end, height - 6]]);
  pen.fillStyle = INK;
  pen.fillText(`radio range, ${scene.rangeM} m`, margin, height - 9);
}
