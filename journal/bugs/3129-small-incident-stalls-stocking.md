# 3129. Stocking took minutes while an incident fitted a handheld

**Fixed.** **Found** by a model testing networks from outside, on real processes.

**Showed** beside a base that knew the names of 1,500 notes and lacked their bodies. A handheld with room for everything waited minutes for 80 maps that the base had.

**Cause.** A device with room for all fills itself as a base does. `stock` returned early for it, and so never withdrew the asks that its base could not meet. Each kept its place until it lapsed.

**Fix** (`uplink/stock.go`). Those asks are withdrawn on any device at camp. Nothing else was tried.

**Cost.** On the LAN, such a device asks for the missing notes sooner, and withdraws each.

**Test.** `TestWhatTheBaseLacksHoldsUpNoDeviceThatHasRoomForAll`.
