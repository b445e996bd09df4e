// @ts-check

import { maxSmallBytes, pictureType } from "./contenttype.js";
import { size } from "./format.js";

/** @import { Body } from "./reader.js" */

const maxBodyBytes = 16 << 20;
export const maxUrgentBytes = 10240;

export const unreadable = "It is damaged, or cannot be read.";

/** @param {Blob} blob @returns {Promise<Body>} */
const bodyOf = async (blob) => ({ type: blob.type, bytes: new Uint8Array(await blob.arrayBuffer()) });

/** Returns a file as it is, with all its EXIF data, or why it cannot be attached. It fails for a damaged photo. @param {File} file @returns {Promise<Body | string>} */
export async function attached(file) {
  if (file.size > maxBodyBytes) return `It has ${size(file.size)}, and an item holds up to ${size(maxBodyBytes)}.`;
  const isPhoto = pictureType(file.type) && file.type !== "image/svg+xml"; // which makes no bitmap
  if (isPhoto) (await createImageBitmap(file)).close();
  return bodyOf(file);
}

const [previewSidePx, maxPreviewBytes, previewQuality] = [320, 8000, 0.5];

/** Returns the small JPEG that goes ahead of a large photo, if this browser can draw that. @param {Body} body @returns {Promise<Body | undefined>} */
export async function previewOf({ bytes, type }) {
  const photo = bytes.length > maxSmallBytes && (await createImageBitmap(new Blob([bytes], { type })).catch(() => undefined));
  if (!photo) return undefined;
  for (let scale = previewSidePx / Math.max(photo.width, photo.height); ; scale *= 7 / 8) {
    const canvas = new OffscreenCanvas(Math.ceil(photo.width * scale), Math.ceil(photo.height * scale));
    const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
    Object.assign(pen, { fillStyle: "white", imageSmoothingQuality: "high" }); // JPEG would turn what is transparent black
    pen.fillRect(0, 0, canvas.width, canvas.height);
    pen.drawImage(photo, 0, 0, canvas.width, canvas.height);
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: previewQuality });
    if (jpeg.size <= maxPreviewBytes) return bodyOf(jpeg);
  }
}
