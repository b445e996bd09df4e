package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

var lateRepair = rule{Survives, "late-repair"}

const (
	// repairSeconds is how long a survivor has, with a device in reach, to make a new backup.
	repairSeconds = 60
	// meetingSeconds is how long a good link must last for its ends to have exchanged beacons.
	meetingSeconds = 10
	// silenceSeconds without word of a holder count as knowing that it is lost.
	silenceSeconds = 30 * 60
	// repairBytes is what one place repairs in that time, beside busy senders.
	repairBytes = 4_500_000
)

// hadTime reports whether a survivor had 60 s with a device in reach since it could know of a loss.
func (j *judge) hadTime(survivor int32, lost timeline.Span, from, to record.Ms) bool {
	return dueAt(j.t, survivor, lost, timeline.Period{From: from, To: to}, nil) != timeline.Never
}

// dueAt returns when in a period a survivor had had its 60 s, or Never. If takes is set, only the devices
// for which it is true could have made the backup.
func dueAt(t *timeline.Timeline, survivor int32, lost timeline.Span, p timeline.Period, takes func(device int32) bool) record.Ms {
	loser := lost.Device
	name := t.Device[loser].Session(lost.From).Identity
	var together, linked, silent, repairing contact
	knows := false
	for second := t.SecondOf(p.From+t.Lag) + 1; second < t.SecondOf(p.To); second++ {
		links, islands, at := t.Links(second), t.Islands(second), record.Ms(second*1000)
		sound := func(device int32) bool { return !t.Device[device].BadDisk.Touch(at, at+999) }
		inReach := false
		for other := int32(0); int(other) < t.Devices && !inReach; other++ {
			inReach = links.MayBackUp(survivor, other) && (takes == nil || sound(other) && takes(other))
		}
		// A device that runs under another's name says nothing of its own disk.
		named := t.Device[loser].Session(at).Identity == name
		able := inReach && sound(survivor) && sound(loser)
		together.count(able && named && islands[survivor] == islands[loser])
		linked.count(named && links.Good(survivor, loser))
		silent.count(!named || t.Device[loser].Halted.Touch(at, at))
		repairing.count(able && knows)
		knows = knows || linked.unbroken >= meetingSeconds || silent.unbroken >= silenceSeconds
		if max(together.total, repairing.total) >= repairSeconds {
			return at + 1000
		}
	}
	return timeline.Never
}

// contact counts seconds. The total leaves out stretches that are too short for devices to meet.
type contact struct{ unbroken, total int }

func (c *contact) count(goesOn bool) {
	switch c.unbroken++; {
	case !goesOn:
		c.unbroken = 0
	case c.unbroken == meetingSeconds:
		c.total += meetingSeconds
	case c.unbroken > meetingSeconds:
		c.total++
	}
}

// repair is a period in which a loss had left a version on one device.
type repair struct {
	Finding // if it took too long
	timeline.Period
	lost         timeline.Span
	bytes        int64
	ownersDevice int32 // needs no room for it
}

// pin is a body that may from then on take room that no backup can have, even if it is set aside unreported.
type pin struct {
	from  record.Ms
	bytes int64
}

// noteRepairs lists the item's repairs. They are judged once the other items' are known.
func (j *judge) noteRepairs() {
	for i := range j.it.Spans {
		s := &j.it.Spans[i]
		bytes := mostSealBytes + j.t.StoredBytes(j.it.Item)
		if s.Pinned && !j.it.Owns(s.Device, s.From) {
			j.pins[s.Device] = append(j.pins[s.Device], pin{s.From, bytes})
		}
		if !s.Pinned || s.End != timeline.Lost {
			continue
		}
		if survivor, until, found := j.soleHolder(s.Version, s.To); found {
			late := j.finding(lateRepair, until, survivor, "was until %.3f s the only holder of version %d, which device %d lost at %.3f s",
				until.Seconds(), s.Version, s.Device, s.To.Seconds())
			j.repairs = append(j.repairs, repair{late, timeline.Period{From: s.To, To: until}, *s, bytes, j.it.Owner})
		}
	}
}

// soleHolder returns the one device that has a version pinned at a time, and until when it is alone with it and the version needed.
func (j *judge) soleHolder(version uint64, at record.Ms) (holder int32, until record.Ms, found bool) {
	until = min(j.it.Superseded(version), j.t.End)
	n := slices.IndexFunc(j.it.Spans, func(s timeline.Span) bool { return s.Version == version && s.Pinned && s.From <= at && s.To > at })
	if n < 0 {
		return 0, 0, false
	}
	own := j.it.Spans[n]
	for _, s := range j.it.Spans {
		if s.Version == version && s.Pinned && s.Device != own.Device && s.To > at {
			until = min(until, s.From)
		}
	}
	// A span also ends where the same pinned bytes only change their state, as when they are withheld in doubt.
	for _, next := range j.it.Spans[n+1:] {
		if own.End != timeline.Changed || !next.Pinned || own.Damaged != timeline.Never {
			break
		}
		own = next
	}
	until = min(until, own.To, own.Damaged)
	return own.Device, until, until > at
}

// judgeRepairs finds the versions that stayed on one device when a second lost disk would no longer have been excused.
func (c *Checker) judgeRepairs(broken, excused *findings) {
	var repairs []repair
	for _, j := range c.judges {
		repairs = append(repairs, j.repairs...)
	}
	for _, r := range repairs {
		room := map[int32]bool{}
		takes := func(device int32) bool {
			if _, known := room[device]; !known {
				room[device] = device == r.ownersDevice && c.t.Device[device].Session(r.To).Identity == device || c.pinnedBy(device, r.To)+r.bytes <= c.t.Budget(device)
			}
			return room[device]
		}
		if r.At = dueAt(c.t, r.Device, r.lost, r.Period, takes); r.At == timeline.Never {
			continue
		}
		var load int64
		islands := c.t.Islands(c.t.SecondOf(r.At - 1))
		for _, other := range repairs {
			if other.From < r.At && other.To > r.From && islands[other.Device] == islands[r.Device] {
				load += other.bytes
			}
		}
		if load > repairBytes {
			r.Detail += "; its island had more to repair than a minute of air carries"
			excused.add(r.Finding)
		} else {
			broken.add(r.Finding)
		}
	}
}

// pinnedBy returns the most that a device can have been bound to keep for others until a time.
func (c *Checker) pinnedBy(device int32, at record.Ms) (bytes int64) {
	for _, j := range c.judges {
		for _, p := range j.pins[device] {
			if p.from <= at {
				bytes += p.bytes
			}
		}
	}
	return bytes
}
