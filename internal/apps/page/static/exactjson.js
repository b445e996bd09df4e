// @ts-check
// Users' JSON, whose numbers may have more digits than JavaScript's. Older phones lack JSON.rawJSON, which would keep them.

/** A number as it was written. */
class Digits extends String {}

/** @param {string} text @param {RegExp} kept which numbers stay as written, if JavaScript would write them otherwise @returns {any} */
export function parseExactly(text, kept = /./) {
  JSON.parse(text); // what follows would mend some texts that are no JSON
  const mark = `digits ${Math.random()} `;
  const marked = text.replace(/"[^"\\]*(?:\\.[^"\\]*)*"|(-?\d[\d.eE+-]*)/g, (token, number) => (number && kept.test(number) && String(Number(number)) !== number ? `"${mark}${number}"` : token));
  return JSON.parse(marked, (_, value) => (typeof value === "string" && value.startsWith(mark) ? new Digits(value.slice(mark.length)) : value));
}

/** @param {unknown} value */
export function writeExactly(value) {
  const mark = `digits ${Math.random()} `;
  return JSON.stringify(value, (_, part) => (part instanceof Digits ? mark + part : part)).replace(new RegExp(`"${mark}([^"]*)"`, "g"), "$1");
}
