// Package tune is scaffolding for experiments.
package tune

import (
	"fmt"
	"os"
	"sort"
	"strconv"
	"sync"
	"sync/atomic"
)

// F returns a setting.
func F(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return v
	}
	return usual
}

var counters sync.Map

// On says whether to count.
var On = os.Getenv("T_stats") != ""

// Add counts.
func Add(name string, n int) {
	if !On {
		return
	}
	c, ok := counters.Load(name)
	if !ok {
		c, _ = counters.LoadOrStore(name, new(atomic.Int64))
	}
	c.(*atomic.Int64).Add(int64(n))
}

// Dump prints and resets.
func Dump(label string) {
	var rows []string
	counters.Range(func(k, v any) bool {
		if n := v.(*atomic.Int64).Swap(0); n != 0 {
			rows = append(rows, fmt.Sprintf("%s=%d", k, n))
		}
		return true
	})
	sort.Strings(rows)
	fmt.Fprintln(os.Stderr, "STATS", label, rows)
}

// Trace says whether to log.
var Trace = os.Getenv("T_trace") != ""
