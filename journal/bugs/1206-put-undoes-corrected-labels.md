# 1206. `put` undoes a colleague's corrected place, caption and urgency

**Found** by a model testing the clients from outside.

**Showed** when a user ran their first command again, after a colleague had corrected those and kept the text.

**Cause.** A write could pass an unseen one that had the same body.

**Fix.** It must also have the same type, place and extent, and the same urgency unless `--urgent` is given.

**Test.** `seen.txtar` in `cmd/cairn`.
