package cot

import (
	"fmt"
	"hash/crc32"
	"slices"

	"example.com/cairn/internal/device/api/schema"
)

// RescueName names the further item in which a holder saves a displaced version. It follows from that version, so each is saved once.
func RescueName(owner, name string, version uint64) string {
	const first, numbers = 100_000_000, 900_000_000 // beyond those that InFreeItem reaches
	return schema.SpareEventName(schema.FirstEventName(name), first+int(crc32.ChecksumIEEE(fmt.Append(nil, owner, "/", name, "/", version))%numbers))
}

// Rescued returns the type under which a displaced word stays the same word in an item of its holder, and whether it needs one.
// Its line is shared by the versions that were written each over the last. Only those replace it by their times, as its item's new word must not.
func (w Word) Rescued(line uint32, all []Word, holder string) (contentType string, isNeeded bool) {
	isKept := func(other Word) bool {
		return other.id == w.id && !other.IsRemoved() && (other.Owner == holder || other.sharesItemWith(w))
	}
	if slices.ContainsFunc(all, isKept) {
		return "", false
	}
	w.home = code(w.Owner, w.Name, line)
	return w.typeElsewhere(all), true
}
