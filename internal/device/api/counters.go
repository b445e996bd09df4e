package api

import (
	_ "embed"
	"maps"
	"math"
	"strings"

	"example.com/cairn/internal/model/wire"
)

// counterNames lists every counter. Prometheus cannot see the first rise of one that was not there at zero.
//
//go:embed counters.txt
var counterNames string

func withZeros(counted map[string]uint64) map[string]uint64 {
	all := map[string]uint64{}
	for name := range strings.FieldsSeq(counterNames) {
		all[name] = 0
	}
	maps.Copy(all, counted)
	return all
}

func noAirtime() map[string]float64 {
	seconds := map[string]float64{}
	for kind := range wire.Kind(math.MaxUint8) {
		seconds[kind.Purpose()] = 0
	}
	return seconds
}
