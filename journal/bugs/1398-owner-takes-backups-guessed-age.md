# 1398. An owner takes its backup's guess for an age that it has measured

**Fixed.** **Found** by `lab search --order`, as `wrong-age` on seed 65004479.

**Showed.** A backup lost power just as it had stored a write, and came back with a slow clock. All devices then gave that version an age that was 20 s short, marked as a lower bound. Its owner had run throughout.

**Cause.** The owner learned of the save from the backup's news, with that one's age. It announced its own only for a version that the catalog lacked.

**Fix.** The owner's measured age replaces a guessed one in its catalog. The others get it as they get any better age.

**Cost.** None.

**Test.** `TestAnOwnerKeepsTheAgeThatItHasMeasuredForAnUnconfirmedWrite` in the stories.
