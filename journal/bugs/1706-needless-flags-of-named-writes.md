# 1706. Needless flags and refusals that named writes bring

**Open.** [The outside check](../outside-check-of-named-writes.md) met these. None loses data.

| Case | Meanwhile |
| --- | --- |
| A feed that connects for each event and does not report itself has up to 8 disputed markers on the page's map and in `/v1/features`. They stay after its deletion, and its emergency stays after its cancellation, however often that is sent | Begin each connection with a report, or wait 5 s before sending, or `PUT` the ending as `tak/UID` |
| `restore` cannot take over another incident's follow-up whose record is deleted, though it keeps a found victim on the board. It exits 1, and advises to restore the record | Record the victim anew |
| A record that another device of the incident has taken over gets a row for each earlier record of its ID that its first owner had marked and deleted | Cancel it |
| The released `cairn put --key KEY --overwrite` with a key that was never sent gets 428, and advises a repeat that cannot succeed | `--first-try` |
| A key with `If-None-Match: *` and no base makes a conflict over any deletion. For a record that keeps it open | Send the tip, or discard the displaced deletion |
