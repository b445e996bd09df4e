package field

import (
	"encoding/binary"
	"iter"
)

// Tag names a field among those of one place. Numbers are never used again.
type Tag byte

// Must is the bit of a tag, or of a message's kind, which says that a device would break a promise if it skipped this.
// No tag of this release has it, and of the kinds only wire.Feeds and wire.Orders.
const Must = 0x80

// List is any number of fields, each a tag, its length as a varint, and so many bytes.
type List string

// With returns l with one more field.
func (l List) With(tag Tag, value string) List {
	return l + List(binary.AppendUvarint([]byte{byte(tag)}, uint64(len(value)))) + List(value)
}

// cut takes the first field of a list that is not empty.
func (l List) cut() (tag Tag, value string, rest List, ok bool) {
	length, n := binary.Uvarint([]byte(l[1:min(len(l), 1+binary.MaxVarintLen32)]))
	if n <= 0 || length > uint64(len(l)-1-n) {
		return 0, "", "", false
	}
	end := 1 + n + int(length)
	return Tag(l[0]), string(l[1+n : end]), l[end:], true
}

// All yields the fields, up to the first that is cut short.
func (l List) All() iter.Seq2[Tag, string] {
	return func(yield func(Tag, string) bool) {
		for rest := l; rest != ""; {
			tag, value, after, ok := rest.cut()
			if rest = after; !ok || !yield(tag, value) {
				return
			}
		}
	}
}

// Whole reports whether no field is cut short.
func (l List) Whole() bool {
	ok := true
	for l != "" {
		_, _, l, ok = l.cut()
	}
	return ok
}

// Understood reports whether this release may use what the fields come with.
func (l List) Understood() bool {
	for tag := range l.All() {
		if tag&Must != 0 {
			return false
		}
	}
	return true
}

// Value returns that of the first field with a tag.
func (l List) Value(tag Tag) (value string, found bool) {
	for t, value := range l.All() {
		if t == tag {
			return value, true
		}
	}
	return "", false
}

// Has reports whether l has a field with this tag.
func (l List) Has(tag Tag) bool {
	_, found := l.Value(tag)
	return found
}

// Only returns the fields whose tags are wanted.
func (l List) Only(wanted func(Tag) bool) (kept List) {
	for tag, value := range l.All() {
		if wanted(tag) {
			kept = kept.With(tag, value)
		}
	}
	return kept
}

// Without returns l less any field with a tag.
func (l List) Without(tag Tag) List { return l.Only(func(t Tag) bool { return t != tag }) }
