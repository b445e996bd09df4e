package item

// maxExtraBytes has room for a hash and some numbers, and leaves a commit within one frame.
const maxExtraBytes = 64

// Extra is a commit's further fields: each a tag, a length and so many bytes. A build skips the tags that it does
// not know, but keeps their bytes, so it can check and pass on what a later release has signed.
type Extra string

// Tag names one of those fields. Numbers are never used again.
type Tag byte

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
	TagDrawn Tag = 7
	// Only earlier releases wrote this one, and 5 and 8.
	tagRefused Tag = 9
)

// hasRoomForExtra reports whether the further fields leave the commit within MaxHeadBytes. That tag may take the room that the item's name leaves.
func (c *Commit) hasRoomForExtra() bool {
	const refusedBytes = 98
	if len(c.Extra) <= maxExtraBytes {
		return true
	}
	rest := len(c.Extra.without(tagRefused))
	return rest <= maxExtraBytes && len(c.Extra)-rest <= min(refusedBytes, MaxNameBytes-len(c.Name))
}

// With returns e with one more field.
func (e Extra) With(tag Tag, value string) Extra {
	return e + Extra([]byte{byte(tag), byte(len(value))}) + Extra(value)
}

// Has reports whether e has a field with this tag.
func (e Extra) Has(tag Tag) bool {
	_, found := e.value(tag)
	return found
}

func (e Extra) value(tag Tag) (value string, found bool) {
	for f := (fields{rest: []byte(e)}); len(f.rest) > 0; {
		if t, value := Tag(f.number(1)), f.text(); t == tag {
			return value, true
		}
	}
	return "", false
}

func (e Extra) without(tag Tag) (rest Extra) {
	for f := (fields{rest: []byte(e)}); len(f.rest) > 0; {
		if t, value := Tag(f.number(1)), f.text(); t != tag {
			rest = rest.With(t, value)
		}
	}
	return rest
}

func (e Extra) isWhole() bool {
	f := fields{rest: []byte(e)}
	for len(f.rest) > 0 {
		f.number(1)
		f.text()
	}
	return !f.short
}
