package check

import "slices"

// sealBytes is the least that a digest, a key, a certificate and a signature add to a body.
const sealBytes = 32 + 32 + 64 + 64

// loneVersion is a newest version that ended a calm on fewer than two devices.
type loneVersion struct {
	Finding
	holders []int32
	bytes   int64
	owner   int32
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
	return sealBytes + int64(j.it.Bytes)
}

// countBound adds up what each device may not give up at the end: the one backup of
// the newest version, and displaced bodies. Copies and surplus backups can make room.
func (j *judge) countBound(top uint64) {
	var backups []int32
	for _, device := range j.it.Holders {
		if s := j.it.Held(device, j.t.End); s != nil && s.Pinned && s.Version == top && !j.it.Owns(device, j.t.End) {
			backups = append(backups, device)
		}
	}
	needed := 1
	if j.t.Device[j.it.Owner].Halted.Touch(j.t.End, j.t.End) {
		needed = 2
	}
	if len(backups) <= needed {
		for _, device := range backups {
			j.bound[device] += j.sealedBytes(top)
		}
	}
	for _, b := range j.it.Bodies {
		s := j.it.Held(b.Device, j.t.End)
		if (s == nil || s.Version != b.Version) && !j.it.Owns(b.Device, j.t.End) && j.mayReissue(j.t.End) {
			j.bound[b.Device] += j.sealedBytes(b.Version)
		}
	}
}

// judgeLoneVersions excuses a version's lack of a second holder only if no budget could take it.
func (c *Checker) judgeLoneVersions(broken, excused *findings) {
	bound := make([]int64, c.t.Devices)
	var lone []loneVersion
	for _, j := range c.judges {
		lone = append(lone, j.lone...)
		for device, bytes := range j.bound {
			bound[device] += bytes
		}
	}
	for _, v := range lone {
		var free []int64
		for device := range int32(c.t.Devices) {
			if !slices.Contains(v.holders, device) && !c.t.Device[device].Halted.Touch(c.t.End, c.t.End) {
				free = append(free, c.t.BudgetBytes-bound[device])
				if device == v.owner {
					free = append(free, v.bytes) // its own items are outside its budget
				}
			}
		}
		if len(v.holders) == 1 && len(free) > 0 && slices.Max(free) < v.bytes {
			v.Detail += ", and no other's budget has room for it"
			excused.add(v.Finding)
		} else {
			broken.add(v.Finding)
		}
	}
}
