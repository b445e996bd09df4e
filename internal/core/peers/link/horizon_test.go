package link

import (
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

func TestADrownedNeighbourIsCloseAndOneAtTheEdgeIsNot(t *testing.T) {
	f := standing(0, 104, -148, -148, -148, -135)
	f.deliver = func(float64) float64 { return 0.25 }
	f.run(5 * time.Minute)
	table, judged := f.tables[0], 0
	for range 100 {
		f.run(time.Second)
		if drowned, far := table.Link(2), table.Link(6); drowned != nil && far != nil && drowned.Located && far.Located {
			if judged++; !table.Close(drowned) || table.Close(far) {
				t.Fatalf("with a horizon of %.0f m, 104 m is close: %t, and 135 m: %t", table.horizon.metres, table.Close(drowned), table.Close(far))
			}
		}
	}
	if judged == 0 {
		t.Error("the two were never heard together")
	}
}

func TestOnlyADeviceThatOthersHearIsAttended(t *testing.T) {
	places := []float64{0, 170}
	for n := range 16 {
		places = append(places, 70+float64(n))
	}
	f := standing(places...)
	f.run(time.Minute)
	table, all := f.tables[0], func(item.DeviceID) bool { return true }
	if !table.Attended(2, all) || table.Attended(2, func(item.DeviceID) bool { return false }) {
		t.Error("it does not go by the trusted neighbours that list the device")
	}
	byChance := 0
	for stranger := range item.DeviceID(1000) {
		if table.Attended(100+stranger, all) {
			byChance++
		}
	}
	if byChance > 5 {
		t.Errorf("%d of 1,000 strangers pass for attended", byChance)
	}
}

func TestANeighbourThatIsSightedOftenDoesNotPullTheHorizonIn(t *testing.T) {
	f := standing(0, 104, -148, -148, -148)
	f.deliver = func(float64) float64 { return 0.25 }
	f.run(5 * time.Minute)
	table := f.tables[0]
	for table.Link(2) == nil || !table.Link(2).Located {
		f.run(time.Second)
	}
	drowned := table.Link(2)
	for n := range time.Duration(32) {
		table.sighted(table.lastTick+n*time.Second/2, drowned, vector{east: 104}, vector{})
	}
	if !table.Close(drowned) {
		t.Errorf("it has come in to %.0f m", table.horizon.metres)
	}
}
