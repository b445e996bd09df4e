package store

import "testing"

func TestAHallmarkAndItsOwnersSumOutlastAStart(t *testing.T) {
	folder := newDisk(1)
	s := open(t, folder)
	i := must(s.Learn(Listing{Owner: "other", Name: "flood", Version: 1, Hallmark: 7}))
	first := s.Sum(s.Entry(i).OwnerID)
	s.Raise(i, 2, 0xabcdef, 0, 0)
	sum := s.Sum(s.Entry(i).OwnerID)
	ok(t, s.Close())
	s = open(t, folder)
	if e := s.Entry(i); e.Hallmark != 0xabcdef || s.Sum(e.OwnerID) != sum || sum == first {
		t.Errorf("the hallmark is %x, and the sum went from %x to %x, and is now %x", e.Hallmark, first, sum, s.Sum(e.OwnerID))
	}
}
