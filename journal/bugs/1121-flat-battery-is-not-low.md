# 1121. A battery at 2% is not low

**Found** by a model testing devices from outside.

**Showed** for a battery with no `capacity`, for one that says "Not charging" off the mains, and once on a weak charger.

**Cause.** `capacity` was required, and every status but "Discharging" and "Unknown" was taken for outside power.

**Fix.** The charge may also come from `energy_*`, `charge_*`, `capacity_level` or a time. A battery drains if all outside supplies are offline, or if it says "Charging" while its current is negative.
One whose percentage falls on a charger is low from 10%, until that rises.

**Cost.** A driver that gives a charging current as negative makes its device hand over needlessly while the battery is nearly empty.

**Tests.** `TestReadBattery` and `TestABatteryThatRunsDownOnItsChargerIsLow`. The fault script `flat_battery_is_not_low` holds. No real battery was tried.
