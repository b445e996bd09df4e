package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	shortestFault, longestFault = 5 * time.Second, 60 * time.Second
	minFaultGap                 = 100 * time.Millisecond
)

func drawBetween(rng *rand.Rand, low, high time.Duration) time.Duration {
	return (low + time.Duration(rng.Int64N(int64(high-low)+1))).Truncate(time.Millisecond)
}

// AddRandomFaults adds faults drawn from the seed, one every gap on average,
// each lasting 5 to 60 s. The kinds come round in turn, in random order, so
// that a short run sees them all. A device has one fault at a time, and devices
// that the scenario's own faults name are left alone.
func (s *Scenario) AddRandomFaults(gap time.Duration) error {
	if gap < minFaultGap || gap > s.Duration() {
		return fmt.Errorf("faults every %v: want a gap from %v to the length of the run", gap, minFaultGap)
	}
	rng := rand.New(rand.NewPCG(s.Seed, faultStream))
	between := func(low, high time.Duration) time.Duration { return drawBetween(rng, low, high) }
	freeFrom := make([]time.Duration, s.Devices())
	for _, f := range s.Faults {
		freeFrom[f.Device] = s.Duration()
	}
	var deck []FaultKind
	for at := between(gap/2, gap*3/2); at < s.Duration(); at += between(gap/2, gap*3/2) {
		var free []int
		for device, from := range freeFrom {
			if from < at {
				free = append(free, device)
			}
		}
		if len(free) == 0 {
			continue
		}
		if len(deck) == 0 {
			deck = []FaultKind{Kill, Pause, Mute, Wipe, Rollback, Skew}
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		device, end := free[rng.IntN(len(free))], at+between(shortestFault, longestFault)
		add := func(at time.Duration, kinds ...FaultKind) {
			for _, kind := range kinds {
				s.Faults = append(s.Faults, Fault{At: at, Kind: kind, Device: device})
			}
		}
		switch deck[0] {
		case Kill:
			add(at, Kill)
			add(end, Start)
		case Pause:
			add(at, Pause)
			add(end, Resume)
		case Mute:
			add(at, Mute)
			add(end, Unmute)
		case Wipe:
			add(at, Kill, Wipe)
			add(end, Start)
		case Rollback: // the device runs between snapshot and rollback, so that it has something to lose
			again := end + between(shortestFault, longestFault)
			add(at, Kill, Snapshot)
			add(at+shortestFault, Start)
			add(end+shortestFault, Kill, Rollback)
			end = again + shortestFault
			add(end, Start)
		case Skew:
			skews := []time.Duration{30 * time.Second, time.Hour, 24 * time.Hour, 365 * 24 * time.Hour}
			skew := skews[rng.IntN(len(skews))] * time.Duration(2*rng.IntN(2)-1)
			s.Faults = append(s.Faults, Fault{At: at, Kind: Skew, Device: device, Skew: skew}, Fault{At: end, Kind: Skew, Device: device})
		}
		deck, freeFrom[device] = deck[1:], end
	}
	s.Faults = slices.DeleteFunc(s.Faults, func(f Fault) bool { return f.At >= s.Duration() })
	slices.SortStableFunc(s.Faults, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return nil
}
