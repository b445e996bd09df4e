// @ts-check
/** @import {Device, Point} from "./types.js" */

/** One for each crew of the largest demo, the most distinct first. */
const palette = [
  "#1f6fd0", "#d62f2f", "#17923f", "#8a3fc7", "#e07b00", "#00a3a3", "#e040a0", "#7a4a1e",
  "#14286e", "#9aa300", "#7a0c3c", "#0b5346", "#6fa8ff", "#f2857d", "#58d068", "#111111",
];

/** @typedef {{middle: Point, colour: string}} Group */

/** Gives each group a colour, which it keeps for as long as it lasts. */
export class Groups {
  /** @type {Map<number, Group>} */ known = new Map();

  /** @param {Device[]} devices */
  follow(devices) {
    const present = Map.groupBy(devices.filter((d) => d.members > 1), (d) => d.group);
    for (const name of this.known.keys()) if (!present.has(name)) this.known.delete(name);
    for (const [name, members] of present) {
      const middle = { x: mean(members.map((d) => d.x)), y: mean(members.map((d) => d.y)) };
      this.known.set(name, { middle, colour: this.known.get(name)?.colour ?? this.colourAt(middle) });
    }
    return this.known;
  }

  /** Returns a colour that no group has, or else the one whose nearest group is furthest away.
   * @param {Point} at */
  colourAt(at) {
    const groups = [...this.known.values()];
    const away = palette.map((colour) =>
      Math.min(...groups.filter((g) => g.colour === colour).map((g) => Math.hypot(g.middle.x - at.x, g.middle.y - at.y))),
    );
    return palette[away.indexOf(Math.max(...away))];
  }
}

/** @param {number[]} values */
const mean = (values) => values.reduce((sum, value) => sum + value) / values.length;
