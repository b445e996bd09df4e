# 466. A holder with a damaged log announces a false conflict

**Found** by the search, on seed 44018655.

**Showed** for 2 s, on every device, after a backup whose disk had failed earlier restarted on a damaged log. The owner's disk was whole.

**Cause.** The backup had taken a version that was already outdated, and set it aside. It told nobody in that run, but its failing card kept the file. The start found it displaced, and told of it at once.

**Fix.** A holder that starts with a displaced body of which it has no notice first asks its neighbours for a successor's commit, for the usual 10 s. A true conflict that a crash has left untold is told that much later.

**Wrong guess.** That the body was still pending at the start, under a torn copy of its successor. Asking in that case did not mend the seed.

**Test.** `TestABodyThatAStartFindsSetAsideAndUntoldIsNoConflictYet` in `internal/custody` failed before, as did the seed.
