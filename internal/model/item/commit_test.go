package item

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

func largestCommit() Commit {
	return Commit{
		Owner: strings.Repeat("o", MaxOwnerBytes), Name: strings.Repeat("n", MaxNameBytes), Type: strings.Repeat("t", MaxTypeBytes),
		Place: Place{-339e6, -706e6, true, Extent{-34e7, -71e7, -33e7, -70e7}}, Version: MaxVersion, Size: 4, Digest: [32]byte{1}, Line: 2,
		Ancestry: []Ancestor{MaxAncestors - 1: {3, 4}}, Mark: 5, Parent: 9, KeepFrom: 8, Again: true, Restore: Restore{MaxVersion, MaxRestoredAge, true, true}, Unvouched: true, Supplants: true,
		Extra: Extra("").With(200, strings.Repeat("x", maxExtraBytes-2)), PublicKey: [32]byte{6}, Certificate: [64]byte{7}, Signature: [64]byte{8},
	}
}

func TestCommitsComeBackWholeOrNotAtAll(t *testing.T) {
	for headBytes, c := range map[int]Commit{
		MaxHeadBytes:                       largestCommit(),
		fixedHeadBytes + 2:                 {Owner: "o", Name: "n", Version: 1, Deleted: true},
		fixedHeadBytes + 6:                 {Owner: "o", Name: "n", Version: 1, format1Writes: []uint32{5}},
		fixedHeadBytes + lineageBytes + 10: {Owner: "o", Name: "n", Version: 1, Mark: 1, Passed: []uint32{5, 6}},
	} {
		b := append(c.Append(nil), "body"[:c.Size]...)
		s, err := Parse(b)
		if err != nil || !reflect.DeepEqual(s.Commit, c) || len(s.Head()) != headBytes {
			t.Fatalf("got %+v, %v", s, err)
		}
		for n := range b {
			if _, err := Parse(b[:n]); err == nil {
				t.Errorf("the first %d of %d bytes parsed", n, len(b))
			}
		}
		if _, err := Parse(append(b, 0)); err == nil {
			t.Error("a byte too many parsed")
		}
	}
}

func TestACommitPassesOnlyAsManyWritesAsItHasRoomFor(t *testing.T) {
	for shorter, want := range map[int]int{0: 0, 7: 1, 100: MaxPassed} {
		c := largestCommit()
		c.Name = c.Name[shorter:]
		for n := range Mark(100) {
			c.Pass(n / 2)
		}
		if _, _, err := ParseHead(c.Append(nil)); err != nil || len(c.Passed) != want {
			t.Errorf("with %d bytes to spare it passes %v: %v", shorter, c.Passed, err)
		}
	}
	c := largestCommit()
	c.Passed = []uint32{1}
	if _, _, err := ParseHead(c.Append(nil)); err == nil {
		t.Error("a commit over the limit parsed")
	}
}

func TestACommitKeepsFieldsThatThisBuildDoesNotKnow(t *testing.T) {
	c := Commit{Owner: "o", Name: "n", Version: 1, Mark: 1, Extra: Extra("").With(200, "later").With(TagUndated, "").With(201, "x")}
	b := c.Append(nil)
	got, _, err := ParseHead(b)
	if err != nil || !bytes.Equal(got.Append(nil), b) || !got.Extra.Has(TagUndated) || got.Extra.Has('l') {
		t.Fatalf("got %+v, %v", got, err)
	}
	for _, bad := range []Extra{"\x01", "\x01\x02a", c.Extra.With(202, strings.Repeat("x", maxExtraBytes))} {
		c.Extra = bad
		if _, _, err := ParseHead(c.Append(nil)); err == nil {
			t.Errorf("%q parsed", bad)
		}
	}
}

func TestFollows(t *testing.T) {
	c := Commit{Line: 3, Version: 30, Ancestry: []Ancestor{{2, 20}}}
	for old, want := range map[Ancestor]bool{{3, 29}: true, {3, 30}: false, {2, 20}: true, {2, 21}: false, {1, 1}: false} {
		if c.Follows(&Commit{Line: old.Line, Version: old.Last}) != want {
			t.Errorf("follows %+v: want %v", old, want)
		}
	}
}

func TestNameRules(t *testing.T) {
	for text, want := range map[string][3]bool{ // as a name, an owner and a type
		"crew-1 ü": {true, true, true}, "../x": {true, false, true}, "me": {true, false, true}, "": {false, false, true},
		"a\nb": {}, "a\x7f": {}, "a\u0085": {}, "\xff": {}, strings.Repeat("n", MaxNameBytes+1): {},
	} {
		if got := [3]bool{CheckName(text) == nil, CheckOwner(text) == nil, CheckType(text) == nil}; got != want {
			t.Errorf("%q: got %v, want %v", text, got, want)
		}
	}
}

// FuzzParseHead checks that a commit has one encoding, so a signature covers every byte.
func FuzzParseHead(f *testing.F) {
	c := largestCommit()
	f.Add(c.Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, rest, err := ParseHead(b); err == nil && !bytes.Equal(append(c.Append(nil), rest...), b) {
			t.Fatalf("%+v has two encodings", c)
		}
	})
}
