package store

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

func TestManyNotesOfOneKindCrowdOutNoOthers(t *testing.T) { // bug 3021
	const receipts = 100_000
	d := newDisk(1)
	s := must(Open(d, self, noon, 1))
	for n := range receipts {
		must(0, s.SetNote(fmt.Sprint("write/", n), make([]byte, 130)))
	}
	must(0, s.SetSetting("plans", []byte("keep")))
	must(0, s.Sync())
	d.Crash()
	s = must(Open(d, self, noon, 1))
	if kept := len(maps.Collect(s.Notes("write/"))); kept != receipts || string(s.Note("plans")) != "keep" {
		t.Errorf("a start finds %d of %d receipts, and the setting %q", kept, receipts, s.Note("plans"))
	}
}

func TestNotesAreListedByAnyPrefix(t *testing.T) {
	n := newNotebook()
	for _, key := range []string{"b/1", "a/2/x", "a/1", "ab", "a", "ab/1"} {
		must(0, n.SetNote(key, []byte{1}))
	}
	for prefix, want := range map[string][]string{
		"": {"a", "a/1", "a/2/x", "ab", "ab/1", "b/1"}, "a": {"a", "a/1", "a/2/x", "ab", "ab/1"}, "a/": {"a/1", "a/2/x"}, "a/2/": {"a/2/x"}, "c/": nil,
	} {
		var got []string
		for key := range n.Notes(prefix) {
			got = append(got, key)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%q lists %q", prefix, got)
		}
	}
}
