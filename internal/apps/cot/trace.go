package cot

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// trace is what a word keeps of a client's latest that it is written over. That had replaced the client's earlier words at
// any device, which the new word cannot name if they lie beyond a split. In a type it is
//
//	CLIENTID.DATED.MADE.CAME.EARLIER
//
// in base 36. ID is the start of its id. DATED is in milliseconds since 1970, MADE and CAME count from it, and EARLIER is in seconds.
type trace struct {
	client, idStart   string
	dated, made, came time.Time
	earlier           time.Duration // than the word that keeps it
}

const (
	traceFields = 5
	// idStartBytes may match another word too, which at worst leaves one standing.
	idStartBytes = 2
	// maxTraceBytes has room for two, and fits any type that a word is given later.
	maxTraceBytes = 60
	// leastNames is how many names the traces leave room for.
	leastNames = 2
)

// tracing returns a new word with the traces of its item's last, the latest first, as far as they fit.
func (w Word) tracing(all []Word, roomBytes int) Word {
	w.traces = nil
	i := slices.IndexFunc(all, w.sharesItemWith)
	if i < 0 || all[i].fate == withdrawn {
		return w
	}
	last, traces := all[i], all[i].traces
	if last.latest && !last.made.IsZero() && last.Kind != Track {
		traces = append([]trace{{last.client, last.id[:min(len(last.id), idStartBytes)], last.dated, last.made, last.came, 0}}, traces...)
	}
	for _, t := range traces {
		t.earlier += max(cmp.Or(w.born, time.Now()).Sub(last.born), 0)
		more := append(slices.Clone(w.traces), t)
		if isCovered := w.latest && w.Kind != Track && w.FollowsByClocks(w.traced(t)); !isCovered && len(tracesText(more)) <= min(roomBytes-leastNames*codeBytes, maxTraceBytes) {
			w.traces = more
		}
	}
	return w
}

func (w Word) traced(t trace) Word {
	return Word{client: t.client, dated: t.dated, made: t.made, came: t.came, born: w.born.Add(-t.earlier)}
}

// replacesByTrace spares a word that may have named the traced one.
func (w Word) replacesByTrace(old Word) bool {
	return slices.ContainsFunc(w.traces, func(t trace) bool {
		return w.traced(t).FollowsOwn(old) && !slices.ContainsFunc(old.seen, func(id string) bool { return strings.HasPrefix(id, t.idStart) })
	})
}

// RestsOnAges reports whether the ages decide if it replaces the other.
func (w Word) RestsOnAges(old Word) bool {
	return w.Says != old.Says && (w.latest && w.FollowsByClocks(old) || slices.ContainsFunc(w.traces, func(t trace) bool { return w.traced(t).FollowsByClocks(old) }))
}

func tracesText(traces []trace) string {
	var fields []string
	for _, t := range traces {
		fields = append(fields, t.client+t.idStart)
		dated := t.dated.UnixMilli()
		for _, n := range []int64{dated, t.made.UnixMilli() - dated, t.came.UnixMilli() - dated, int64(t.earlier.Round(time.Second).Seconds())} {
			fields = append(fields, strconv.FormatInt(n, 36))
		}
	}
	return strings.Join(fields, ".")
}

func parseTraces(text string) (traces []trace) {
	for fields := range slices.Chunk(strings.Split(text, "."), traceFields) {
		if len(fields) == traceFields && len(fields[0]) >= codeBytes {
			dated := number(fields[1])
			traces = append(traces, trace{
				fields[0][:codeBytes], fields[0][codeBytes:],
				time.UnixMilli(dated), time.UnixMilli(dated + number(fields[2])), time.UnixMilli(dated + number(fields[3])), time.Duration(number(fields[4])) * time.Second,
			})
		}
	}
	return traces
}
