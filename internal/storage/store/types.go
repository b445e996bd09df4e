package store

import "slices"

// typeTable numbers the content types that entries have now. A type may say something of one version, as that of a TAK event does,
// so each is forgotten with its last entry. Number 0 is the empty type, which a new entry has, and is not counted.
type typeTable struct {
	stringTable
	uses []uint32 // by number
	free []uint16
}

func newTypeTable() typeTable {
	t := typeTable{uses: []uint32{0}}
	t.intern(nil)
	return t
}

func (t *typeTable) clone() typeTable {
	return typeTable{t.stringTable.clone(), slices.Clone(t.uses), slices.Clone(t.free)}
}

// use counts one more entry of a type. It fails if the type is new, and all numbers are taken.
func (t *typeTable) use(text []byte) (number uint16, ok bool) {
	if _, known := t.numbers[string(text)]; !known && len(t.free) > 0 {
		number, t.free = t.free[len(t.free)-1], t.free[:len(t.free)-1]
		t.strings[number] = string(text)
		t.numbers[t.strings[number]] = uint32(number)
	}
	if number, ok = t.intern(text); !ok {
		return 0, false
	}
	if int(number) == len(t.uses) {
		t.uses = append(t.uses, 0)
	}
	if number != 0 {
		t.uses[number]++
	}
	return number, true
}

// release undoes a use.
func (t *typeTable) release(number uint16) {
	if number == 0 {
		return
	}
	if t.uses[number]--; t.uses[number] == 0 {
		delete(t.numbers, t.strings[number])
		t.strings[number], t.free = "", append(t.free, number)
	}
}
