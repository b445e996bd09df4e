# 1342. A crew that hears a louder radio refuses current notes

**Fixed.** **Found** by a model testing the fix of [bug 1322](1322-holder-hears-only-others.md) from outside. b5f928ba does not have it.

**Showed** when a crew hears a van that hears only its own mate, and has three other items more. From about 55 s on, all who hear it refused the items of absent owners as `catching-up`. No radio is broken.

**Cause.** The crew cannot ask which items the van has more of, so it doubted them all.

**Fix.** Every third beacon has a tally unasked, and only the lots that it does not clear are doubted. A lot is cleared if it is as it has once been here, so edits that only the van lacks cast no doubt (`news/owners.go`).

**Cost.** 138 bytes in every third beacon, which is under 0.1% of the air by the beacons' pace. Frames are of format 11. As with any stuck news, doubt takes in a 32nd of the owners for each that differs.

**A regression.** A model testing this from outside found that a restarted device refused a note of which the van only lacked the edit. It no longer knew how that lot had been.
A tally now also has its catalog's highest version, and nothing from that up is doubted. `TestALouderRadioThatIsOnlyBehindStopsNoReadOfALaterEditAfterARestart` failed before.
To such a device the tally looks just like that of a van with an edit of one of that lot's lower versions. So it shows the open lots to its neighbours, and any that remembers them so clears them (`news/second_look.go`). That matters more since the doubt has an alarm.
`TestAMateClearsWhatARestartedDeviceCannotOfALouderRadio` failed before. If no neighbour remembers either, those versions are still refused: nothing then tells the two vans apart.

**Tests.** `TestALouderRadioWithOtherNewsStopsNoCurrentRead` failed before. `TestALouderRadioThatLacksAnEditDoesNotStopItsReads` has the crew ahead.
