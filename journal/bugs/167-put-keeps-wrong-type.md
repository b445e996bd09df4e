# 167. `put` keeps the earlier content type for a body of another kind or charset

**Found** by a model testing the commands and the page from outside.

**Showed** as a note saved as SVG, which no page showed, and as UTF-8 marked as Latin-1.

**Cause.** It compared only what `net/http` detects, which is plain text for all of these.

**Fix.** Markup and JSON are kinds of their own, and a type is not kept if it names another charset for a body in UTF-8.

**Cost.** None known.

**Test.** `edits.txtar` in `cmd/cairn`. It failed before the fix.
