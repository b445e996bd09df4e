package item

import (
	"errors"
	"math"

	"example.com/cairn/internal/model/wire/field"
)

// maxExtraBytes is the room that every commit has for further fields. Beyond it they take what its other fields leave.
const maxExtraBytes = 64

// Extra is a commit's further fields. A build keeps the bytes of those that it does not know,
// so it can check and pass on what a later release has signed.
type Extra = field.List

// Tag names one of those fields.
type Tag = field.Tag

// ErrTooNew means that a commit has a field which must be understood, and that this release does not know.
var ErrTooNew = errors.New("only a later release of Cairn can use this version")

const (
	// TagUndated has no value. It says that the write's request had no date, so the write may be older than its age.
	TagUndated  Tag = 1
	tagHallmark Tag = 2
	// TagAfterUnmarked has no value. It says that the write is later than any version without its key's hallmark:
	// it was first sent to a device that had this key and made hallmarks, or it follows one that was.
	TagAfterUnmarked Tag = 3
	tagOvertaken     Tag = 4
	// TagFromMemory has no value. It says that the owner had no disk, so that the sight of the version does not show it to be on two.
	TagFromMemory Tag = 6
	// TagDrawn has no value. It says that no clock gave the version its number, so another disk of its owner may have drawn the same.
	TagDrawn         Tag = 7
	tagBeside        Tag = 10
	tagFlaggedParent Tag = 11
	// lastTag is the highest that this release knows. Only earlier releases wrote 5, 8 and 9.
	lastTag Tag = 11
)

// KnownExtra returns the further fields that this release knows. It signs no others, since they may not hold for a new commit.
func (c *Commit) KnownExtra() Extra {
	return c.Extra.Only(func(tag Tag) bool { return tag <= lastTag })
}

// hasRoomForExtra reports whether the further fields leave the commit within MaxHeadBytes.
func (c *Commit) hasRoomForExtra() bool {
	return len(c.Extra) <= maxExtraBytes || len(c.Extra) <= math.MaxUint8 && len(c.Append(nil)) <= MaxHeadBytes
}
