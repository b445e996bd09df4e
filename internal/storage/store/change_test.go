package store

import "testing"

// Seed 51323 of the search: the first of the three changes made the third pass for durable.
func TestABodyThatWaitsToBeRemovedAndPutAgainIsNotOnTheDisk(t *testing.T) {
	s, _ := driven(t)
	b := put(t, s, version(0, 1), Pinned)
	drain(s)
	b.Partner = 7
	ok(t, s.Update(b))
	if _, there := s.OnDisk(b.Index, b.Version); !there {
		t.Error("a new partner has taken it off the disk")
	}
	ok(t, s.Remove(b.Index, b.Version))
	put(t, s, version(0, 1), Pinned)
	if _, there := s.OnDisk(b.Index, b.Version); there {
		t.Error("it counts before the disk has followed")
	}
	drain(s)
	if _, there := s.OnDisk(b.Index, b.Version); !there {
		t.Error("it does not count afterwards")
	}
}
