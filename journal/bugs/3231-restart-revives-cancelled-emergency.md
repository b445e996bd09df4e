# 3231. Switching all devices off brought back a cancelled TAK emergency

**Fixed.** **Found** by a model testing TAK from outside. A phone raises an emergency at one device, and cancels it at another beyond a split. After the merge it is over everywhere, and after a night off it is back, as a dispute.

**Cause.** A client's word replaces its own unseen one only by measured ages. That was judged anew each time, and once all have been off no age is measured.

**Fix.** Within 2 s of seeing that, the later word's device stores it again with the earlier one's name (`nameEarlier` in `apps/tak/ages.go`). It keeps its id, its times and its age, in forms that 68afbae6 reads.

**Cost.** One more write for each such word. If its device does not hear of the earlier word before all are switched off, the two are a dispute, as they are when no device has seen their order.

**Test.** `TestWhatAPhoneHasEndedBeyondASplitStaysSoOnceAllDevicesHaveBeenOff`.
