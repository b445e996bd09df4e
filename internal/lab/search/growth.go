package search

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/sim"
	"example.com/cairn/internal/model/item"
)

// This file gives a plan's writes bodies whose sizes are hard to weigh: logs that grow by less than a commit, and large ones that pack.

const lineBytes = 200

// addLine makes an edit of every second item add one line to the last body that was sent.
func (g *game) addLine(call *sim.Call) {
	n := int(call.Item)
	if !g.plan.Growth || n%2 != 0 || call.Done { // a device that is off has had it recorded as it was
		return
	}
	if g.logs[n] == nil || len(g.logs[n])+lineBytes > item.MaxBodyBytes {
		g.logs[n] = call.WriteRequest.Body
		return
	}
	line := fmt.Appendf(nil, "%v at %v ", call.Digest, g.Now())
	g.logs[n] = slices.Concat(g.logs[n], bytes.Repeat(line, lineBytes)[:lineBytes])
	call.WriteRequest.Body, call.Digest = g.logs[n], record.DigestOf(g.logs[n])
}

// thinOut makes a large body pack well, by the seed: all of it, or only its start or its end.
func (g *game) thinOut(body []byte) {
	const row, kept = 10_000, 300
	if !g.plan.Growth {
		return
	}
	part := [...][]byte{body, body[:len(body)/2], body[len(body)/2:]}[g.plan.Seed%3]
	for cells := range slices.Chunk(part, row) {
		clear(cells[min(kept, len(cells)):])
	}
}
