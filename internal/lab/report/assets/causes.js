// @ts-check
// The causes of the misses at the chosen time.

/** Returns the whole steps that cover about so many seconds round a time. @param {Seed} seed @param {number} now @param {number} seconds */
function periodAt(seed, now, seconds) {
  const steps = Math.ceil(seconds / seed.causeStep), last = Math.floor((seed.islands.length - 1) / seed.causeStep);
  const first = Math.max(Math.min(Math.floor(now / seed.causeStep) - (steps >> 1), last + 1 - steps), 0);
  return { from: first * seed.causeStep, to: (first + steps) * seed.causeStep };
}

/** @param {number[]} values @param {number} from @param {number} to */
function sumOf(values, from, to) {
  return values.slice(from, to).reduce((sum, value) => sum + value, 0);
}

/** @param {HTMLTableElement} table @param {string} name @param {string} tag @param {string[]} cells */
function addRow(table, name, tag, cells) {
  const row = table.insertRow();
  row.appendChild(document.createElement("th")).textContent = name;
  for (const text of cells) row.appendChild(document.createElement(tag)).textContent = text;
}

/** Returns a table for each heading. Every cause of the run has its row, so nothing jumps as time moves. @param {Seed} seed @param {Period} period */
function causeTables({ lines, causeStep }, { from, to }) {
  const keysOf = (/** @type {object[]} */ objects) => [...new Set(objects.flatMap(Object.keys))].sort();
  return keysOf(lines.map((line) => line.causes)).map((heading) => {
    const table = document.createElement("table");
    addRow(table, heading, "th", lines.map((line) => line.label));
    for (const cause of keysOf(lines.map((line) => line.causes[heading] ?? {}))) {
      addRow(table, cause, "td", lines.map((line) => {
        const misses = sumOf(line.causes[heading]?.[cause] ?? [], from / causeStep, to / causeStep);
        return misses ? `${((100 * misses) / sumOf(line.reads, from, to)).toFixed(1)}%` : "–";
      }));
    }
    return table;
  });
}
