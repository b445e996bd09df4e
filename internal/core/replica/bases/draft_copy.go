package bases

import (
	"example.com/cairn/internal/core/replica/holding"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
)

// Both bases keep a draft before the office gets it. The next must include it, even if one of them has lost its disk by then.

const (
	draftPartBytes = wire.MaxMessageBytes - 64
	// draftPartsAtOnce cross the slowest link within answerWithin.
	draftPartsAtOnce = 4
)

// copyDraft sends the mate a text from an offset on, and gives it out once that has all of it on disk.
func (b *Bases) copyDraft(p *planning, plan uint64, text []byte, from int) {
	p.nextAt = b.now + answerWithin
	end := min(from+draftPartsAtOnce*draftPartBytes, len(text))
	for at := from; at < end; at += draftPartBytes {
		part := text[at:min(at+draftPartBytes, end)]
		b.callMate(b.mate(), opDraft, func(w *wire.Writer) {
			w.Fixed(plan, 8)
			w.Uint(uint64(len(text)))
			w.Uint(uint64(at))
			w.String(string(part))
		}, func(r *wire.Reader) {
			switch taken := holding.ReadFlag(r); {
			case b.plan != p:
			case !taken:
				b.endPlan(ErrChanged)
			case at+len(part) == len(text):
				b.giveOut(p, plan, text)
			case at+len(part) == end:
				b.copyDraft(p, plan, text, end)
			}
		})
	}
}

// draftCopy is the mate's draft that this base has last agreed to, as far as it has come.
type draftCopy struct {
	plan uint64
	text []byte
}

func (b *Bases) hearDraft(r *wire.Reader, answer func(taken bool)) {
	plan, size, at, part := r.Fixed(8), int(r.Uint(retirement.MaxBytes)), int(r.Uint(retirement.MaxBytes)), r.String(wire.MaxMessageBytes)
	c := &b.copied
	if !r.OK() || plan != c.plan || at != len(c.text) || at+len(part) > size {
		answer(false)
		return
	}
	if c.text = append(c.text, part...); len(c.text) < size {
		answer(true)
		return
	}
	text := c.text
	*c = draftCopy{}
	if o, err := retirement.Decode(text); err != nil || o.Plan != plan || b.hasRivalOf(o.Serial) || b.Book.NoteDraft(text) != nil {
		answer(false)
		return
	}
	b.Holder.AfterFlush(func(err error) { answer(err == nil) })
}

// hasRivalOf reports whether this base has, or is making, a draft that the mate's one with this number does not include.
func (b *Bases) hasRivalOf(serial uint32) bool {
	pending := b.Book.Pending()
	return pending != nil && pending.Serial >= serial || b.plan != nil && b.plan.drafted
}
