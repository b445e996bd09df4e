// @ts-check
// A text area hides a file's byte order mark and line endings, which an edit must keep.

const lineEnding = /\r\n?|\n/g;

/** @param {string} text */
export const asTyped = (text) => text.replace(lineEnding, "\n");

/** Gives an edited text the mark and the line endings of the old one. @param {string} typed @param {string} old @param {Uint8Array} oldBytes */
export function inFormOf(typed, old, oldBytes) {
  const [lines, oldLines, endings] = [typed.split("\n"), old.split(lineEnding), old.match(lineEnding) ?? []];
  let sameAtEnd = 0;
  while (sameAtEnd < Math.min(lines.length, oldLines.length) && lines.at(-1 - sameAtEnd) === oldLines.at(-1 - sameAtEnd)) sameAtEnd++;
  const ending = (/** @type {number} */ i) => endings[i < lines.length - sameAtEnd ? i : i + oldLines.length - lines.length] ?? endings.at(-1) ?? "\n";
  const mark = String(oldBytes.subarray(0, 3)) === "239,187,191" ? "\ufeff" : "";
  return mark + lines.map((line, i) => (i < lines.length - 1 ? line + ending(i) : line)).join("");
}
