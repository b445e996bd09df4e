package item

import (
	"bytes"
	"reflect"
	"strings"
	"testing"

	"example.com/cairn/internal/model/wire/field"
)

func largestCommit() Commit {
	return Commit{
		Owner: strings.Repeat("o", MaxOwnerBytes), Name: strings.Repeat("n", MaxNameBytes), Type: strings.Repeat("t", MaxTypeBytes),
		Place: Place{-339e6, -706e6, true, Extent{-34e7, -71e7, -33e7, -70e7}}, Version: MaxVersion, Size: 4, Digest: [32]byte{1}, Line: 2,
		Ancestry: []Ancestor{MaxAncestors - 1: {3, 4}}, Mark: 5, Parent: 9, KeepFrom: 8, Again: true, Restore: Restore{MaxVersion, MaxRestoredAge, true, true}, Unvouched: true, Supplants: true,
		Extra: Extra("").With(100, strings.Repeat("x", maxExtraBytes-2)), PublicKey: [32]byte{6}, Certificate: [64]byte{7}, Signature: [64]byte{8},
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
	c := Commit{Owner: "o", Name: "n", Version: 1, Mark: 1, Extra: Extra("").With(100, "later").With(TagUndated, "").With(101, "x")}
	b := c.Append(nil)
	got, _, err := ParseHead(b)
	if err != nil || !bytes.Equal(got.Append(nil), b) || !got.Extra.Has(TagUndated) || got.Extra.Has('l') {
		t.Fatalf("got %+v, %v", got, err)
	}
	for _, bad := range []Extra{"\x01", "\x01\x02a", c.Extra.With(102, "x")[:len(c.Extra)+2], c.Extra.With(field.Must|102, "")} {
		c.Extra = bad
		if _, _, err := ParseHead(c.Append(nil)); err == nil {
			t.Errorf("%q parsed", bad)
		}
	}
}

// The fields of this release can fill maxExtraBytes, so a later one needs more.
func TestFurtherFieldsTakeTheRoomThatACommitLeaves(t *testing.T) {
	for _, c := range []struct {
		shorter, more int
		fits          bool
	}{{0, 2, false}, {40, 40, true}, {40, 41, false}, {254, 255 - maxExtraBytes - 1, true}, {254, 256 - maxExtraBytes, false}} {
		commit := largestCommit()
		commit.Name, commit.Extra = commit.Name[c.shorter:], commit.Extra.With(101, strings.Repeat("x", c.more-2))
		if _, _, err := ParseHead(commit.Append(nil)); (err == nil) != c.fits || (commit.Check() == nil) != c.fits {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestOnlyKnownFieldsAreSignedAgain(t *testing.T) {
	c := Commit{Extra: Extra("").With(TagUndated, "").With(100, "later").With(lastTag, "x")}
	if got := c.KnownExtra(); got != Extra("").With(TagUndated, "").With(lastTag, "x") {
		t.Errorf("got %q", got)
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
