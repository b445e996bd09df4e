package search

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/cairn/internal/lab/check"
	"example.com/cairn/internal/lab/district"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/sim"
)

// largeWait lets the largest body cross the longest chain and the slowest link.
const largeWait = 2 * time.Minute

// Range is a read of some bytes of an item that may be large.
type Range struct {
	scenario.Op
	From, To int
}

func (p *Plan) isLarge(item int) bool { return p.Items[item].Name == largeName }

// writeLarge edits the last large body, or replaces it. Each sending is a write of its own, and so has bytes of its own.
func (g *game) writeLarge(w Write, sending Sending) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], g.plan.Seed<<32+uint64((w.At+sending.After).Milliseconds()))
	fresh := make([]byte, w.LargeBytes)
	_, _ = rand.NewChaCha8(seed).Read(fresh) // it never fails
	g.thinOut(fresh)
	if at := w.LargeBytes / 4; w.Changed < at && at < len(g.lastLarge) {
		fresh = slices.Concat(g.lastLarge[:at], fresh[:w.Changed], g.lastLarge[at:])
	}
	g.lastLarge = fresh
	call, err := g.WriteLarge(w.Client, w.Device, w.Item, fresh, district.WriteWait, lastQueued)
	if err != nil {
		return // a fault has stopped the upload
	}
	g.large[call.Digest] = fresh
	g.when(call, func() {
		if w.PowerCut && call.Outcome == record.Saved && g.Now() < g.plan.Storm {
			for device := range g.running {
				g.Play(device, scenario.Kill, scenario.Start)
			}
		}
	})
}

func (g *game) readRange(r Range) {
	call, span := g.Read(r.Client, r.Device, r.Item), sim.Span{r.From, r.To}
	call.ReadRequest.Span = span
	node := g.Node(r.Device)
	g.when(call, func() {
		if g.Node(r.Device) == node { // or a restart has cut the answer off
			g.checkLarge(call, span)
		}
	})
}

// checkLarge holds the bytes of a large answer against those that were written. The checker sees only their list.
func (g *game) checkLarge(call *sim.Call, span sim.Span) {
	list, device := call.ReadResult.Sealed, int(call.Device)
	if call.Outcome != record.OK || !list.IsLarge() {
		return
	}
	want := g.large[call.Digest]
	switch got, err := g.LargeBytes(device, list, span); {
	case err == nil && !bytes.Equal(got, want[min(span[0], len(want)):min(span[1], len(want))]):
		g.flag(check.Whole, "blend", device, int(call.Item), "bytes %d to %d of version %d are not those that were written", span[0], span[1], call.Version)
	case err != nil && g.Node(device) != nil && !g.wasSpoilt(device):
		g.flag(check.Whole, "broken-off", device, int(call.Item), "served bytes %d to %d of version %d from a sound disk, but: %v", span[0], span[1], call.Version, err)
	}
}

func (g *game) wasSpoilt(device int) bool {
	return slices.Contains(g.rotten, device) || slices.ContainsFunc(g.Faults, func(f scenario.Fault) bool {
		return f.Device == device && f.At <= g.Now() && (f.Kind == scenario.Damage || f.Kind == scenario.Lose)
	})
}
