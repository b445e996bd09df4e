package store

import (
	"maps"
	"slices"
)

// stringTable numbers the few strings that many items share.
type stringTable struct {
	strings []string
	numbers map[string]uint32
}

func (t *stringTable) clone() stringTable {
	return stringTable{slices.Clone(t.strings), maps.Clone(t.numbers)}
}

// intern gives numbers below MaxOwners.
func (t *stringTable) intern(text []byte) (number uint16, ok bool) {
	wide, ok := t.internBelow(MaxOwners, text)
	return uint16(wide), ok
}

func (t *stringTable) internBelow(limit int, text []byte) (number uint32, ok bool) {
	if number, ok = t.numbers[string(text)]; ok || len(t.strings) >= limit {
		return number, ok
	}
	if t.numbers == nil {
		t.numbers = map[string]uint32{}
	}
	number = uint32(len(t.strings))
	t.strings = append(t.strings, string(text))
	t.numbers[t.strings[number]] = number
	return number, true
}
