// @ts-check
/** @import {Device, Holdings, Layout, Point} from "./types.js" */
import { blankPen } from "./dom.js";
import { Groups } from "./groups.js";

const ink = "#1b2430";
const grey = "#b4bbc4";
const pickPixels = 14;
const dragPixels = 4;
const maxZoom = 40;

/** The district on a canvas, which can be dragged, zoomed and clicked. */
export class DistrictMap {
  /** @type {Device[]} */ devices = [];
  /** @type {Holdings | null} */ holdings = null;
  groups = new Groups();
  chosen = -1;
  zoom = 1;
  /** The point in the middle of the canvas, in metres. */
  centre = { x: 0, y: 0 };

  /** @param {HTMLElement} canvas @param {HTMLElement} fitButton @param {Layout} layout @param {(device: number) => void} choose */
  constructor(canvas, fitButton, layout, choose) {
    this.canvas = canvas;
    this.fitButton = fitButton;
    this.layout = layout;
    fitButton.onclick = () => this.fit();
    canvas.addEventListener("wheel", (event) => this.wheel(event), { passive: false });
    let dragged = 0;
    canvas.onpointerdown = () => (dragged = 0);
    canvas.onpointermove = (event) => {
      canvas.style.cursor = this.deviceAt(event) < 0 ? "" : "pointer";
      if (event.buttons && (dragged += Math.hypot(event.movementX, event.movementY)) > dragPixels) {
        this.pan(-event.movementX, -event.movementY);
      }
    };
    canvas.onclick = (event) => dragged <= dragPixels && choose(this.deviceAt(event));
    this.fit();
  }

  fit() {
    const [west, south, east, north] = this.layout.bounds;
    this.centre = { x: (west + east) / 2, y: (south + north) / 2 };
    this.zoom = 1;
    this.fitButton.hidden = true;
    this.draw();
  }

  /** @param {number} right @param {number} down in pixels */
  pan(right, down) {
    this.centre = { x: this.centre.x + right / this.scale, y: this.centre.y - down / this.scale };
    this.fitButton.hidden = false;
    this.draw();
  }

  /** Zooms about the pointer.
   * @param {WheelEvent} event */
  wheel(event) {
    event.preventDefault();
    const before = this.zoom;
    this.zoom = Math.min(Math.max(before * Math.exp(-event.deltaY / 400), 1), maxZoom);
    const growth = this.zoom / before - 1;
    this.pan(growth * (event.offsetX - this.canvas.clientWidth / 2), growth * (event.offsetY - this.canvas.clientHeight / 2));
  }

  /** Pixels to the metre. */
  get scale() {
    const [west, south, east, north] = this.layout.bounds;
    const rim = 1.5 * this.layout.link_m;
    return this.zoom * Math.min(this.canvas.clientWidth / (east - west + rim), this.canvas.clientHeight / (north - south + rim));
  }

  /** @returns {(metres: Point) => Point} */
  projection() {
    const { scale, centre } = this;
    const { clientWidth, clientHeight } = this.canvas;
    return (p) => ({ x: clientWidth / 2 + (p.x - centre.x) * scale, y: clientHeight / 2 - (p.y - centre.y) * scale });
  }

  /** @param {MouseEvent} event @returns {number} the nearest device within reach, or -1 */
  deviceAt(event) {
    const away = this.devices.map(this.projection()).map((p) => Math.hypot(p.x - event.offsetX, p.y - event.offsetY));
    return away.indexOf(away.reduce((least, pixels) => Math.min(least, pixels), pickPixels));
  }

  draw() {
    const pen = blankPen(this.canvas);
    const project = this.projection();
    const at = this.devices.map(project);
    const dot = Math.min(Math.max(4 * this.scale, 2.5), 6);
    this.drawIslands(pen, at);
    if (this.holdings) {
      this.drawHolders(pen, at, dot, this.holdings);
      if (this.holdings.place) drawCross(pen, project(this.holdings.place), 8, "#c2352b");
    } else {
      this.drawTraffic(pen, at, dot);
      this.drawGroups(pen, at, dot, project);
    }
    if (at[this.chosen]) {
      drawRing(pen, at[this.chosen], dot + 4, ink);
      pen.setLineDash([4, 4]);
      drawRing(pen, at[this.chosen], this.layout.link_m * this.scale, "#6b7480");
    }
    this.drawRuler(pen);
  }

  /** Discs of half a good link touch exactly when their devices are linked, so each island is one patch.
   * @param {CanvasRenderingContext2D} pen @param {Point[]} at */
  drawIslands(pen, at) {
    const radius = (this.layout.link_m / 2) * this.scale;
    this.devices.forEach((d, i) => d.state === "running" && drawDisc(pen, at[i], radius + 1, "#a9bbd1"));
    this.devices.forEach((d, i) => d.state === "running" && drawDisc(pen, at[i], radius, "#e4ecf6"));
  }

  /** Lines join each group's members to its middle, which tells groups apart where colours run out.
   * @param {CanvasRenderingContext2D} pen @param {Point[]} at @param {number} dot @param {(metres: Point) => Point} project */
  drawGroups(pen, at, dot, project) {
    const groups = this.groups.follow(this.devices);
    this.devices.forEach((d, i) => {
      const group = d.members > 1 ? groups.get(d.group) : undefined;
      if (group) drawLine(pen, at[i], project(group.middle), `${group.colour}66`);
      drawDevice(pen, at[i], dot, d.state, group?.colour ?? "#6b7480");
    });
  }

  /** A halo's area is the sender's share of the channel.
   * @param {CanvasRenderingContext2D} pen @param {Point[]} at @param {number} dot */
  drawTraffic(pen, at, dot) {
    const channel = this.layout.settings.radio.bits_per_s / 8;
    const full = Math.min((this.layout.link_m / 2) * this.scale, 60);
    this.devices.forEach((d, i) => drawDisc(pen, at[i], Math.hypot(dot, full * Math.sqrt(d.sent / channel)), "#f5a62355"));
  }

  /** @param {CanvasRenderingContext2D} pen @param {Point[]} at @param {number} dot @param {Holdings} holdings */
  drawHolders(pen, at, dot, { holders }) {
    this.devices.forEach((d, i) => drawDevice(pen, at[i], dot * 0.7, d.state, grey));
    for (const { device, version, role } of holders.toReversed()) {
      const current = version === holders[0].version && role !== "retired";
      drawDevice(pen, at[device], dot * 1.2, this.devices[device].state, current ? "#12805c" : "#d97706");
    }
    for (const { device, role } of holders) {
      if (role === "owner" || role === "backup") drawRing(pen, at[device], dot * 1.2 + 2, ink);
    }
  }

  /** @param {CanvasRenderingContext2D} pen */
  drawRuler(pen) {
    const metres = 10 ** Math.floor(Math.log10(250 / this.scale));
    pen.fillStyle = "#55606e";
    pen.fillRect(16, 26, metres * this.scale, 2);
    pen.fillText(`${metres} m`, 16, 20);
  }
}

/** @param {CanvasRenderingContext2D} pen @param {Point} at @param {number} radius @param {string} state @param {string} colour */
function drawDevice(pen, at, radius, state, colour) {
  if (state === "running") drawDisc(pen, at, radius, colour);
  else if (state === "stopped") drawCross(pen, at, radius + 1, ink);
  else drawRing(pen, at, radius, colour);
}

/** @param {CanvasRenderingContext2D} pen @param {Point} at @param {number} radius @param {string} colour */
function drawDisc(pen, at, radius, colour) {
  pen.beginPath();
  pen.arc(at.x, at.y, radius, 0, 2 * Math.PI);
  pen.fillStyle = colour;
  pen.fill();
}

/** @param {CanvasRenderingContext2D} pen @param {Point} at @param {number} radius @param {string} colour */
function drawRing(pen, at, radius, colour) {
  pen.beginPath();
  pen.arc(at.x, at.y, radius, 0, 2 * Math.PI);
  pen.strokeStyle = colour;
  pen.lineWidth = 1.5;
  pen.stroke();
}

/** @param {CanvasRenderingContext2D} pen @param {Point} from @param {Point} to @param {string} colour */
function drawLine(pen, from, to, colour) {
  pen.beginPath();
  pen.moveTo(from.x, from.y);
  pen.lineTo(to.x, to.y);
  pen.strokeStyle = colour;
  pen.lineWidth = 1;
  pen.stroke();
}

/** @param {CanvasRenderingContext2D} pen @param {Point} at @param {number} arm @param {string} colour */
function drawCross(pen, at, arm, colour) {
  pen.beginPath();
  for (const side of [-arm, arm]) {
    pen.moveTo(at.x - side, at.y - arm);
    pen.lineTo(at.x + side, at.y + arm);
  }
  pen.strokeStyle = colour;
  pen.lineWidth = 2;
  pen.stroke();
}
