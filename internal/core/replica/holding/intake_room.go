package holding

import (
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// refusalOf says why a version cannot be taken, or makes room for it and returns 0. The version is 0 while it is unsigned.
func (in *intake) refusalOf(v *reservation, version item.Version) refusal {
	i, known := in.Store.Find(v.key)
	switch {
	case v.superseded(version, in.Highest(v.key)):
		return refuseSuperseded
	case in.Now < in.RestUntil || in.Store.Hung(), in.Host.Twin() && v.motive != forSafety && v.motive != forDisplaced:
		return refuseNoRoom
	case in.inMemory && !(known && in.Owns(i)):
		return refuseNoRoom
	case in.Host.Twin() && !v.insists:
		return refuseLeaving
	case known && in.Owns(i), in.shelf.Bound(in.shelf.Find(VersionID{v.key, version})):
		return 0
	case v.isLarge() && !in.fitsDisk(v):
		return refuseNoRoom
	case v.motive == forThird && !in.shelf.stays() && (!v.insists || in.shelf.neighbours.leaving()):
		return refuseNoRoom
	case v.motive == forThird && in.reservedBeside(v)+int64(v.size) <= in.shelf.roomForThirds(v.terms&termAbroad != 0):
		return 0
	case v.isSpare():
		return refuseNoRoom
	case in.calledSafe() && v.motive == forRelief:
		return refuseNoRoom
	case (in.calledSafe() && v.motive == forSafety || v.motive == forDisplaced && !in.shelf.stays()) && !v.insists:
		return refuseLeaving
	}
	before := in.shelf.firmBytes(min(in.shelf.backupAllowance(), in.shelf.uncrowdedBytes()) - in.reservedBeside(v) - int64(v.size))
	total := before + int64(v.size)
	if held := in.HeldOf(v.key); held.Role == store.Pinned && in.shelf.isFirm(held) && v.motive != forDisplaced {
		total -= int64(held.Bytes) // which the new version replaces
	}
	// A crew that is past its share must be able to delete or edit its way back. A deletion's name may be retired, and so unknown here.
	frees := v.motive == ForWrite && (total <= before || version == 0 && (v.size <= item.MaxHeadBytes || in.shelf.addsNothing(v.key, v.size)))
	fits := frees || in.hasRoom(v, version != 0, total+in.reservedBeside(v))
	if fits && in.shelf.awaitsThirds(int64(in.roomFor(v))+in.reservedBeside(v)) {
		return awaitThirds
	}
	fits = fits && in.makeRoom(v, in.roomFor(v))
	if in.shelf.noteAnswer(v, version, fits); !fits {
		if v.motive != forRelief {
			in.fullUntil = in.Now + TurnedAwayFor
		}
		return refuseNoRoom
	}
	return 0
}

// isSpare reports whether the version has two holders that last. Any other gets the room of a repair, whatever its motive.
func (v *reservation) isSpare() bool { return v.motive == forThird && v.terms&termNeeded == 0 }

func (v *reservation) isLastThird() bool {
	return v.motive == forThird && v.terms&^termIfHeard == 0 && len(v.fellows) >= safeThirds
}

// isCountedOn reports whether its sender is short of sound holders, see reliance.go.
func (v *reservation) isCountedOn() bool {
	return v.motive != forThird || v.terms&(termNeeded|termAtRisk) != 0
}

// reservedBeside returns the room that is promised to other items. That of a spare version holds back only its like.
func (in *intake) reservedBeside(v *reservation) (bytes int64) {
	for _, other := range in.reservations {
		if other.key != v.key && other.stage < storing && (!other.isSpare() || v.isSpare()) {
			bytes += int64(other.size)
		}
	}
	return bytes
}

// makeRoom lets a version fit the budget, if evictions can. The deletion of a backup is taken even if not, since it frees room.
func (in *intake) makeRoom(v *reservation, bytes int) bool {
	return in.Host.MakeRoom(bytes) || v.motive == ForWrite && bytes <= item.MaxHeadBytes && in.HeldOf(v.key).Role == store.Pinned
}

// hasRoom reports whether backups may take so much in all.
func (in *intake) hasRoom(v *reservation, signed bool, backups int64) bool {
	allowance := in.shelf.backupAllowance()
	if signed {
		if v.motive == forRelief && in.shelf.takesSwaps() {
			allowance = in.budget
		}
		noOther := v.motive != ForWrite && v.terms&termLastRoom != 0
		return backups <= min(allowance, in.shelf.uncrowdedBytes()) || v.motive != forRelief && backups <= in.budget && (noOther || in.lastResort(v.from))
	}
	if v.terms&termLastRoom != 0 && v.size <= noteBytes {
		allowance = in.budget
	} else if v.terms&termLastRoom != 0 {
		allowance = int64(lastShare * float64(in.budget))
	}
	return backups <= allowance && backups <= in.budget-in.reserve
}

func (v *reservation) superseded(version, highest item.Version) bool {
	return version != 0 && version < highest && v.motive != forDisplaced
}

// lastResort reports whether a sender was refused here a while ago, so that the others must have refused it too.
func (in *intake) lastResort(from item.DeviceID) bool { return in.Now >= in.turnAway(from)+ShunFull/2 }

// turnAway notes that a sender is refused, and returns since when it has been.
func (in *intake) turnAway(from item.DeviceID) time.Duration {
	since, refused := in.turnedAway[from]
	if !refused || in.Now > since+TurnedAwayFor {
		since = in.Now
		SetBounded(in.turnedAway, from, since)
	}
	return since
}
