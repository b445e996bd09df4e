package policy

import (
	"slices"
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

func TestSharesDivideTheLibraryAndOnlyALeaversShareMoves(t *testing.T) {
	const items = 400
	v := viewOf(1e6, slices.Repeat([]int{1000}, items)...)
	v.Members = []item.DeviceID{1, 2, 3, 4}
	shares := map[item.DeviceID]int{}
	for i := range store.Index(items) {
		key := v.Catalog.Entry(i).Key
		steward := Steward(key, v.Members)
		if shares[steward]++; v.InShare(i) != (steward == v.Self) {
			t.Errorf("item %d falls to %d, and is in the share of %d: %t", i, steward, v.Self, v.InShare(i))
		}
		if after := Steward(key, v.Members[:3]); steward != 4 && after != steward {
			t.Errorf("item %d has moved from %d to %d", i, steward, after)
		}
	}
	for _, id := range v.Members {
		if shares[id] < items/6 {
			t.Errorf("shares: %v", shares)
		}
	}
}

func TestALibraryFitsInHalfOfTheMembersRoom(t *testing.T) {
	v := viewOf(100_000, 60_000, 60_000, 60_000)
	for members, fits := range map[int]bool{1: false, 3: false, 4: true} {
		if v.Members = make([]item.DeviceID, members); v.LibraryFits() != fits {
			t.Errorf("with %d members it fits: %t", members, !fits)
		}
	}
}
