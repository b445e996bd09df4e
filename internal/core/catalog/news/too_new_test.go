package news

import (
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core/catalog/claims"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

func TestADeletionWhoseCommitMustBeUnderstoodIsNotSkippedInSilence(t *testing.T) {
	for tag, tooNew := range map[field.Tag]bool{120: false, field.Must | 120: true} {
		deletion := item.Commit{Owner: "ada", Name: "note", Version: 1, Mark: 1, Deleted: true, Extra: item.Extra("").With(tag, "")}
		var w wire.Writer
		writeHead(&w, 0, signed)
		w.Bytes(deletion.Append(nil))
		writeAge(&w, &notice{}, 0, remarks{})
		r := wire.NewReader(w)
		if v := readNotice(&r, &notice{}, 0); r.TooNew() != tooNew || (v.Proof == nil) != tooNew {
			t.Errorf("with tag %d: too new %v, commit %+v", tag, r.TooNew(), v.Proof)
		}
	}
}

func TestOnlyAProvenSenderOfWhatIsTooNewRaisesTheAlarm(t *testing.T) {
	const now = time.Minute
	for _, proven := range []bool{true, false} {
		d := newAir(t, 1, nil).devices[0]
		d.HearTooNew(now, proven)
		d.Tick(now)
		doubted, passed := d.doubted, d.claims.Tell(now, claimsRoom)
		if d.Tick(now + claims.Lasts); !doubted.IsAll() || (len(passed) > 0) != proven || d.InDoubt() {
			t.Errorf("proven %v: it doubts %v, and passes on %v", proven, doubted, passed)
		}
	}
}

// Other alarms stop at a device with news that their teller lacks, since quotes let it judge for itself. Nothing can be quoted of this.
func TestTheAlarmForWhatIsTooNewReachesADeviceWithOtherNews(t *testing.T) {
	a := newAir(t, 1, catalogOf(10), catalogOf(10), catalogOf(10), catalogOf(10))
	a.blocked = inChain
	a.runFor(time.Minute)
	a.blocked = func(from, to int, kind wire.Kind) bool {
		return inChain(from, to, kind) || to == 1 && kind == wire.Notices
	}
	a.announce(2, listing(11, 1))
	a.runFor(freshFor)
	for range 10 {
		a.devices[0].HearTooNew(a.now, true)
		a.runFor(time.Second)
	}
	owner := item.IDOf(listing(0, 0).Owner)
	if !a.devices[2].Doubts(owner) || !a.devices[3].Doubts(owner) {
		t.Error("those beyond the gap are in no doubt")
	}
	a.blocked = inChain
	a.within(time.Minute, "the doubt has ended", func() bool {
		return !slices.ContainsFunc(a.devices, func(d *device) bool { return d.InDoubt() })
	})
}
