package simtest

import (
	"runtime"
	"testing"
	"weak"

	"example.com/cairn/internal/core"
)

// Bug 2021.
func TestAStoryThatHasEndedKeepsNoNodeAlive(t *testing.T) {
	var ended *testing.T
	var node weak.Pointer[core.Node]
	t.Run("story", func(t *testing.T) {
		ended, node = t, weak.Make(Begin(t, Row(2, Together, 3000)).Node(0))
	})
	if runtime.GC(); node.Value() != nil {
		t.Error("its first node is still in memory")
	}
	runtime.KeepAlive(ended) // as the parent of a parallel test does
}
