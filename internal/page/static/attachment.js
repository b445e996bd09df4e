// @ts-check

/** @import { Body } from "./reader.js" */

export const maxBodyBytes = 262144;
export const maxUrgentBytes = 10240;

/** @param {Blob} blob @returns {Promise<Body>} */
const bodyOf = async (blob) => ({ type: blob.type, bytes: new Uint8Array(await blob.arrayBuffer()) });

const longestSidePx = 2048;
const shrinkStep = 0.8;
const jpegQuality = 0.75;

/**
 * Returns a file as it is if it fits in an item, and a photo shrunk until it does.
 * @param {File} file
 * @returns {Promise<Body | undefined>} undefined if it is too large and no picture
 */
export async function fitted(file) {
  if (file.size <= maxBodyBytes) return bodyOf(file);
  const photo = await createImageBitmap(file).catch(() => undefined);
  if (!photo) return undefined;
  for (let scale = Math.min(1, longestSidePx / Math.max(photo.width, photo.height)); ; scale *= shrinkStep) {
    const canvas = new OffscreenCanvas(Math.ceil(photo.width * scale), Math.ceil(photo.height * scale));
    const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
    pen.fillStyle = "white"; // JPEG would turn what is transparent black
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.drawImage(photo, 0, 0, canvas.width, canvas.height);
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: jpegQuality });
    if (jpeg.size <= maxBodyBytes) return bodyOf(jpeg);
  }
}
