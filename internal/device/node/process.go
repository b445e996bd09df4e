package node

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// Every read allocates its body, so with a small heap Go would collect after
// every few dozen. The heap may always grow to heapFloorBytes, which with the
// runtime's own needs stays within a handheld's 30 MB. A collection costs what the
// heap has of pointers, and the catalog has none. So a larger heap grows by a part of the rest.
const (
	heapFloorBytes              = 17_000_000
	minGrowthBytes, scannedPart = 3_000_000, 3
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
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	live := max(heap[0].Value.Uint64(), goHeapMinimum)
	goal := max(heapFloorBytes, live+max(minGrowthBytes, heap[1].Value.Uint64()/scannedPart))
	debug.SetGCPercent(max(int(100*goal/live)-100, 1))
	runtime.AddCleanup(new(*byte), paceCollector, struct{}{})
}
