// @ts-check
// Shows a body as a picture, as text or as a download, and never as markup.

import { maxSmallBytes, parameter, pictureType, unknownType } from "./contenttype.js";
import { button, el } from "./dom.js";
import { nameText, size } from "./format.js";
import { fieldsTable, kindIn } from "./recordfields.js";
import { takenElement } from "./taken.js";

/** @import { Body } from "./reader.js" */

/** Returns undefined unless the body is text. @param {Body} body @param {boolean} exact refuses text with bytes that cannot be shown */
export function textOf({ bytes, type }, exact = false) {
  if (pictureType(type) || bytes.length > maxSmallBytes) return undefined;
  try {
    const text = new TextDecoder(parameter(type, "charset"), { fatal: exact || !type.startsWith("text/") }).decode(bytes);
    if (text.includes("\0")) return undefined;
    // Not one letter is UTF-8, so it is most likely from an older program, whatever its type says.
    return !exact && text.includes("\ufffd") && !/[^\0-\x7f\ufffd]/.test(text) && !isUTF8(bytes) ? new TextDecoder("latin1").decode(bytes) : text;
  } catch {
    return undefined;
  }
}

/** @param {Uint8Array} bytes */
const isUTF8 = (bytes) => new TextEncoder().encode(new TextDecoder().decode(bytes)).length === bytes.length;

/** @type {WeakMap<Body, string>} */
const encoded = new WeakMap();

/** @param {Body} body */
export function base64(body) {
  const step = 8192; // a call takes only so many arguments
  const parts = () => Array.from({ length: Math.ceil(body.bytes.length / step) }, (_, i) => String.fromCharCode(...body.bytes.subarray(i * step, (i + 1) * step)));
  if (!encoded.has(body)) encoded.set(body, btoa(parts().join("")));
  return encoded.get(body);
}

/** @param {Body} body */
export const checksum = ({ bytes }) => bytes.reduce((hash, byte) => Math.imul(hash ^ byte, 16777619), 1);

/** @param {string} text */
export const fromBase64 = (text) => Uint8Array.from(atob(text), (c) => c.charCodeAt(0));

/** Unlike a blob's, a data URL's content never has this page's origin. @param {Body} body @param {string} type */
const dataURL = (body, type) => `data:${type};base64,${base64(body)}`;

/** @type {WeakMap<Uint8Array, string>} */
const blobURLs = new WeakMap();
const unused = new FinalizationRegistry(URL.revokeObjectURL);

/** A photo's data URL has megabytes, and a view is drawn again at each key. With this type a browser draws it, or else only downloads it. @param {Body} body */
function blobURL({ bytes }) {
  if (!blobURLs.has(bytes)) {
    const url = URL.createObjectURL(new Blob([bytes], { type: unknownType }));
    blobURLs.set(bytes, url);
    unused.register(bytes, url);
  }
  return blobURLs.get(bytes);
}

/** @param {string} type */
export function captionElement(type) {
  const caption = parameter(type, "caption");
  return caption && el("p", { className: "caption" }, nameText(caption));
}

/** @type {WeakSet<Body>} */
const zoomed = new WeakSet();

/** @param {Body} body @param {string} name */
export function bodyElement(body, name) {
  const text = textOf(body);
  if (text !== undefined) return text !== "" && ((kindIn(name) && fieldsTable(text)) || el("pre", { className: "text" }, text));
  const picture = pictureType(body.type);
  if (!picture) {
    const download = () => el("a", { href: blobURL(body), download: name.split("/").at(-1) }).click();
    return el("p", {}, button(`Download (${size(body.bytes.length)})`, download));
  }
  return el("div", {}, takenElement(body), el("div", { className: "picture" }, el("img", {
    src: /svg/i.test(picture) ? dataURL(body, picture) : blobURL(body), alt: name, title: "Tap to zoom", className: zoomed.has(body) ? "zoomed" : "",
    onclick({ target }) {
      if (/** @type {HTMLElement} */ (target).classList.toggle("zoomed")) zoomed.add(body);
      else zoomed.delete(body);
    },
  })));
}
