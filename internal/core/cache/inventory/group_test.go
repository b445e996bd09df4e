package inventory

import (
	"testing"

	"example.com/cairn/internal/model/item"
)

const catalogItems, commonItems = 2000, 400

// crewAndStranger returns members who know one another's holdings: the first commonItems, and one more each.
func crewAndStranger() (crew []*device, stranger *device) {
	const members, strangerID = 5, 99
	stranger = newDevice(strangerID, catalogItems)
	stranger.GroupOf = func(item.DeviceID) uint32 { return 7 }
	for id := range item.DeviceID(members) {
		d := newDevice(3*id+1, catalogItems).hold(commonItems + int(id))
		d.Member = func(id item.DeviceID) bool { return id != strangerID }
		for n := range commonItems {
			d.hold(n)
		}
		crew = append(crew, d)
	}
	for _, to := range crew {
		for _, from := range crew {
			if from != to {
				from.tell(to, 0)
			}
		}
	}
	for _, to := range crew {
		stranger.tell(to, 0)
	}
	return crew, stranger
}

// beacon delivers one that has room for only some of the pages.
func (d *device) beacon(t *testing.T, to *device) *Neighbour {
	d.credit = 1 - beaconBytes/2
	d.SendPages(0)
	if d.deliver(to); to.Of(d.id).known == 1<<pages-1 {
		t.Fatal("one beacon brought every page")
	}
	return to.Of(d.id)
}

func TestATypicalMemberIsKnownFromItsFirstBeacon(t *testing.T) {
	crew, stranger := crewAndStranger()
	crew[0].tell(stranger, 0)
	second := crew[1].beacon(t, stranger)
	for n := range catalogItems {
		i := stranger.index(n)
		if second.Holds(i) != crew[1].Holds(crew[1].index(n)) || !second.Knows(stranger.Store.Entry(i).Key) {
			t.Fatalf("item %d is wrong or unknown", n)
		}
	}
}

func TestNothingIsPresumedOfAMemberThatIsUnlikeTheOthers(t *testing.T) {
	crew, stranger := crewAndStranger()
	crew[0].tell(stranger, 0)
	newcomer := crew[1]
	for n := range commonItems {
		newcomer.held.set(newcomer.index(n), false)
		newcomer.hold(catalogItems - 1 - n)
	}
	told := newcomer.beacon(t, stranger)
	for n := range commonItems {
		if told.Holds(stranger.index(n)) {
			t.Fatalf("it is taken to hold item %d", n)
		}
	}
}

func TestAGroupIsNotPresumedToHaveANewVersion(t *testing.T) {
	crew, stranger := crewAndStranger()
	crew[0].tell(stranger, 0)
	const edited = commonItems / 8
	for n := range edited {
		stranger.Superseded(stranger.index(n))
		crew[1].held.set(crew[1].index(n), false)
	}
	second := crew[1].beacon(t, stranger)
	for n := range edited {
		if second.Holds(stranger.index(n)) {
			t.Fatalf("it is taken to hold the new version of item %d", n)
		}
	}
}
