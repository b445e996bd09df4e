# 3066. A watch from a cursor skipped versions and a deletion, with no reset

**Fixed.** **Found** by a model testing the API from outside, with `watch_from_cursor_skips_deletion`.

**Cause.** The catalog keeps only an item's latest entry, and gave that for each of its changes.

**Fix.** Where a change has been overtaken, the stream says `reset`, and goes on with the present entries, so a client that ignores it is no worse off. A watch that keeps up is not reset for edits within a second, unless a deletion lay between them.

| Option, judged on paper | Against |
| --- | --- |
| Keep the old entries, and tell of each | A device would give out versions that it knows to be superseded, and the type and place of what is deleted |
| Reset for every overtaken change | Each burst of chat would have every watcher list again, though a device is not sure to hear each version of a burst itself |

This is not bug 2464: there the watch ended on older versions, and a present entry is never older.

**Cost.** A listing for a client that was away while an item changed twice.

**Tests.** `TestAWatchThatIsBehindAnItemIsToldWhatItSkips` in `core`, and `TestAWatchSaysResetOnceWhereItSkipsAndGoesOn` in `device/api`.
