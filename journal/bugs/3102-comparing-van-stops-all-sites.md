# 3102. A van that restarted with no news stopped another site's reads

**Fixed.** **Found** by a model tracing the collapse of 5,009 processes.

**Showed** on real processes. A van listed 30,000 names of another site, as it does after a courier, and 25,000 had been edited since. It compared for 80 s over 64 kbit/s, and a third site refused its own notes for 42 s.

**Cause.** The base rightly does not tell a van of such edits, so every range of its far names differed, and it listed them all at 36 bytes each. A link that is comparing could not say whose news it owes, so all sites doubted all owners.

**Fix.** A comparison now leaves such ranges to [offers](../returning-links.md) of 6 bytes each, and ends within seconds. Far names that are still current cost nothing, and missed news 1.3 times its notices. The link is level after about 30 s and 290 KB, where it took 80 s and 1,084.
Apart from that, the claims of a link that is behind or comparing now spare the sites that its news cannot be about (bug 3103).

**Not chosen.** Keeping on disk how far the base has been told would not have helped here, since this van had never told it.

**Cost.** Links have four new kinds of message, which go only to a far end whose hello says that it knows them. Real processes of this build and of 68afbae6 or a91369f5 got level with no violation, with either as the base, through restarts of both ends. The radio and the folders are unchanged.

**Tests.** `TestAReturningLinkCostsLittleMoreThanItHasMissed` failed before in seven of its cases. `TestTheBaseLearnsEveryLaterVersionAmongFarNames`, `TestAnEndThatReturnsOnAnOldOrEmptyDiskGetsEverything` and `TestWhatIsOfferedIsStillOwed` show that nothing is lost or hidden.
