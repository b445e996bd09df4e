package presence

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/cairn/internal/model/item"
)

func TestASightingIsPassedOnCloselyAndNeverYounger(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		place := item.PlaceAt(rapid.Float64Range(-90, 90).Draw(t, "lat"), rapid.Float64Range(-180, 180).Draw(t, "lon"))
		charge := rapid.IntRange(0, 100).Draw(t, "charge")
		placedAt := time.Duration(rapid.IntRange(0, 60_000).Draw(t, "ms")) * time.Millisecond
		a, b, c := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1)
		a.Own.SetPlace(placedAt, place)
		a.Own.SetBattery(charge, true)
		tell(a, b, time.Minute, true)
		tell(b, c, 5*time.Minute, true)
		got := c.Sighting(ada)
		if percent, known := got.Battery(); !known || percent != charge {
			t.Errorf("the battery has %d%%, %v", percent, known)
		}
		if off := got.Place().MetresFrom(place); !got.Place().Known || off > 2.1 {
			t.Errorf("%v is %.1f m off", got.Place(), off)
		}
		if got.PlacedAt > placedAt || got.PlacedAt < placedAt-8*time.Second {
			t.Errorf("a place of %v is said to be of %v", placedAt, got.PlacedAt)
		}
	})
}

func TestTheLastPlaceOutlastsARestartWithoutAFixAndOlderWord(t *testing.T) {
	a, b, c := newTable("ada", 1), newTable("ben", 1), newTable("cleo", 1)
	gate, cellar := item.PlaceAt(53.54, 9.98), item.PlaceAt(53.55, 9.99)
	a.Own.SetPlace(time.Minute, gate)
	tell(a, b, time.Minute, true)
	a.Own.SetPlace(2*time.Minute, cellar)
	tell(a, c, 2*time.Minute, true)
	a.Own = Sighting{}
	tell(a, c, 3*time.Minute, true)
	tell(b, c, 4*time.Minute, true)
	if got := c.Sighting(ada); got.Place().MetresFrom(cellar) > 3 || got.PlacedAt > 2*time.Minute {
		t.Errorf("ada was last seen at %v, at %v", got.Place(), got.PlacedAt)
	}
}

func TestADeviceTellsItsPlaceAtOnceOnlyIfItHasMoved(t *testing.T) {
	a, b := newTable("ada", 1), newTable("ben", 1)
	for n, beacon := range []struct {
		lat  float64
		told bool
	}{{53.54, true}, {53.54003, false}, {53.541, true}, {53.541, false}, {53.541, true}} {
		now := time.Duration(n+1) * time.Minute
		a.Own.SetPlace(now, item.PlaceAt(beacon.lat, 9.98))
		tell(a, b, now, true)
		if told := b.Sighting(ada).PlacedAt > now-10*time.Second; told != beacon.told {
			t.Errorf("beacon %d had the place: %v", n, told)
		}
	}
}
