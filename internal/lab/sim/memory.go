package sim

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"example.com/cairn/internal/lab/machine"
	"example.com/cairn/internal/lab/scenario"
)

// gcPercent suits a heap that is large and mostly free of pointers, where frequent collections are cheap.
// A very large one gets a smaller share for its garbage, or it would not fit.
func gcPercent(bytes int64) int64 {
	const garbageBytes = 8e9
	return min(max(100*garbageBytes/max(bytes, 1), 15), 60)
}

// MemoryNeeded estimates a run's peak memory in bytes, after PrepareHeap.
func MemoryNeeded(sc *scenario.Scenario) int64 {
	const perDevice, perCatalogEntry, perDeviceSecond = 2_000_000, 45, 500
	// Devices gather small copies at about this pace, until they have a fifth of the items.
	const perCopy, copiesPerSecond = 500, 12
	copies := min(copiesPerSecond*sc.Seconds, len(sc.Items)/5)
	live := int64(sc.Devices()) * int64(perDevice+perCopy*copies+perCatalogEntry*len(sc.Items)+perDeviceSecond*sc.Seconds)
	for _, it := range sc.Items {
		live += int64(it.Bytes) * 5 / 4
	}
	return live * (100 + gcPercent(live)) / 100
}

// MemoryAllowed is how many bytes of this machine's memory runs may plan to use.
func MemoryAllowed() int64 {
	total, _ := machine.Memory()
	return total / 10 * 6
}

// PrepareHeap tunes a process that will do nothing but simulate, in about that
// many bytes. Hundreds of nodes look things up all over gigabytes, so address
// translation is a large cost. The heap is grown by blocks that are never
// touched, marked for huge pages and freed; what is allocated later lands there.
// It refuses if the machine has less memory than that.
func PrepareHeap(bytes int64) error {
	total, _ := machine.Memory()
	if bytes > total {
		return fmt.Errorf("this needs about %.1f GB of memory, and the machine has %.1f GB; try fewer devices, items or runs at once",
			float64(bytes)/1e9, float64(total)/1e9)
	}
	percent := gcPercent(bytes)
	if bytes < total/16 { // there is room to collect half as often
		percent *= 2
	}
	debug.SetGCPercent(int(percent))
	// Go clears a whole block if any of it has been in use, which would give it small pages before it is marked.
	const blockBytes = 16 << 20
	blocks := make([][]byte, min(2*bytes, MemoryAllowed())/blockBytes+1) // the estimate may be low
	for i := range blocks {
		blocks[i] = make([]byte, blockBytes)
		preferHugePages(blocks[i])
	}
	runtime.KeepAlive(blocks)
	runtime.GC()
	return nil
}
