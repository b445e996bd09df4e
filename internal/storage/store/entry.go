package store

import (
	"cmp"
	"time"

	"example.com/cairn/internal/model/item"
)

// Entry is what the catalog knows of an item. It fills one line of the processor's cache.
type Entry struct {
	Key      item.Key
	Version  item.Version  // the highest known; 0 while only the name is
	SavedAt  time.Duration // device time at which Version was saved
	Size     int32         // of the true body
	Packed   int32         // of the packed body; 0 if it is not known to be packed
	OwnerID  item.DeviceID
	lat, lon int32
	Deleted  bool

	state   entryState
	kind    uint16
	owner   ownerNumber
	measure measureNumber
	nameAt  uint32
	held    slotNumber // of the Copy or Pinned body

	Hallmark item.Hallmark // of Version
}

// ownerNumber takes the three bytes that an entry has left for it.
type ownerNumber [3]byte

func ownerNumberOf(n uint32) ownerNumber { return ownerNumber{byte(n), byte(n >> 8), byte(n >> 16)} }

func (o ownerNumber) value() int { return int(o[0]) | int(o[1])<<8 | int(o[2])<<16 }

// entryState keeps an entry small, since every device has one for every item.
type entryState uint8

const (
	placed    entryState = 1 << iota
	extended             // the catalog has an extent for it
	unlogged             // changed since the log was last written
	logging              // is in a batch on its way to the log
	rewritten            // in more than its version, size and age, since the log was last written
	unlinked             // has lost a servable body whose file is not yet gone for good
	exposed              // and a batch has been at its files since the folder was last synced
	retired              // see retired.go
)

// is reports whether e is in any of these states.
func (e *Entry) is(states entryState) bool { return e.state&states != 0 }

func (e *Entry) set(states entryState, on bool) {
	if e.state &^= states; on {
		e.state |= states
	}
}

// Stored returns the bytes that the body takes on a disk and on the air. Of a large one they are its list's.
func (e *Entry) Stored() int { return min(cmp.Or(e.PackedFile(), int(e.Size)), item.MaxBodyBytes) }

func (e *Entry) logged() bool { return !e.is(unlogged | logging) }
