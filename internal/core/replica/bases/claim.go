package bases

import (
	"slices"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
	"example.com/cairn/internal/model/wire"
)

// maxClaims fit a frame beside the longest route.
const maxClaims = 48

// claim asks about one version.
type claim struct {
	key     item.Key
	version item.Version
	stake   stake
	line    uint32 // of a body
}

// stake is what depends on the answer.
type stake byte

const (
	aListing stake = iota // nothing: it only asks what is there, and pins nothing
	aName                 // the asker's memory of it, so the bases must have it or a higher one
	aBody                 // a pin, so they must have that very one, or one that descends from it
)

// verdict answers a claim.
type verdict byte

const (
	notYet   verdict = iota // ask again
	kept                    // it is here, and pinned and synced if anything is at stake
	spent                   // so is a successor
	lacking                 // it is listed, and its body is not here
	unlisted                // the base lists nothing so high
	unseen                  // the same, and it lists all that the asker's order retires
)

func (v verdict) holds() bool { return v == kept || v == spent }

// question is some claims, by a device with an order.
type question struct {
	order  retirement.ID
	claims []claim
}

// stakedWhere returns the question with nothing at stake in the other claims.
func (q question) stakedWhere(stays func(at int) bool) question {
	q.claims = slices.Clone(q.claims)
	for at := range q.claims {
		if !stays(at) {
			q.claims[at].stake = aListing
		}
	}
	return q
}

func (q question) write(w *wire.Writer) {
	q.order.Write(w)
	for _, c := range q.claims {
		w.Fixed(uint64(c.key), 8)
		w.Uint(uint64(c.version))
		if w.Byte(byte(c.stake)); c.stake == aBody {
			w.Fixed(uint64(c.line), 4)
		}
	}
}

func readQuestion(r *wire.Reader) question {
	q := question{order: retirement.ReadID(r)}
	for r.More() {
		c := claim{key: item.Key(r.Fixed(8)), version: item.Version(r.Uint(uint64(item.MaxVersion))), stake: stake(r.Uint(uint64(aBody)))}
		if c.stake == aBody {
			c.line = uint32(r.Fixed(4))
		}
		if q.claims = append(q.claims, c); len(q.claims) > maxClaims || c.version == 0 {
			r.Fail()
		}
	}
	return q
}

func writeVerdicts(w *wire.Writer, verdicts []verdict) {
	for _, v := range verdicts {
		w.Byte(byte(v))
	}
}

func readVerdicts(r *wire.Reader, count int) []verdict {
	verdicts := make([]verdict, count)
	for at := range verdicts {
		verdicts[at] = verdict(r.Byte())
	}
	return verdicts
}

// statement is what a base signs. The asker's token keeps it from being used again after a base has lost its disk.
func statement(token uint64, q question, verdicts []verdict) []byte {
	w := wire.Writer("bases\n")
	w.Fixed(token, 8)
	w.Uint(uint64(len(verdicts)))
	writeVerdicts(&w, verdicts)
	q.write(&w)
	return w
}
