// Package record defines what a lab run leaves behind, and writes and reads
// those files. The checker and the report work from these records alone.
//
// # The files of a run
//
// lab run and lab sim leave records, check them against the promises and write a report. cairn lab check DIR checks
// them again, and exits 1 for a broken promise, or 2 for unreadable records.
//
//   - report.html: a replay, the causes of miss at any time, airtime and the checks.
//   - report.json: the figures; it appears whole, so a script may wait for it.
//   - history.csv.gz: every operation as its client saw it.
//   - other .csv.gz, run.json: holdings, spot checks, faults, positions, airtime and the items on the air; the disks
//     and groups at the end; the settings.
//
// A row of the history has the operation's times, its outcome (down for no answer), the floor or base min, the
// version, a digest that starts the body's SHA-256, and whether a write was queued. age_ms is the answer's; for a
// write it is the client's, and 0 only if undated. A repeat has the start_ms of the first try.
package record
