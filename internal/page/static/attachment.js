// @ts-check

import { maxSmallBytes, pictureType } from "./contenttype.js";
import { size } from "./format.js";
import { withTaken } from "./taken.js";

/** @import { Body } from "./reader.js" */

const maxBodyBytes = 16 << 20;
export const maxUrgentBytes = 10240;

export const unreadable = "It is damaged, or cannot be read.";

/** @param {Blob} blob @returns {Promise<Body>} */
const bodyOf = async (blob) => ({ type: blob.type, bytes: new Uint8Array(await blob.arrayBuffer()) });

const longestSidePx = 2048;
const shrinkStep = 0.8;
const jpegQuality = 0.75;

/**
 * Returns a file as it is if it fits in an item, and a photo shrunk until it takes seconds of the air, not minutes.
 * Otherwise it says why the file cannot be attached.
 * @param {File} file
 * @param {string} [taken] the date that a shrunk photo keeps
 * @returns {Promise<Body | string>}
 */
export async function fitted(file, taken) {
  const isPhoto = pictureType(file.type) && file.type !== "image/svg+xml"; // which makes no bitmap
  const photo = await createImageBitmap(file).catch(() => undefined);
  if (isPhoto && !photo) return unreadable;
  if (file.size <= (photo ? maxSmallBytes : maxBodyBytes)) return bodyOf(file);
  if (!photo) return `It has ${size(file.size)}, and an item holds up to ${size(maxBodyBytes)}.`;
  for (let scale = Math.min(1, longestSidePx / Math.max(photo.width, photo.height)); ; scale *= shrinkStep) {
    const canvas = new OffscreenCanvas(Math.ceil(photo.width * scale), Math.ceil(photo.height * scale));
    const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
    pen.fillStyle = "white"; // JPEG would turn what is transparent black
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.drawImage(photo, 0, 0, canvas.width, canvas.height);
    const jpeg = withTaken(await canvas.convertToBlob({ type: "image/jpeg", quality: jpegQuality }), taken);
    if (jpeg.size <= maxSmallBytes) return bodyOf(jpeg);
  }
}
