package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Every read allocates its body, so with a small heap Go would collect after
// every few dozen. The heap may always grow to heapFloorBytes, which with the
// runtime's own needs stays within a handheld's 30 MB; a larger one grows little.
// That is cheap, since the catalog has no pointers to follow.
const (
	heapFloorBytes               = 17_000_000
	minGrowthBytes, minGCPercent = 3_000_000, 10
	// goHeapMinimum is the live heap that Go assumes when there is less.
	goHeapMinimum = 4 << 20
)

// TuneProcess sets Go's runtime up for a process that runs one device and nothing else.
func TuneProcess() {
	// One lock serialises the core, so more threads would only cost memory and wake-ups.
	runtime.GOMAXPROCS(1)
	paceCollector(struct{}{})
}

// paceCollector sets the next collection's goal, and has itself called after that collection.
func paceCollector(struct{}) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	bytes := max(live[0].Value.Uint64(), goHeapMinimum)
	percent := int(100*max(heapFloorBytes, bytes+minGrowthBytes)/bytes) - 100
	debug.SetGCPercent(max(percent, minGCPercent))
	runtime.AddCleanup(new(*byte), paceCollector, struct{}{})
}
