package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
)

func TestReadBattery(t *testing.T) {
	const laptop = "type=Battery status=Discharging capacity=20 energy_now=10000000 power_now=20000000"
	for name, c := range map[string]struct {
		supplies []string
		want     core.Battery
	}{
		"none":              {[]string{"type=Mains online=1"}, core.NoBattery},
		"a mouse's":         {[]string{"type=Battery scope=Device status=Discharging capacity=3"}, core.NoBattery},
		"an empty bay":      {[]string{"type=Battery present=0 capacity=0"}, core.NoBattery},
		"by energy":         {[]string{laptop}, core.Battery{Percent: 20, Left: 30 * time.Minute}},
		"by charge":         {[]string{"type=Battery status=Discharging capacity=9 charge_now=100000 current_now=-600000"}, core.Battery{Percent: 9, Left: 10 * time.Minute}},
		"by its own time":   {[]string{"type=UPS status=Discharging capacity=50 time_to_empty_now=90"}, core.Battery{Percent: 50, Left: 90 * time.Second}},
		"with no rate":      {[]string{"type=Battery status=Unknown capacity=7 energy_now=5 power_now=0"}, core.Battery{Percent: 7, Left: -1}},
		"charging":          {[]string{"type=Battery status=Charging capacity=2 energy_now=1000 power_now=20000000"}, core.Battery{Percent: 2, Left: -1, Charging: true}},
		"one after another": {[]string{laptop, "type=Battery status=Full capacity=100 energy_now=50000000 power_now=0"}, core.Battery{Percent: 60, Left: 3 * time.Hour}},
		// Bugs 1120 and 1121.
		"beside a bad charger": {[]string{"type=Battery status=Discharging capacity=3", "type=USB online=0 current_max=" + failing}, core.Battery{Percent: 3, Left: -1}},
		"with a bad attribute": {[]string{"type=Battery status=Discharging capacity=" + failing + " charge_now=2 charge_full=100"}, core.Battery{Percent: 2, Left: -1}},
		"with no capacity":     {[]string{"type=Battery status=Discharging energy_now=1000000 energy_full=50000000 power_now=6000000"}, core.Battery{Percent: 2, Left: 10 * time.Minute}},
		"with only a word":     {[]string{"type=Battery status=Discharging capacity_level=Critical"}, core.Battery{Percent: 5, Left: -1}},
		"with only a time":     {[]string{"type=UPS status=Discharging time_to_empty_now=90"}, core.Battery{Percent: -1, Left: 90 * time.Second}},
		"idle off the mains":   {[]string{"type=Battery status=Not_charging capacity=2", "type=Mains online=0"}, core.Battery{Percent: 2, Left: -1}},
		"idle on the mains":    {[]string{"type=Battery status=Not_charging capacity=2", "type=Mains online=0", "type=USB online=2"}, core.Battery{Percent: 2, Left: -1, Charging: true}},
		"on a weak charger":    {[]string{"type=Battery status=Charging capacity=2 charge_now=50000 current_now=-300000", "type=USB online=1"}, core.Battery{Percent: 2, Left: 10 * time.Minute}},
	} {
		if got, unreadable := readBattery(sysWith(t, c.supplies...), trends{}); got != c.want || len(unreadable) > 0 {
			t.Errorf("%s: got %+v and cannot read %v, want %+v", name, got, unreadable, c.want)
		}
	}
}

func TestABatteryThatCannotBeReadIsARisk(t *testing.T) {
	for _, supply := range []string{"type=Battery capacity=lots", "type=Battery status=Discharging capacity=" + failing, "type=" + failing} {
		got, unreadable := readBattery(sysWith(t, supply), trends{})
		if d := (Device{unreadBatteries: unreadable}); got != core.NoBattery || len(d.batteryRisks()) != 1 {
			t.Errorf("%s: got %+v, with risks %q", supply, got, d.batteryRisks())
		}
	}
}

func TestABatteryThatGainsChargeIsChargingWhateverTheCurrentsSign(t *testing.T) { // bug 3146
	sys, seen := sysWith(t, "type=Battery status=Charging"), trends{}
	for _, reading := range []struct {
		percent, current int
		charging         bool
	}{{14, -2_800_000, false}, {17, -2_800_000, true}, {17, -2_700_000, true}, {17, 100_000, false}, {16, -100_000, false}, {17, 100_000, true}} {
		for file, value := range map[string]int{"capacity": reading.percent, "charge_now": 30_000 * reading.percent, "current_now": reading.current} {
			if err := os.WriteFile(filepath.Join(sys, "class/power_supply/A", file), fmt.Append(nil, value), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if got, _ := readBattery(sys, seen); got.Charging != reading.charging {
			t.Errorf("after %+v: got %+v", reading, got)
		}
	}
}

// failing stands for an attribute whose reading fails.
const failing = "EISDIR"

// sysWith makes a power supply class. An underscore in a value stands for a space.
func sysWith(t *testing.T, supplies ...string) (sys string) {
	sys = t.TempDir()
	for n, supply := range supplies {
		folder := filepath.Join(sys, "class/power_supply", string(rune('A'+n)))
		for attribute := range strings.FieldsSeq(supply) {
			file, value, _ := strings.Cut(attribute, "=")
			path, err := filepath.Join(folder, file), os.MkdirAll(folder, 0o755)
			if value == failing {
				err = errors.Join(err, os.Mkdir(path, 0o755))
			} else {
				err = errors.Join(err, os.WriteFile(path, []byte(strings.ReplaceAll(value, "_", " ")+"\n"), 0o644))
			}
			if err != nil {
				t.Fatal(err)
			}
		}
	}
	return sys
}
