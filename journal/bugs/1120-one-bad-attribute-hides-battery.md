# 1120. One unreadable attribute hides the battery

**Found** by a model testing devices from outside.

**Showed** as no battery in status, and no handover at 3%, because a charger's `current_max` failed with EINVAL.

**Cause.** The library gives up the whole power supply class at its first error, and the node dropped that error.

**Fix.** The node reads each attribute that it needs by itself (`node/supply.go`). A battery that gives no figure at all is a risk in status, unless another program tells the charge.

**Cost.** About 130 lines in place of the library's call.

**Tests.** `TestReadBattery` and `TestABatteryThatCannotBeReadIsARisk`, on folders that stand for sysfs. The fault script `one_bad_attribute_hides_battery` holds. No real battery was tried.
