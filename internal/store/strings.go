package store

import (
	"maps"
	"slices"
)

// stringTable numbers the few strings that many items share.
type stringTable struct {
	strings []string
	numbers map[string]uint16
}

func (t *stringTable) clone() stringTable {
	return stringTable{slices.Clone(t.strings), maps.Clone(t.numbers)}
}

func (t *stringTable) intern(text []byte) (number uint16, ok bool) {
	if number, ok = t.numbers[string(text)]; ok || len(t.strings) == MaxOwners {
		return number, ok
	}
	if t.numbers == nil {
		t.numbers = map[string]uint16{}
	}
	number = uint16(len(t.strings))
	t.strings = append(t.strings, string(text))
	t.numbers[t.strings[number]] = number
	return number, true
}
