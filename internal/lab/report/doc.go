// Package report turns a run's records into its figures: report.json, a text
// summary and a self-contained HTML page, for one run or for a comparison.
//
// # The keys of the report
//
// All but violations and excused cover what was due from measure_from_s on. Shares run from 0 to 1. A muted or deaf
// device counts as an island, and a stopped or paused one does not.
//
//   - miss: share of reads with no whole version within read_deadline_ms.
//   - miss_large, miss_hot, miss_worst_tenth, miss_first_read: the same for items of 100 KB or more; the most-read 5%
//     of items; the worst tenth of devices; a device's first read of an item.
//   - miss_by_cause: by reason, size and the nearest current copy: one in the island points to airtime, none to
//     placement.
//   - miss_told_p50_ms, _p90_ms, _p99_ms: how long misses waited for their answer.
//   - fresh: share of reads that got the highest version saved before they began.
//   - accessible: share of reads whose island held a copy, whatever the airtime.
//   - saved_within_5s: share of the writes whose owner had a good link throughout.
//   - converge_s: longest time that a device would have served a copy while its island held a newer one.
//   - refreshed: share of outdated copies that were current within 60 s of meeting a newer version.
//   - excused_by_rule: how many findings were excused, by rule, over the whole run.
//   - four_holders: share of the saved versions that were pinned on at least four devices 10 s later, unless a newer
//     one had come.
//   - one_group: share of the run's latest versions, over ten minutes old, whose running holders end in one group.
//   - survival: counts of the latest versions whose owners are stopped at the end: those on no running device, and on
//     one. settled are those saved in the run, over three minutes before the stop.
//   - urgent: reached: share of the devices within eight good links of an urgent write's owner that held it after 5 s.
//   - refetched: share of fetched bytes that the device had evicted in the last 5 minutes.
//   - air_ledger: what became of the air.
//   - trials_by_promise: occasions on which each could have been broken. With none it is shown as not tested.
//   - violations_by_promise, violations_by_rule: how often each was broken. violation_details has the first 20 of each
//     rule.
//   - late_p99_ms, void, usage: of real processes.
//
// # The air ledger
//
// Its shares add up to 1. idle is the time in which the usual device sensed no frame. The rest is shared out as all
// senders' airtime is: to beacon, news, request and custody, and to pieces, by the first of these fates that is true
// of some device in range. The lab opens the frames itself, and leaves out riders.
//
// By what became of the piece on that device:
//
//   - backup: had the version pinned within 10 s.
//   - read: had it within 10 s, and read the item later.
//   - never-read: had it within 10 s.
//   - unfinished: lacked it, and did not get it in that time.
//   - already-held: had it before.
package report
