package field

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

type pair struct {
	tag   Tag
	value string
}

func pairs(l List) (all []pair) {
	for tag, value := range l.All() {
		all = append(all, pair{tag, value})
	}
	return all
}

func TestFieldsComeBackAndACutIsNoticed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var l List
		var written []pair
		ends, understood := map[int]bool{0: true}, true
		for range rapid.IntRange(0, 5).Draw(t, "fields") {
			p := pair{Tag(rapid.Byte().Draw(t, "tag")), string(make([]byte, rapid.IntRange(0, 300).Draw(t, "length")))}
			l, written = l.With(p.tag, p.value), append(written, p)
			ends[len(l)], understood = true, understood && p.tag < 128
		}
		if !slices.Equal(pairs(l), written) || l.Understood() != understood {
			t.Fatalf("%v came back as %v, understood %v", written, pairs(l), l.Understood())
		}
		for n := range len(l) + 1 {
			if l[:n].Whole() != ends[n] {
				t.Fatalf("the first %d of %d bytes: whole is %v", n, len(l), !ends[n])
			}
		}
		for _, p := range written {
			rest := slices.DeleteFunc(slices.Clone(written), func(other pair) bool { return other.tag == p.tag })
			if !l.Has(p.tag) || !slices.Equal(pairs(l.Without(p.tag)), rest) {
				t.Fatalf("without tag %d there is %v", p.tag, pairs(l.Without(p.tag)))
			}
		}
	})
}

// Earlier releases signed fields with one byte of length, and none of those had more than 96 bytes.
func TestAShortFieldIsATagALengthAndItsBytes(t *testing.T) {
	value := string(make([]byte, 127))
	if l := List("").With(1, "").With(9, value); l != List("\x01\x00\x09\x7f"+value) {
		t.Errorf("got %q", l)
	}
}

func FuzzList(f *testing.F) {
	f.Add("\x01\x00\x82\x02ab")
	f.Add("\x01\x80\x00")
	f.Add("\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01")
	f.Fuzz(func(t *testing.T, bytes string) {
		l := List(bytes)
		again := l.Only(func(Tag) bool { return true })
		if !again.Whole() || len(again) > len(l) || !slices.Equal(pairs(again), pairs(l)) || again.Understood() != l.Understood() {
			t.Fatalf("%q was written again as %q", l, again)
		}
		if l.Whole() && !l.With(3, "x").Has(3) {
			t.Fatalf("%q hides the field that follows it", l)
		}
	})
}
