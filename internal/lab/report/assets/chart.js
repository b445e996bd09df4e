// @ts-check
// The chart of miss and islands, and the controls that it shares with the map.

/**
 * @typedef {{label: string, colour: number, reads: number[], misses: number[], causes: Record<string, Record<string, number[]>>}} Line
 * @typedef {{seed: number, measureFrom: number, causeStep: number, islands: number[], lines: Line[], scene: Scene | null}} Seed
 * @typedef {{from: number, to: number}} Period
 */

const LEFT = 40, RIGHT = 8;
const PLAY_SECONDS = 60; // how long the whole run takes to replay

/** Returns each second's miss in percent, over a window around it. @param {Line} line @param {number} window */
function smooth(line, window) {
  return line.reads.map((_, second) => {
    let reads = 0, misses = 0;
    const first = second - (window >> 1);
    for (let i = Math.max(first, 0); i < Math.min(first + window, line.reads.length); i++) {
      reads += line.reads[i];
      misses += line.misses[i];
    }
    return reads ? (100 * misses) / reads : NaN;
  });
}

/** @param {number} second */
function clock(second) {
  return `${Math.floor(second / 60)}:${String(Math.floor(second % 60)).padStart(2, "0")}`;
}

/** Returns the first of the steps that covers a span in so many ticks. @param {number} span @param {number} ticks @param {number[]} steps */
function tickStep(span, ticks, steps) {
  return steps.find((step) => step * ticks >= span) ?? Math.ceil(span / ticks);
}

/**
 * @param {HTMLCanvasElement} canvas @param {Seed} seed @param {number[][]} misses one series for each line
 * @param {Period} view @param {number} now @param {Period} chosen
 */
function drawChart(canvas, seed, misses, { from, to }, now, chosen) {
  const { pen, width, height } = blank(canvas);
  const x = (/** @type {number} */ second) => LEFT + ((second - from) / (to - from)) * (width - LEFT - RIGHT);
  const top = 20, split = Math.round(height * 0.64), bottom = height - 24;

  /** @param {string} title @param {string} unit @param {number[][]} series @param {string[]} styles @param {number} y0 @param {number} y1 @param {number} ticks */
  function plot(title, unit, series, styles, y0, y1, ticks) {
    const shown = series.map((values) => values.slice(from, to + 1));
    const highest = shown.flat().reduce((most, value) => (value > most ? value : most), 1);
    const step = tickStep(highest, ticks, [1, 2, 5, 10, 20, 50, 100, 200, 500]), limit = Math.ceil(highest / step) * step;
    const y = (/** @type {number} */ value) => y1 - (value / limit) * (y1 - y0);
    if (seed.measureFrom > from) {
      pen.fillStyle = "#f1f2f4";
      pen.fillRect(LEFT, y0, x(Math.min(seed.measureFrom, to)) - LEFT, y1 - y0);
    }
    pen.fillStyle = INK;
    pen.textAlign = "right";
    for (let value = 0; value <= limit; value += step) {
      stroke(pen, "#dde1e6", [[LEFT, y(value)], [width - RIGHT, y(value)]]);
      pen.fillText(value + unit, LEFT - 5, y(value) + 4);
    }
    pen.textAlign = "left";
    pen.fillText(title, LEFT, y0 - 7);
    pen.lineWidth = 1.5;
    shown.forEach((values, i) => stroke(pen, styles[i], values.map((value, s) => [x(from + s), y(value)])));
    pen.lineWidth = 1;
  }

  const faults = seed.scene?.faults ?? [];
  plot(seed.measureFrom > from ? "Miss (grey: not scored)" : "Miss", "%", misses, seed.lines.map((line) => colour(line.colour)), top, split - 28, 5);
  plot(faults.length ? "Islands (red ticks: faults)" : "Islands", "", [seed.islands], [INK], split, bottom, 3);
  for (const { second } of faults) {
    if (second >= from && second <= to) stroke(pen, "#b3261e", [[x(second), bottom], [x(second), bottom + 6]]);
  }
  pen.textAlign = "center";
  const step = tickStep(to - from, width / 70, [1, 5, 10, 30, 60, 120, 300, 600, 1800, 3600]);
  for (let second = Math.ceil(from / step) * step; second <= to; second += step) {
    pen.fillText(clock(second), Math.min(x(second), width - 18), height - 5);
  }
  const left = x(Math.max(chosen.from, from));
  pen.fillStyle = "#2563b01f";
  pen.fillRect(left, top, x(Math.min(chosen.to, to)) - left, bottom - top);
  stroke(pen, "#1b2430", [[x(now), top], [x(now), bottom]]);
}

/** @param {string} text @param {number} [hue] */
function key(text, hue) {
  const span = document.createElement("span");
  span.textContent = text;
  if (hue !== undefined) span.style.setProperty("--hue", String(hue));
  return span;
}

/** Brings one section's chart and map to life. @param {Element} player */
function attach(player) {
  const find = (/** @type {string} */ selector) => /** @type {any} */ (player.querySelector(selector));
  /** @type {Seed[]} */
  const seeds = JSON.parse(find("script").textContent);
  const chart = find(".chart"), slider = find(".time"), play = find(".play");
  let seed = seeds[0], view = { from: 0, to: 1 }, now = seed.measureFrom, animation = 0;
  /** @type {number[][]} */
  let misses = [];
  /** @type {Int16Array | null} */
  let frames = null;

  /** @param {number} second */
  function show(second) {
    if (misses.length < seed.lines.length) return; // load shows it when it is done
    const end = Math.max(seed.islands.length - 1, 1), span = Math.min(Number(find(".span").value) || end, end);
    slider.max = end;
    slider.value = now = Math.min(Math.max(second, 0), end);
    if (now < view.from || now > view.to || view.to - view.from !== span || view.to > end) {
      const from = Math.round(Math.min(Math.max(now - span / 2, 0), end - span));
      view = { from, to: from + span };
    }
    const period = periodAt(seed, now, Number(find(".window").value));
    drawChart(chart, seed, misses, view, now, period);
    find(".period").textContent = `Why reads missed from ${clock(period.from)} to ${clock(Math.min(period.to, end))}`;
    find(".causes").replaceChildren(...causeTables(seed, period));
    if (seed.scene && frames) drawMap(find(".map"), seed.scene, frames, now);
    const at = Math.round(now);
    find(".readout").replaceChildren(
      key(`At ${clock(at)}`),
      key(`islands: ${seed.islands[at] ?? 0}`),
      ...seed.lines.map((line, i) => key(`${line.label}: ${misses[i][at] >= 0 ? misses[i][at].toFixed(1) + "%" : "no reads"}`, line.colour)),
      ...(seed.scene?.faults ?? []).filter((f) => Math.abs(f.second - at) <= 2).slice(0, 4).map((f) => key(`${f.kind} device ${f.device}`)),
    );
  }

  async function load() {
    const chosen = seeds[find(".seed").selectedIndex];
    frames = chosen.scene && (await unpack(chosen.scene));
    seed = chosen;
    misses = seed.lines.map((line) => smooth(line, Number(find(".window").value)));
    find(".map-panel").hidden = !seed.scene;
    show(now);
  }

  function stop() {
    cancelAnimationFrame(animation);
    animation = 0;
    play.textContent = "Play";
  }

  function start() {
    const began = performance.now(), first = now < Number(slider.max) ? now : 0, speed = (view.to - view.from) / PLAY_SECONDS;
    play.textContent = "Pause";
    (function step() {
      show(first + ((performance.now() - began) / 1000) * speed);
      if (now < Number(slider.max)) animation = requestAnimationFrame(step);
      else stop();
    })();
  }

  play.onclick = () => (animation ? stop() : start());
  slider.oninput = () => {
    stop();
    show(Number(slider.value));
  };
  chart.onpointerdown = chart.onpointermove = (/** @type {PointerEvent} */ event) => {
    if (!event.buttons) return;
    stop();
    const share = Math.min(Math.max((event.offsetX - LEFT) / (chart.clientWidth - LEFT - RIGHT), 0), 1);
    show(view.from + share * (view.to - view.from));
  };
  for (const select of player.querySelectorAll("select")) select.onchange = load;
  load().then(() => new ResizeObserver(() => show(now)).observe(player));
}

document.querySelectorAll(".player").forEach(attach);
