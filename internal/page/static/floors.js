// @ts-check
// The highest version of each item that this browser has seen, by incident.

/** @param {string} incident @param {string} owner @param {string} name */
const key = (incident, owner, name) => `floor/${incident}/${owner}/${name}`;

/** Stands in when the browser's storage is full. @type {Map<string, number>} */
const unstored = new Map();

/**
 * Lifts an item's floor to at least version, and returns the floor.
 * @param {string} incident @param {string} owner @param {string} name
 */
export function raiseFloor(incident, owner, name, version = 0) {
  const at = key(incident, owner, name);
  const floor = Math.max(Number(localStorage.getItem(at)) || 0, unstored.get(at) ?? 0);
  if (version <= floor) return floor;
  try {
    localStorage.setItem(at, String(version));
  } catch {
    unstored.set(at, version);
  }
  return version;
}
