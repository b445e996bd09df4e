package item

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestBoundsFitAnyTypeAndIncludeNoOtherRecordsVersion(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		anyVersion := rapid.Map(rapid.Uint64Range(1, uint64(MaxUnsignedVersion)), func(n uint64) Version { return Version(n) })
		count := 2*rapid.IntRange(0, 8).Draw(t, "restores") + 1
		bounds := Bounds(slices.Sorted(slices.Values(rapid.SliceOfN(anyVersion, count, count).Draw(t, "bounds"))))
		given := strings.Repeat("t", rapid.IntRange(0, MaxGivenTypeBytes).Draw(t, "bytes"))
		stored := MarkSame(WithBounds(MarkRecord(given, MaxUnsignedVersion), bounds), SameAs{Version: MaxUnsignedVersion, Earlier: 50_000 * time.Hour})
		if CheckType(stored) != nil || MediaType(stored) != given {
			t.Fatalf("it is stored as %q", stored)
		}
		for _, bound := range bounds {
			for _, v := range []Version{bound, bound + 1} {
				if kept := BoundsOf(stored); kept.Include(v) && !bounds.Include(v) || len(given) < 80 && count <= 3 && !slices.Equal(kept, bounds) {
					t.Fatalf("%v are kept as %v", bounds, kept)
				}
			}
		}
	})
}
