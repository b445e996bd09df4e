// Package timeline rebuilds from a run's records what was true when: which
// devices ran, which island each was in, and who held which version.
package timeline

import (
	"cmp"
	"math"
	"slices"

	"example.com/cairn/internal/lab/record"
)

// The ends of time, with room to add to them.
const (
	Always record.Ms = math.MinInt32 + 1<<28
	Never  record.Ms = math.MaxInt32 - 1<<28
)

// Period runs from From up to but not including To.
type Period struct{ From, To record.Ms }

// Periods are in order and do not overlap.
type Periods []Period

// Touch reports whether any period includes a moment from `from` to `to`, inclusive.
func (p Periods) Touch(from, to record.Ms) bool {
	i, _ := slices.BinarySearchFunc(p, from, func(p Period, t record.Ms) int { return cmp.Compare(p.To, t+1) })
	return i < len(p) && p[i].From <= to
}

// cover reports whether one period includes every moment from `from` to `to`.
func (p Periods) cover(from, to record.Ms) bool {
	return slices.ContainsFunc(p, func(p Period) bool { return p.From <= from && to < p.To })
}

func (p *Periods) open(at record.Ms) {
	if n := len(*p); n > 0 && (*p)[n-1].To > at {
		(*p)[n-1].To = Never
	} else {
		*p = append(*p, Period{at, Never})
	}
}

// close leaves at least a millisecond, so that an instant restart is still a break.
func (p Periods) close(at record.Ms) {
	if n := len(p); n > 0 && p[n-1].To == Never {
		p[n-1].To = max(at, p[n-1].From+1)
	}
}

// Session is one life of a device's process.
type Session struct {
	Period
	Identity int32     // the device whose name it has
	Reported record.Ms // when it had reported all its bodies, or Never
	DiskLost record.Ms // when the disk was wiped or rolled back after it, or Never
	snapshot record.Ms // when the disk that a rollback then put back was copied, or Never
}

// RanAs reports whether the session had a device's name, and lasted long enough to do anything under it.
func (s Session) RanAs(identity int32) bool { return s.Identity == identity && s.To > s.From }

// Device is what the faults did to one device.
type Device struct {
	Sessions []Session
	Halted   Periods // stopped or paused
	Paused   Periods
	Muted    Periods
	Deaf     Periods
	Unlinked Periods
	Plugged  Periods
	BadDisk  Periods
	Faults   []record.Fault // in order
	blocked  map[int32]*Periods
}

// play applies one fault. Faults that make no sense, such as starting a running device, change nothing.
func (d *Device) play(f record.Fault) {
	d.Faults = append(d.Faults, f)
	last := &d.Sessions[len(d.Sessions)-1]
	stopped := last.To != Never
	switch f.Kind {
	case record.Kill:
		last.To = min(last.To, f.At)
		d.Halted.open(f.At)
		d.Paused.close(f.At)
	case record.Start:
		if stopped {
			d.Halted.close(f.At)
			d.Sessions = append(d.Sessions, Session{Period{f.At, Never}, d.identity(), Never, Never, Never})
		}
	case record.Pause:
		if !stopped {
			d.Halted.open(f.At)
			d.Paused.open(f.At)
		}
	case record.Resume:
		if !stopped {
			d.Halted.close(f.At)
			d.Paused.close(f.At)
		}
	case record.Mute:
		d.Muted.open(f.At)
	case record.Unmute:
		d.Muted.close(f.At)
	case record.Deafen:
		d.Deaf.open(f.At)
	case record.Undeafen:
		d.Deaf.close(f.At)
	case record.Unlink:
		d.Unlinked.open(f.At)
	case record.Relink:
		d.Unlinked.close(f.At)
	case record.Plug:
		d.Plugged.open(f.At)
	case record.Unplug:
		d.Plugged.close(f.At)
	case record.DiskBad:
		d.BadDisk.open(f.At)
	case record.DiskOK:
		d.BadDisk.close(f.At)
	case record.Wipe, record.Rollback, record.Become:
		last.DiskLost, last.snapshot = min(last.DiskLost, f.At), min(last.snapshot, d.restoredBy(f))
	case record.Block, record.Unblock:
		d.block(f)
	}
}

// restoredBy returns the time of the snapshot that the latest fault put back, or Never.
func (d *Device) restoredBy(latest record.Fault) record.Ms {
	for _, f := range slices.Backward(d.Faults) {
		if latest.Kind == record.Rollback && f.Kind == record.Snapshot {
			return f.At
		}
	}
	return Never
}

func (d *Device) block(f record.Fault) {
	if d.blocked == nil {
		d.blocked = map[int32]*Periods{}
	}
	other := int32(f.Arg)
	if d.blocked[other] == nil {
		d.blocked[other] = new(Periods)
	}
	if f.Kind == record.Block {
		d.blocked[other].open(f.At)
	} else {
		d.blocked[other].close(f.At)
	}
}

func (d *Device) blocks(other int32, from, to record.Ms) bool {
	return d.blocked != nil && d.blocked[other] != nil && d.blocked[other].Touch(from, to)
}

func (d *Device) identity() int32 {
	for _, f := range slices.Backward(d.Faults) {
		if f.Kind == record.Become {
			return int32(f.Arg)
		}
	}
	return d.Sessions[0].Identity
}

// SessionAt returns the number of the last session that had started before a
// time. What happens in the millisecond of a fault comes before it.
func (d *Device) SessionAt(at record.Ms) int {
	if len(d.Sessions) == 1 {
		return 0
	}
	i, _ := slices.BinarySearchFunc(d.Sessions, at, func(s Session, t record.Ms) int { return cmp.Compare(s.From, t) })
	return max(i-1, 0)
}

// Session returns the session that SessionAt numbers.
func (d *Device) Session(at record.Ms) *Session { return &d.Sessions[d.SessionAt(at)] }

// damagedAt returns when damage first may have hit an item held from `from` to `to`, or Never.
// Damage to a log also takes what is appended behind it before the next start.
func (d *Device) damagedAt(item int32, from, to record.Ms) record.Ms {
	for _, f := range d.Faults {
		if f.Kind != record.Damage || f.At > to {
			continue
		}
		if int32(f.Arg) == item && f.At >= from || f.Arg < 0 && f.At >= d.Session(from).From {
			return f.At
		}
	}
	return Never
}

// Damaged reports whether damage may have hit an item that was held from `from` to `to`.
func (d *Device) Damaged(item int32, from, to record.Ms) bool {
	return d.damagedAt(item, from, to) != Never
}

// Intact reports whether nothing from `from` to `to` can have taken the item off the disk.
func (d *Device) Intact(item int32, from, to record.Ms) bool {
	// Damage may lie unnoticed for any time, so it counts from the beginning.
	return !d.LostDisk(from, to) && d.damagedAt(item, Always, to) == Never
}

// LostDisk reports whether the disk was wiped or rolled back from `from` to `to`, inclusive.
func (d *Device) LostDisk(from, to record.Ms) bool {
	return slices.ContainsFunc(d.Sessions, func(s Session) bool { return s.DiskLost != Never && s.DiskLost >= from && s.DiskLost <= to })
}

// Forgot returns when the disk was next lost, if that surely took what it was given between two times.
// A rollback to a later snapshot may have kept it, and then nothing shows when it went.
func (d *Device) Forgot(from, to record.Ms) (at record.Ms, surely bool) {
	at, snapshot := Never, Never
	for _, f := range d.Faults {
		switch {
		case f.Kind == record.Snapshot:
			snapshot = f.At
		case f.At < to || f.At > at:
		case f.Kind == record.Wipe || f.Kind == record.Become || f.Kind == record.Rollback && snapshot < from:
			return f.At, true
		case f.Kind == record.Rollback:
			at = f.At
		}
	}
	return Never, false
}
