# 2132: the bases did not take over from a crew with one writer

**Found** by an outside check on real processes. The writer kept no backups, so it never counted as short of room. Its partners let go, it placed those versions again, and its writes were then refused.

**Fix.** A device also asks once what it shares with a neighbour is a third of that one's free room, or a write was held back. `TestTwoBasesTakeOverFromTheOnlyWriterOfACrew` failed at its 66th write, and now saves all 250.
