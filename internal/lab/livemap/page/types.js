// @ts-check
/**
 * @typedef {{x: number, y: number}} Point
 * @typedef {Point & {state: string, island: number, group: number, members: number, sent: number}} Device
 * @typedef {{reads: number, missed: number, islands: number}} Second
 * @typedef {{second: number, islands: number, held_bytes: number, devices: Device[] | null, from: number, seconds: Second[] | null, finished: boolean}} State
 * @typedef {{name: string, seconds: number, radio: {bits_per_s: number, range_m: number}}} Settings
 * @typedef {{settings: Settings, link_m: number, picture: string, bounds: number[], devices: {name: string, url: string, part: number}[]}} Layout
 * @typedef {{item: number, name: string, bytes: number, reads: number, missed: number, holders: number, versions: number}} ItemRow
 * @typedef {{device: number, version: number, role: string}} Holder
 * @typedef {{item: ItemRow, holders: Holder[], place?: Point}} Holdings
 */
export {};
