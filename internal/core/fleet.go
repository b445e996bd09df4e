package core

import (
	"fmt"
	"maps"
	"strconv"

	"example.com/cairn/internal/core/peers/fleet"
	"example.com/cairn/internal/core/peers/presence"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// enrolledNotes have the names that the office has given this device, so that it can miss those that it has never heard of.
const enrolledNotes = "enrolled/"

// MaxEnrolled is the most devices that one can follow.
const MaxEnrolled = presence.MaxDevices

// Fleet is all that a device knows of every device. Its Judge needs nothing more of the node.
type Fleet = fleet.Fleet

// FleetDevice is one of them.
type FleetDevice = fleet.Device

func enrolledNote(id item.DeviceID) string { return enrolledNotes + strconv.FormatUint(uint64(id), 16) }

// SetEnrolled replaces the list of enrolled devices.
func (n *Node) SetEnrolled(names []string) error {
	notes := make(map[string]string, len(names))
	for _, name := range names {
		notes[enrolledNote(item.IDOf(name))] = name
	}
	for note, name := range notes {
		if err := n.store.SetNote(note, []byte(name)); err != nil {
			return fmt.Errorf("noting %q: %w", name, err)
		}
	}
	for note := range n.store.Notes(enrolledNotes) {
		if notes[note] == "" {
			_ = n.store.SetNote(note, nil) // a deletion never fails
		}
	}
	return nil
}

// Fleet gathers the devices that are enrolled, revoked or heard of, and this one.
func (n *Node) Fleet(clock Clock) Fleet {
	n.noteReplacements()
	others := n.OtherDevices(clock)
	f := Fleet{Devices: make([]fleet.Device, 0, len(others)+1), Running: n.now - n.startedAt, Alone: len(n.links.Neighbours()) == 0}
	for _, link := range n.uplinks.Statuses(n.now) {
		f.Alone = f.Alone && !link.Working
	}
	at := make(map[item.DeviceID]int, len(others)+1)
	add := func(id item.DeviceID, d fleet.Device) {
		d.StoodDownBy = n.retirements.Order().StoodDown[id]
		at[id], f.Devices = len(f.Devices), append(f.Devices, d)
	}
	add(n.self, n.ownFleetDevice())
	releases := maps.Collect(n.presence.Releases(wire.LongAgo))
	for _, o := range others {
		add(o.ID, fleet.Device{
			Name: o.Name, Heard: o.Heard, EverHeard: o.Heard || n.store.Note(heardNote(o.ID)) != nil, Ago: o.Ago, AgoAtLeast: o.AgoAtLeast,
			Silence: o.Silence, LostDisk: n.presence.LostLately(n.now, o.ID),
			Place: o.Place, PlaceAgo: o.PlaceAgo, PlaceAgoAtLeast: o.PlaceAgoAtLeast, Battery: o.Battery, HasBattery: o.HasBattery,
			Release: releases[o.ID], Vitals: o.Vitals, VitalsAgo: o.VitalsAgo, VitalsNoted: !n.presence.Vitals(o.ID).Known(),
		})
	}
	named := func(name string) *fleet.Device {
		id := item.IDOf(name)
		if _, listed := at[id]; !listed {
			add(id, fleet.Device{})
		}
		f.Devices[at[id]].Name = name
		return &f.Devices[at[id]]
	}
	for _, name := range n.store.Notes(enrolledNotes) {
		named(string(name)).Enrolled = true
	}
	for _, revoked := range n.revocations.List().Revoked {
		named(revoked.Device).Revoked = !n.knowsReplacementOf(revoked)
	}
	return f
}

func (n *Node) ownFleetDevice() fleet.Device {
	n.takeVitals()
	own := n.presence.Own
	d := fleet.Device{
		Name: n.config.Identity.Device, Self: true, Heard: true, EverHeard: true,
		Place: own.Place(), PlaceAgo: n.now - own.PlacedAt, Vitals: n.presence.OwnVitals,
	}
	d.Battery, d.HasBattery = own.Battery()
	return d
}
