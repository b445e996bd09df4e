# 1685. The alarm for what is too new stopped at a device with other news

**Fixed.** **Found** by a model reading the code, while planning [the new news](../news-by-owner.md). No release has it.

**Cause.** A device ignores the alarm of a neighbour that lacks old news of its own, and judges that one's quotes instead. The alarm for a message that must be understood has no quotes. So the device, and all beyond it, went on serving.

**Fix.** That alarm is also raised as the one for radios that cannot be asked, with no ceiling. Such an alarm is now taken whatever the two catalogs are. A later release can use it to pass its own doubt to devices of this one.

**Cost.** The alarm for a one-way radio of which no tally has come has no ceiling either, and so goes a little further.

**Test.** `TestTheAlarmForWhatIsTooNewReachesADeviceWithOtherNews` failed before.
