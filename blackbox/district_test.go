package blackbox

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

// Bug 1630: for each version of a wiped owner, the check walked the whole district second by second.
func TestADistrictsLostCrewsAreJudgedQuickly(t *testing.T) {
	const devices, versions, wipedAt = 640, 100, 300 * second
	r := &Record{RangeM: radioRangeM, Devices: make([]string, devices), Faults: []Fault{{At: wipedAt, Kind: "kill"}, {At: wipedAt, Kind: "wipe"}}}
	for device := range devices {
		r.Tracks = append(r.Tracks, []Waypoint{{0, float64(device * 20), 0}})
	}
	c := &checker{Record: r, world: newWorld(r)}
	began := time.Now()
	for range versions {
		if c.lostWithCrew(&story{}, &version{first: &Exchange{}, write: &write{}}) {
			t.Fatal("a version was lost with a crew of which only one was wiped")
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Fatalf("it has taken %v so far", took)
		}
	}
}

func TestAPreludeWritesEveryItemAndLeavesThePlanAsItWas(t *testing.T) {
	folder := t.TempDir()
	for name, text := range map[string]string{"items.csv": "exists\n0,true\n", "scenario.json": "{}"} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	p := newPlan(Config{Crews: 2, Load: time.Minute})
	for device := range 2 * devicesPerCrew {
		p.Tracks = append(p.Tracks, []Waypoint{{0, 0, 0}, {100, float64(device), 500}})
		p.Items = append(p.Items, Item{Owner: device, Bytes: 100_000, Exists: true})
	}
	p.fault(30*second, 7, "kill")
	p.read(40*second, 7, 7, 0)
	place := placeAt(p.Tracks[7], 30*second)

	if err := p.writeItemsFirst(folder); err != nil {
		t.Fatal(err)
	}
	by := p.Faults[0].At - 30*second
	if later := placeAt(p.Tracks[7], 30*second+by); p.steps[0].at != 40*second+by || later.X != place.X || later.Y != place.Y {
		t.Errorf("the fault is %d ms later, but not the read and the movement", by)
	}
	for number, item := range p.Items {
		i := slices.IndexFunc(p.written, func(s step) bool { return s.request.Item == number })
		if item.Exists || i < 0 || p.written[i].at > by-meetingTime {
			t.Errorf("item %d is not written in the prelude", number)
		}
	}
	if text, _ := os.ReadFile(filepath.Join(folder, "items.csv")); string(text) != "exists\n0,false\n" {
		t.Errorf("the lab is given %q", text)
	}
}
