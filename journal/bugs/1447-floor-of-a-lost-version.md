# 1447. A client whose floor is a lost version is refused until the next write

**Open; no fix is possible.** **Found** by a model reading the manual's limits (R3.2).

**Shows** after every holder of a version has lost its disk. A client that had read it gets `only-older`.

**Why it stays.** The owner could sign its older text above that floor. But it hears just the same if the version's holder is only out of reach. That signing would then put old text above a saved edit.
Even where the version is lost, the client would go back to older content. Refusing is right in one history, and safe in both.

**Test.** `TestAReaderOfAVersionThatIsLostWithItsCrewCanReadAgain` in `internal/lab/stories` is marked, and demands that a new write ends it.
