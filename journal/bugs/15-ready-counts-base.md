# 15. `ready` passes on copies that only base holds

**Found** by a model that checked the release from outside.

**Showed.** A pair of handhelds was told that it was ready, and left without most of 60 maps.

**Cause.** Readiness counted the radio's group, which at staging takes in everybody.

**Fix.** People name the crew once. Only members that answer a roll call count, and until then only this device.

**Tried.** Inventories count a silent holder for 15 s. [Crew](../crew.md) has the other options.

**Cost.** Crews must run `cairn crew`.

**Test.** `TestACrewIsReadyOnlyByWhatGoesWithIt`. `ready_counts_base` failed at 41fce4a, and holds now.
