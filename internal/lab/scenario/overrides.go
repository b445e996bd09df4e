package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"
)

// Overrides are the changes to a scenario that the lab's commands take as
// flags. The zero value changes nothing, and a copy is independent.
type Overrides struct {
	Seed            *uint64
	Seconds         *int
	MeasureFromS    *int
	RangeM          *float64
	BitsPerS        *int
	BackoffSlots    *Slots
	Loss            *float64
	Fade            *float64
	PositionErrorM  *float64
	CopyBudgetBytes *int64
	Packs           *float64
	SyncMs          *int
	UnicastBitsPerS *int
	UrgentEvery     *time.Duration
	UrgentBytes     *int
	FaultsEvery     *time.Duration

	// These shape a generated scenario, and are refused for a folder.
	Crews, Items          *int
	ReadsPerS, WritesPerS *float64
	Notice                *time.Duration

	Progress io.Writer // for warnings and the progress of a slow Load; nil for none
}

type override struct {
	name, usage string
	set         func(string) error
}

func (o *Overrides) all() []override {
	return []override{
		{"seed", "random seed `N`; a built-in scenario is drawn afresh from it", into(&o.Seed, parseSeed)},
		{"seconds", "length of the run in `SECONDS`; scoring starts at the same share of it", into(&o.Seconds, parseSeconds)},
		{"measure-from", "score operations from this many `SECONDS` on", into(&o.MeasureFromS, parseSeconds)},
		{"crews", "size a built-in scenario to `N` crews of 16 devices and 500 items", into(&o.Crews, parseScaled[int](""))},
		{"items", "give a generated scenario `N` items", into(&o.Items, parseScaled[int](""))},
		{"read-rate", "give a generated scenario `N` reads a second in all", into(&o.ReadsPerS, parseFinite)},
		{"write-rate", "give a generated scenario `N` writes a second in all", into(&o.WritesPerS, parseFinite)},
		{"range", "radio range in `METRES`; the carrier-sense range keeps its ratio", into(&o.RangeM, parseFinite)},
		{"rate", "channel rate in `BITS` a second, such as 500k or 2M", into(&o.BitsPerS, parseScaled[int]("bps"))},
		{"backoff-slots", "senders draw their backoff from `N` slots; Linux uses 16", into(&o.BackoffSlots, parseScaled[Slots](""))},
		{"loss", "`SHARE` of frames lost on a short link, from 0 to 1", into(&o.Loss, parseFinite)},
		{"fade", "spread of each link's range, as a `SHARE` of it", into(&o.Fade, parseFinite)},
		{"position-error", "error of a position fix in `METRES`; negative for no fix", into(&o.PositionErrorM, parseFinite)},
		{"budget", "each device's copy budget in `BYTES`, such as 20MB", into(&o.CopyBudgetBytes, parseScaled[int64]("b"))},
		{"packs", "bodies shrink about `N` times when they are packed (default 1: random bytes)", into(&o.Packs, parseFinite)},
		{"mesh", "make the radios a routed mesh with `BITS` a second of unicast, such as 50M; for lab sim and lab up", into(&o.UnicastBitsPerS, parseScaled[int]("bps"))},
		{"sync-ms", "time that a disk takes over a sync, in `MILLISECONDS`; for the simulator only", into(&o.SyncMs, parseScaled[int]("ms"))},
		{"notice", "in a built-in scenario, tell each crew its next block this `DURATION` ahead, such as 5m", into(&o.Notice, time.ParseDuration)},
		{"urgent-every", "add a new urgent item every `DURATION` on average, such as 30s", into(&o.UrgentEvery, time.ParseDuration)},
		{"urgent-bytes", "give those items this many `BYTES` (default: 100 to 10,000 at random)", into(&o.UrgentBytes, parseScaled[int]("b"))},
		{"faults-every", "add a random fault of 5 to 60 s every `DURATION` on average, such as 10s", into(&o.FaultsEvery, time.ParseDuration)},
	}
}

// AddFlags adds one flag for each override, and says where progress goes.
func (o *Overrides) AddFlags(flags *pflag.FlagSet, progress io.Writer) {
	o.Progress = progress
	for _, each := range o.all() {
		flags.Func(each.name, each.usage, each.set)
	}
}

// Set does what the named flag does, for sweeps.
func (o *Overrides) Set(name, value string) error {
	var names []string
	for _, each := range o.all() {
		if each.name == name {
			if err := each.set(value); err != nil {
				return fmt.Errorf("%s %q: %w", name, value, err)
			}
			return nil
		}
		names = append(names, each.name)
	}
	return fmt.Errorf("no setting is called %q; there are %s", name, strings.Join(names, ", "))
}

// apply changes the settings, and checks the result.
func (o Overrides) apply(s *Settings) error {
	if o.Seconds != nil {
		s.MeasureFromS = s.MeasureFromS * *o.Seconds / s.Seconds
	}
	if o.RangeM != nil {
		s.Radio.SenseRangeM = s.Radio.SenseRangeM * *o.RangeM / s.Radio.RangeM
	}
	replace(&s.Seed, o.Seed)
	replace(&s.Seconds, o.Seconds)
	replace(&s.MeasureFromS, o.MeasureFromS)
	replace(&s.CopyBudgetBytes, o.CopyBudgetBytes)
	replace(&s.Packs, o.Packs)
	replace(&s.SyncMs, o.SyncMs)
	replace(&s.Radio.UnicastBitsPerS, o.UnicastBitsPerS)
	replace(&s.Radio.RangeM, o.RangeM)
	replace(&s.Radio.BitsPerS, o.BitsPerS)
	replace(&s.Radio.BackoffSlots, o.BackoffSlots)
	replace(&s.Radio.Loss, o.Loss)
	replace(&s.Radio.Fade, o.Fade)
	replace(&s.Radio.PositionErrorM, o.PositionErrorM)
	return s.check()
}

func replace[T any](value, with *T) { *value = *cmp.Or(with, value) }

func into[T any](field **T, parse func(string) (T, error)) func(string) error {
	return func(text string) error {
		value, err := parse(strings.TrimSpace(text))
		if err == nil {
			*field = &value
		}
		return err
	}
}

func parseSeed(text string) (uint64, error) {
	seed, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, errors.New("want a whole number from 0")
	}
	return seed, nil
}

func parseSeconds(text string) (int, error) {
	if d, err := time.ParseDuration(text); err == nil && d%time.Second == 0 {
		return int(d / time.Second), nil
	}
	seconds, err := strconv.ParseInt(text, 10, 32)
	if err != nil {
		return 0, errors.New("want whole seconds, such as 600 or 10m")
	}
	return int(seconds), nil
}

func parseFinite(text string) (float64, error) {
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		return 0, errors.New("want a number")
	}
	return v, nil
}

// parseScaled reads a whole number that may end in k, M or G and then in unit.
func parseScaled[T ~int | int64](unit string) func(string) (T, error) {
	return func(text string) (T, error) {
		text = strings.TrimSuffix(strings.ToLower(text), unit)
		v, err := parseFinite(strings.NewReplacer("k", "e3", "m", "e6", "g", "e9", " ", "").Replace(text))
		if err != nil || v != math.Trunc(v) || math.Abs(v) > 1e15 {
			return 0, errors.New("want a whole number, which may end in k, M or G")
		}
		return T(v), nil
	}
}
