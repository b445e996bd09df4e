package check

import (
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/timeline"
)

// sealBytes is the least that a digest, a key, a certificate and a signature add to a body.
const sealBytes = 32 + 32 + 64 + 64

// mostSealBytes is the most that a commit adds.
const mostSealBytes = 1024

// placed is a newest version, and the running devices that have it pinned after a calm.
type placed struct {
	holders []int32
	bytes   int64
	owner   int32
}

// loneVersion is a newest version that ended a calm on fewer than two devices.
type loneVersion struct {
	Finding
	placed
}

// neededBackup is one that its device may give up only if another takes it over.
type neededBackup struct {
	placed
	device int32
	since  record.Ms
}

// missedRead is a final read that had to fetch so many bytes, and got none.
type missedRead struct {
	Finding
	sent  record.Ms
	bytes int64
}

// sealedBytes returns the room that a version takes: as found on a disk, or else the least that it can.
func (j *judge) sealedBytes(version uint64) int64 {
	for _, b := range j.it.Bodies {
		if b.Version == version && b.Bytes > 0 {
			return int64(b.Bytes)
		}
	}
	if v := j.it.Version(version); v != nil && v.Deletion {
		return sealBytes
	}
	return sealBytes + j.t.StoredBytes(j.it.Item)
}

func (j *judge) placed(version uint64, holders []int32) placed {
	return placed{holders, j.sealedBytes(version), j.it.Owner}
}

// countBound adds up what each device may not give up at the end: the one backup of
// the newest version, and displaced bodies. Copies and surplus backups can make room.
func (j *judge) countBound(top uint64, holders []int32) {
	var backups []int32
	for _, device := range j.it.Holders {
		if s := j.it.Held(device, j.t.End); s != nil && s.Pinned && s.Version == top && !j.it.Owns(device, j.t.End) {
			backups = append(backups, device)
		}
	}
	needed := 1
	if !j.t.RunsAtEnd(j.it.Owner) {
		needed = 2
	}
	if len(backups) <= needed {
		for _, device := range backups {
			j.bound[device] += j.sealedBytes(top)
			j.needed = append(j.needed, neededBackup{j.placed(top, holders), device, j.it.Held(device, j.t.End).From})
		}
	}
	for _, b := range j.it.Bodies {
		s := j.it.Held(b.Device, j.t.End)
		if (s == nil || s.Version != b.Version) && !j.it.Owns(b.Device, j.t.End) && j.lostTrack(j.t.End) {
			j.bound[b.Device] += j.sealedBytes(b.Version)
		}
	}
}

// room is what the budgets have left after a calm.
type room struct {
	t      *timeline.Timeline
	bound  []int64 // by device
	needed []neededBackup
}

// elsewhere returns the room that each running device has for a version that it has not pinned.
func (r *room) elsewhere(v placed) (free []int64) {
	for device := range int32(r.t.Devices) {
		if !slices.Contains(v.holders, device) && r.t.RunsAtEnd(device) {
			free = append(free, r.t.Budget(device)-r.bound[device])
			if device == v.owner {
				free = append(free, v.bytes) // its own items are outside its budget
			}
		}
	}
	return free
}

// forRead returns what a reader's budget had left beside the backups that no other device could take over.
func (r *room) forRead(read missedRead) int64 {
	left := r.t.Budget(read.Device)
	for _, b := range r.needed {
		takes := func(free int64) bool { return free >= b.bytes }
		if b.device == read.Device && b.since <= read.sent && !slices.ContainsFunc(r.elsewhere(b.placed), takes) {
			left -= b.bytes
		}
	}
	return left
}

// judgeRoom excuses a version's lack of a second holder, or a missed read, only if the budgets allowed nothing else.
func (c *Checker) judgeRoom(broken, excused *findings) {
	r := room{t: c.t, bound: make([]int64, c.t.Devices)}
	for _, j := range c.judges {
		r.needed = append(r.needed, j.needed...)
		for device, bytes := range j.bound {
			r.bound[device] += bytes
		}
	}
	decide := func(f Finding, noRoom bool, why string) {
		if noRoom {
			f.Detail += why
			excused.add(f)
		} else {
			broken.add(f)
		}
	}
	for _, j := range c.judges {
		for _, v := range j.lone {
			free := r.elsewhere(v.placed)
			decide(v.Finding, len(v.holders) == 1 && len(free) > 0 && slices.Max(free) < v.bytes, ", and no other's budget has room for it")
		}
		for _, read := range j.missed {
			if aside := c.setAside(read.Device); aside > c.t.Budget(read.Device)/2 && r.forRead(read)-aside < read.bytes {
				read.Detail += ", and bodies that are set aside take over half of its budget and leave no room for it"
			}
			decide(read.Finding, r.forRead(read) < read.bytes, ", and backups that fit nowhere else leave no room for it")
		}
	}
}

// setAside returns the bytes of other owners' displaced bodies on a device's disk.
func (c *Checker) setAside(device int32) (bytes int64) {
	for b := range c.t.Bodies.All() {
		if b.Device == device && b.SetAside && !b.Bare && c.t.Items[b.Item].Owner != device {
			bytes += int64(b.Bytes)
		}
	}
	return bytes
}
