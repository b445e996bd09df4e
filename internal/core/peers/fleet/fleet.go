// Package fleet judges what one device has heard of all the others, and puts the worst first. What is unknown never looks well.
package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
)

// noList is the one risk of a view that is no fault, since only the command post's devices are given the list.
const noList = `This device has no list of the enrolled devices, so those that it has never heard of are missing here. "cairn fleet --incident DIR" gives it one.`

// Device is what is known of one device.
type Device struct {
	Name                    string
	Self, Enrolled, Revoked bool   // Revoked is false once a replacement has been heard of
	StoodDownBy             uint32 // the number of the last order that has said that its crew has gone home, or 0

	Heard, EverHeard bool // of, since this device started; at all
	Ago              time.Duration
	AgoAtLeast       bool
	Silence          presence.Silence
	LostDisk         bool // lately

	Place           item.Place
	PlaceAgo        time.Duration
	PlaceAgoAtLeast bool
	Battery         int // percent, when it was last heard of
	HasBattery      bool
	Release         int // 0 if it is unknown

	Vitals      presence.Vitals
	VitalsAgo   time.Duration
	VitalsNoted bool // they were heard before this device started

	// Judge fills these in.
	State State    // that of its worst risk
	Risks []string // the worst first
}

// Charging reports whether it was last known to be on outside power.
func (d *Device) Charging() bool { return d.Vitals.Signs&presence.Charging != 0 }

// Fleet is one device's view of them all.
type Fleet struct {
	Devices []Device
	Running time.Duration // since that device started
	Alone   bool          // it has no neighbour, and no link is up

	Risks []string // Judge's doubts of the view itself
	Usual []string // those of them that a sound handheld has too
}

// Judge gives each device its risks, and sorts the worst first.
func (f *Fleet) Judge() {
	latest, enrolled := 0, 0
	for at := range f.Devices {
		d := &f.Devices[at]
		if d.Release == 0 && d.tellsItsState() {
			d.Release = int(d.Vitals.Release)
		}
		if latest = max(latest, d.Release); d.Enrolled {
			enrolled++
		}
	}
	for at := range f.Devices {
		d := &f.Devices[at]
		risks := append(d.risksOfWord(), d.risksOfState(latest)...)
		slices.SortStableFunc(risks, func(a, b risk) int { return cmp.Compare(a.state, b.state) })
		d.State, d.Risks = Well, make([]string, len(risks))
		for n, r := range risks {
			d.State, d.Risks[n] = min(d.State, r.state), r.sentence
		}
	}
	slices.SortFunc(f.Devices, func(a, b Device) int {
		return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(b.atStake(), a.atStake()), cmp.Compare(a.Name, b.Name))
	})
	if f.Risks = f.risksOfView(enrolled); enrolled == 0 {
		f.Usual = []string{noList}
	}
}

// atStake counts the writes and versions that may be on a device alone.
func (d *Device) atStake() uint64 { return uint64(d.Vitals.Queued) + uint64(d.Vitals.OnlyHere) }

func (f *Fleet) risksOfView(enrolled int) (risks []string) {
	if f.Alone {
		risks = append(risks, "This device hears no other, by radio or by link, so the silence of the others may be its own fault.")
	}
	if f.Running < presence.MostPatience && slices.ContainsFunc(f.Devices, func(d Device) bool { return d.State == Unheard }) {
		risks = append(risks, "This device has lately started, and word of far devices takes some minutes to come.")
	}
	switch {
	case enrolled == 0:
		risks = append(risks, noList)
	case enrolled < len(f.Devices):
		risks = append(risks, fmt.Sprintf(`The list of enrolled devices is out of date, and lacks at least %d. "cairn fleet --incident DIR" renews it.`, len(f.Devices)-enrolled))
	}
	return risks
}
