package node

import (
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
		"nonsense":          {[]string{"type=Battery capacity=lots"}, core.NoBattery},
	} {
		sys := t.TempDir()
		for n, supply := range c.supplies {
			folder := filepath.Join(sys, "class/power_supply", string(rune('A'+n)))
			if err := os.MkdirAll(folder, 0o755); err != nil {
				t.Fatal(err)
			}
			for attribute := range strings.FieldsSeq(supply) {
				file, value, _ := strings.Cut(attribute, "=")
				if err := os.WriteFile(filepath.Join(folder, file), []byte(value+"\n"), 0o644); err != nil {
					t.Fatal(err)
				}
			}
		}
		if got := readBattery(sys); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
