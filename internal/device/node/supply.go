package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"example.com/cairn/internal/core"
)

// supply is the folder of one device of Linux's power supply class. Every attribute is optional, and drivers fail some
// with all kinds of errors, so each is read alone. The usual library gives up the whole class at the first.
type supply string

func (s supply) read(attribute string) (string, error) {
	data, err := os.ReadFile(filepath.Join(string(s), attribute))
	return strings.TrimSpace(string(data)), err
}

// text is empty for an attribute that cannot be read.
func (s supply) text(attribute string) string {
	text, _ := s.read(attribute)
	return text
}

// number returns the first of some attributes that has one.
func (s supply) number(attributes ...string) (n int64, known bool) {
	for _, attribute := range attributes {
		if n, err := strconv.ParseInt(s.text(attribute), 10, 64); err == nil {
			return n, true
		}
	}
	return 0, false
}

// levels stand for the words of a gauge that gives no figure.
var levels = map[string]int64{"Critical": 5, "Low": 10, "Normal": 55, "High": 70, "Full": 100}

func (s supply) percent() (percent int64, known bool) {
	if percent, known = s.number("capacity"); known {
		return percent, true
	}
	for _, unit := range []string{"energy", "charge"} {
		now, known := s.number(unit+"_now", unit+"_avg")
		full, _ := s.number(unit+"_full", unit+"_full_design")
		if empty, _ := s.number(unit+"_empty", unit+"_empty_design"); known && full > empty {
			return 100 * (now - empty) / (full - empty), true
		}
	}
	percent, known = levels[s.text("capacity_level")]
	return percent, known
}

// flow returns what is stored and its rate of change: in µWh and µW, or in µAh and µA. Drivers differ in the rate's sign.
func (s supply) flow() (stored, rate int64) {
	if stored, known := s.number("energy_now"); known {
		rate, _ = s.number("power_avg", "power_now")
		return stored, rate
	}
	stored, _ = s.number("charge_now")
	rate, _ = s.number("current_avg", "current_now")
	return stored, rate
}

// trend is what a battery's last readings have shown while it was charging.
type trend struct {
	level    int64
	inverted bool // its driver counts the current into the battery as negative
}

type trends map[supply]trend

// drains reports whether a battery that is said to be charging loses charge, as on a weak charger.
// A negative rate means that, unless the charge has been seen to rise with one.
func (all trends) drains(s supply, level, rate int64) bool {
	t, known := all[s]
	if known && level != t.level && rate != 0 {
		t.inverted = (level > t.level) == (rate < 0)
	}
	all[s] = trend{level, t.inverted}
	return rate != 0 && (rate < 0) != t.inverted
}

// readBattery takes the machine's batteries for one. A laptop with two drains them in turn. It names those that it cannot read.
func readBattery(sys string, seen trends) (b core.Battery, unreadable []string) {
	folder := filepath.Join(sys, "class/power_supply")
	entries, err := os.ReadDir(folder)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return core.NoBattery, []string{folder}
	}
	var batteries []supply
	var online, offline bool
	for _, entry := range entries {
		s := supply(filepath.Join(folder, entry.Name()))
		switch kind, err := s.read("type"); {
		case s.text("scope") == "Device": // such as a mouse
		case kind == "Battery" || kind == "UPS":
			if s.text("present") != "0" {
				batteries = append(batteries, s)
			}
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			unreadable = append(unreadable, string(s))
		default:
			state, known := s.number("online")
			online, offline = online || state > 0, offline || known && state == 0
		}
	}
	b, mute := sumBatteries(batteries, offline && !online, seen)
	return b, append(unreadable, mute...)
}

// sumBatteries is told whether all outside power is known to be off.
func sumBatteries(batteries []supply, unplugged bool, seen trends) (b core.Battery, unreadable []string) {
	var count, percents, stored, drain, seconds int64
	var draining, charging bool
	for _, s := range batteries {
		percent, known := s.percent()
		if known {
			count, percents = count+1, percents+min(max(percent, 0), 100)
		}
		amount, rate := s.flow()
		own, timed := s.number("time_to_empty_avg", "time_to_empty_now")
		if !known && !timed && (amount == 0 || rate == 0) {
			unreadable = append(unreadable, string(s))
		}
		status := s.text("status")
		if status != "Charging" {
			delete(seen, s)
		}
		switch {
		case status == "Discharging", unplugged && status != "Charging", status == "Charging" && seen.drains(s, cmp.Or(amount, percent), rate):
			draining, drain, seconds = true, drain+max(rate, -rate), cmp.Or(own, seconds)
		case status == "Charging", status == "Full", status == "Not charging":
			charging = true
		}
		stored += amount
	}
	b = core.NoBattery
	if count > 0 {
		b.Percent, b.Charging = int(percents/count), charging && !draining
	}
	if stored > 0 && drain > 0 {
		seconds = max(stored*3600/drain, 1)
	}
	if seconds > 0 {
		b.Left = time.Duration(min(seconds, int64(core.MaxBatteryLeft/time.Second))) * time.Second
	}
	return b, unreadable
}
