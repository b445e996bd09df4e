# 1006. On a full card a write evicts all bundled thirds, and still fails

**Found** by a model testing holders from outside.

**Showed** as a 504 after 0.17 s for a write of 20 KB, which had cost all 1,200 thirds. Their bundles were still on the card.

**Cause**, from the code. Eviction counted bytes, but a bundle's blocks come free only once its last member has gone or moved. Each failed try evicted more, before the disk had followed the last.
A third also first became a copy, for which a bundle's member needs a file of its own.

**Fix.** On a full disk a third is removed at once. An eviction has its bundles rewritten at once, and no more is evicted until that has ended (`store/reclaim.go`).
Members that stay need room to move to, so a folder with pinned bundles keeps a file of 72 KB in reserve. That also lets a full card erase a deleted member.

**Cost.** Those 72 KB.

**Test.** `TestBundledThirdsGiveWayOnAFullCard`, on a simulated card that counts blocks. The fault script `full_card_cannot_evict_bundled_thirds` holds.
