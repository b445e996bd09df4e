// @ts-check
// A layer's features as shapes on a canvas, in their own colours or by damage grade.

import { moved, offset } from "./geo.js";

/** @import { Place } from "./api.js" */
/** @import { Projection } from "./markers.js" */

/** @typedef {{type: string, coordinates?: any[], geometries?: Geometry[]}} Geometry */
/** @typedef {{geometry: Geometry | null, properties: Record<string, any>}} Feature */
/**
 * Its path and box are in metres right of and below the layer's origin.
 * @typedef {{path: Path2D, box: number[], isArea: boolean, stroke: string, widthPx: number, fill: string, opacity: number, properties: Feature["properties"]}} Shape
 */
/** @typedef {{origin: Place, shapes: Shape[], grades: string[]}} Drawing */

/** They darken with the damage, so that they can be told apart without their hues. @type {Record<string, [words: string, colour: string]>} */
export const grades = {
  destroyed: ["Destroyed", "#8b0000"], major: ["Major damage", "#f03b20"], moderate: ["Moderate damage", "#fd9d3c"],
  minor: ["Minor damage", "#ffe680"], possible: ["Possible damage", "#c9a0dc"], none: ["No damage seen", "#d3f2c9"],
};
const plain = "#1565c0";
const dotPx = 14;
const noBox = [Infinity, Infinity, -Infinity, -Infinity];
/** How far from a line or a dot the cross may be, and still pick it. */
const reachPx = 12;

/** @type {Map<unknown, string | undefined>} */
const colours = new Map();

/** Some programs leave out the #. @param {unknown} given */
function colourOf(given) {
  if (typeof given !== "string") return undefined;
  if (!colours.has(given)) colours.set(given, [given, `#${given}`].find((text) => /^#?\w+$/.test(text) && CSS.supports("color", text)));
  return colours.get(given);
}

/** @param {unknown} given @param {number} usual @param {number} least @param {number} most */
const within = (given, usual, least, most) => (typeof given === "number" ? Math.max(least, Math.min(most, given)) : usual);

/** @param {Feature["properties"]} properties @param {string} type of the geometry */
function styleOf(properties, type) {
  const graded = grades[properties.cairn_grade]?.[1];
  const [stroke, fill] = [colourOf(properties.stroke), colourOf(properties.fill) ?? graded];
  const width = properties["stroke-width"];
  if (type.endsWith("Point")) return { isArea: false, stroke: colourOf(properties["marker-color"]) ?? fill ?? plain, widthPx: dotPx, fill: "", opacity: 1 };
  if (type.endsWith("LineString")) return { isArea: false, stroke: stroke ?? graded ?? plain, widthPx: within(width, 3, 1, 10), fill: "", opacity: 1 };
  return {
    isArea: true, stroke: stroke ?? (graded ? "#000" : plain), widthPx: within(width, graded ? 0.7 : 2, 0.5, 10),
    fill: fill ?? stroke ?? plain, opacity: within(properties["fill-opacity"], graded ? 1 : 0.25, 0, graded ? 1 : 0.6), // a zone must not hide what is in it
  };
}

/** @param {Geometry | null} geometry @param {Feature["properties"]} properties @param {Place} origin @returns {Shape[]} */
function shapesOf(geometry, properties, origin) {
  if (!geometry) return [];
  const { type, coordinates = [], geometries } = geometry;
  if (geometries) return geometries.flatMap((part) => shapesOf(part, properties, origin));
  /** @type {number[][][]} */
  const lines = { Point: [[coordinates]], LineString: [coordinates] }[type] ?? (type === "MultiPoint" ? coordinates.map((point) => [point]) : coordinates.flat(Number(type === "MultiPolygon")));
  const path = new Path2D();
  let box = noBox;
  for (const line of lines) {
    line.forEach(([lon, lat], i) => {
      const [x, north] = offset(origin, { lat, lon });
      if (i === 0) path.moveTo(x, -north);
      if (i > 0 || line.length === 1) path.lineTo(x + (i ? 0 : 0.01), -north); // a dot is the round end of a short line
      box = joinBoxes(box, [x, -north, x, -north]);
    });
  }
  return [{ path, box, properties, ...styleOf(properties, type) }];
}

/** @param {Feature[]} features @param {Place} origin @returns {Drawing} */
export const drawingOf = (features, origin) => ({
  origin, shapes: features.flatMap(({ geometry, properties }) => shapesOf(geometry, properties, origin)),
  grades: [...new Set(features.map(({ properties }) => properties.cairn_grade))],
});

/** Takes a layer's metres to pixels from the middle of the map. @param {Drawing} drawing @param {Projection} project */
function matrixOf({ origin }, project) {
  const [[x, y], [right, down]] = [project(origin), project(moved(origin, 1, -1))];
  return new DOMMatrix([right - x, 0, 0, down - y, x, y]);
}

/** A box is its left, top, right and bottom. @param {number[]} a @param {number[]} b */
export const joinBoxes = (a, b) => [Math.min(a[0], b[0]), Math.min(a[1], b[1]), Math.max(a[2], b[2]), Math.max(a[3], b[3])];

/** In pixels, and with room for a dot. It is undefined if there is no shape. @param {Drawing} drawing @param {Projection} project */
export function boxAround(drawing, project) {
  const { a, d, e, f } = matrixOf(drawing, project);
  const [left, top, right, bottom] = drawing.shapes.map(({ box }) => box).reduce(joinBoxes, noBox);
  return left <= right ? [left * a + e - dotPx / 2, top * d + f - dotPx / 2, right * a + e + dotPx / 2, bottom * d + f + dotPx / 2] : undefined;
}

/** Returns the shapes that may come within so many pixels of the middle. @param {Drawing} drawing @param {DOMMatrix} matrix @param {number} acrossPx @param {number} upPx */
const near = ({ shapes }, { a, d, e, f }, acrossPx, upPx) =>
  shapes.filter(({ box }) => box[0] * a + e < acrossPx && box[2] * a + e > -acrossPx && box[1] * d + f < upPx && box[3] * d + f > -upPx);

const probe = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(1, 1).getContext("2d"));

/** Returns the shapes at the middle of the map. @param {Drawing} drawing @param {Projection} project @param {number} besidePx how far outside an area that may be */
export function atMiddle(drawing, project, besidePx) {
  const matrix = matrixOf(drawing, project);
  const { x, y } = matrix.inverse().transformPoint();
  const touches = (/** @type {Path2D} */ path, /** @type {number} */ px) =>
    px > 0 && Object.assign(probe, { lineWidth: (2 * px) / matrix.d, lineCap: "round", lineJoin: "round" }).isPointInStroke(path, x, y);
  return near(drawing, matrix, reachPx, reachPx)
    .filter(({ path, isArea }) => (isArea ? probe.isPointInPath(path, x, y, "evenodd") || touches(path, besidePx) : touches(path, reachPx)));
}

/**
 * @param {CanvasRenderingContext2D} pen with 0,0 in the middle @param {Drawing} drawing @param {Projection} project
 * @param {number[]} halfPx half the canvas's width and height @param {Shape[]} picked
 */
export function paintShapes(pen, drawing, project, halfPx, picked) {
  const matrix = matrixOf(drawing, project);
  /** @param {Shape} shape @param {string} colour @param {number} px */
  const outline = ({ path }, colour, px) => (Object.assign(pen, { globalAlpha: 1, strokeStyle: colour, lineWidth: px / matrix.d }), pen.stroke(path));
  pen.save();
  pen.transform(matrix.a, 0, 0, matrix.d, matrix.e, matrix.f);
  const shown = near(drawing, matrix, halfPx[0], halfPx[1]);
  for (const shape of shown) {
    const { box, isArea, fill, opacity, widthPx } = shape;
    const sidePx = Math.max(box[2] - box[0], box[3] - box[1]) * matrix.d;
    if (isArea) Object.assign(pen, { globalAlpha: opacity, fillStyle: fill }).fill(shape.path, "evenodd");
    if (widthPx === dotPx) outline(shape, "#000", dotPx + 3);
    // From afar, black outlines would cover the colours of the grades.
    outline(shape, isArea && sidePx < 6 ? fill : shape.stroke, isArea && sidePx < 6 ? 1 : widthPx);
  }
  for (const shape of picked.filter((one) => shown.includes(one))) {
    outline(shape, "#00e5ff", shape.widthPx + 7);
    outline(shape, shape.stroke, Math.max(shape.widthPx, 2));
  }
  pen.restore();
}
