# 3146. The fleet called a charging battery low, a stopped base away, and a spare revoked

**The first two are fixed, and the third is open.** All are needless flags. **Found** by a model testing the operator's tools from outside, on real processes.

**The battery.** Some drivers count the current into a battery as negative, which was taken for a weak charger. The sign is now checked against the charge whenever that changes (`node/supply.go`). Until it first rises, such a battery still counts as draining. Ignoring the sign was rejected, since a weak charger would then go unnoticed for a whole percent.

**The base.** A device tells a far end of its state every 2 s, and one with nothing to hand over stops within 0.2 s. Each farewell beacon now has the links tell at once (`uplink/message.go`). That costs one early message on each link.

**The spare.** Relayed word of a device carries its name and not its key. So for a minute it cannot be told from late word of the revoked one, and believing it sooner was [3247](3247-revoked-device-passes-for-its-spare.md). Word would have to carry the key's generation. That was not tried.

**Tests.** `TestABatteryThatGainsChargeIsChargingWhateverTheCurrentsSign` and `TestADeviceWithOnlyALinkSaysThatItIsSwitchedOff`. `TestASpareThatIsNoNeighbourIsNotCalledRevoked` is marked.
