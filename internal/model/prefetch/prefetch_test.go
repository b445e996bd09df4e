package prefetch

import (
	"slices"
	"testing"
)

func TestPrefetchingTakesAnythingAndChangesNothing(t *testing.T) {
	Value[[1000]int](nil)
	Value(&struct{}{})
	Slice([]int(nil))
	all := slices.Repeat([]byte{7}, 1000)
	for from := range all {
		Slice(all[from:])
	}
	if !slices.Equal(all, slices.Repeat([]byte{7}, 1000)) {
		t.Errorf("the bytes are now %v", all)
	}
}
