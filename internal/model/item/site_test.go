package item

import "testing"

func TestANameSaysWhereItsDeviceIsAtHome(t *testing.T) {
	for device, home := range map[string]string{"ada": "", "ada@north": "north", "ada@x@north": "north", "ada@": "", "@north": "", "base@all": ""} {
		if got := HomeOf(device); got != home || !AtHome(device, home) || AtHome(device, "south") != (home == "") {
			t.Errorf("%q is at home at %q, and in the south: %t", device, got, AtHome(device, "south"))
		}
	}
}
