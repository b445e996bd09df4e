// @ts-check

/**
 * Lets the ages in an answer go on with this browser's clock, so that none stands still while the device is silent.
 * @template {object} Aged @param {Aged} aged @param {(keyof Aged)[]} keys of its milliseconds @returns {Aged}
 */
export function ageing(aged, ...keys) {
  const at = Date.now();
  for (const key of keys) {
    const ms = aged[key];
    // In whole seconds, so that a sort sees one order.
    if (typeof ms === "number") Object.defineProperty(aged, key, { get: () => ms + 1000 * Math.max(Math.floor((Date.now() - at) / 1000), 0) });
  }
  return aged;
}
