// @ts-check
// Parameters of a content type. The type travels with the catalog, so what it says is known where the body is out of reach.

/** The device adds a mark to an urgent version's type. @param {boolean} urgent */
export const maxTypeBytes = (urgent) => (urgent ? 124 : 127);

/** A larger body crosses the air in chunks, and is too long to show or edit as text. */
export const maxSmallBytes = 262144;

/** What a read says of an item that was saved without a type. */
export const unknownType = "application/octet-stream";

const parameters = /;\s*([\w-]+)=(?:"((?:[^"\\]|\\.)*)"|([^;\s]*))/g;

/** @param {string} type @param {"charset" | "caption" | "about" | "over" | "saw"} key */
export function parameter(type, key) {
  const found = [...type.matchAll(parameters)].find(([, name]) => name.toLowerCase() === key);
  return found && (found[2]?.replace(/\\(.)/g, "$1") ?? found[3]);
}

/** Sets a parameter, or with no value removes it. @param {string} type @param {"charset" | "caption" | "about" | "over" | "saw"} key @param {string} [value] */
export function withParameter(type, key, value = "") {
  if (value === (parameter(type, key) ?? "")) return type;
  const others = type.replace(parameters, (whole, name) => (name.toLowerCase() === key ? "" : whole)) || unknownType;
  if (value === "") return others;
  return `${others}; ${key}=${/^[\w.-]+$/.test(value) ? value : `"${value.replace(/["\\]/g, "\\$&")}"`}`;
}

/** Returns the type without parameters, if a browser can draw it. @param {string} type */
export const pictureType = (type) => /^image\/(png|jpeg|gif|webp|avif|bmp|svg\+xml)\b/i.exec(type)?.[0];
