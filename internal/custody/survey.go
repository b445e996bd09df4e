package custody

import (
	"maps"
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/store"
	"example.com/cairn/internal/wire"
)

const (
	// surveyWait is how long a new backup waits for the first answers.
	surveyWait = 200 * time.Millisecond
	// A survey is repeated at doubling intervals, since frames are lost and neighbours change.
	soonestSurvey = time.Second
	latestSurvey  = 30 * time.Second

	bodiesPerSurvey = 64
	// maxSurveys may be sent at a time, and await their answers.
	maxSurveys  = 4
	maxFindings = 4096
)

// survey asks the neighbours which of some bodies they have. Such a copy becomes a backup without a transfer.
type survey struct {
	token uint64
	keys  []item.Key
}

// finding is the best neighbour that has said that it has a body, if any.
type finding struct {
	holder             item.DeviceID
	rank               int
	waitUntil, expires time.Duration
}

// surveyFor asks about the bodies that have not been asked about lately.
func (k *Keeper) surveyFor(now time.Duration, bodies []store.Body) {
	maps.DeleteFunc(k.findings, func(_ item.Key, f finding) bool { return now > f.expires+latestSurvey })
	due := slices.DeleteFunc(slices.Clone(bodies), func(b store.Body) bool {
		f, asked := k.findings[k.store.Entry(b.Index).Key]
		return asked && now < f.expires || !asked && len(k.findings) >= maxFindings
	})
	for batch := range slices.Chunk(due[:min(len(due), maxSurveys*bodiesPerSurvey)], bodiesPerSurvey) {
		s := survey{token: k.newToken()}
		w := message(opSurvey, anyone, s.token)
		for _, b := range batch {
			key := k.store.Entry(b.Index).Key
			w.Fixed(uint64(key), 8)
			writeVersion(&w, b.Version)
			s.keys = append(s.keys, key)
			k.findings[key] = finding{waitUntil: now + surveyWait, expires: now + min(max(now-b.Since, soonestSurvey), latestSurvey)}
		}
		k.host.Send(w)
		k.surveys = append(k.surveys[max(len(k.surveys)+1-maxSurveys, 0):], s)
		k.reviewAt = min(k.reviewAt, now+surveyWait)
	}
}

func (k *Keeper) hearSurvey(from item.DeviceID, token uint64, r *wire.Reader) {
	var held, pinned uint64
	for n := 0; r.More() && n < bodiesPerSurvey; n++ {
		key, version := item.Key(r.Fixed(8)), readVersion(r)
		if b := k.heldOf(key); b.Version == version && version != 0 {
			if held |= 1 << n; b.Role == store.Pinned {
				pinned |= 1 << n
			}
		}
	}
	if r.OK() && held != 0 {
		w := message(opCopies, from, token)
		w.Fixed(held, 8)
		w.Fixed(pinned, 8)
		k.host.Send(w)
	}
}

// hearCopies prefers a device that has the body pinned already, which is the owner or a backup that was forgotten.
func (k *Keeper) hearCopies(from item.DeviceID, token uint64, r *wire.Reader) {
	held, pinned := r.Fixed(8), r.Fixed(8)
	at := slices.IndexFunc(k.surveys, func(s survey) bool { return s.token == token })
	peer, _ := findPeer(k.host.Peers(), from)
	if !r.OK() || at < 0 || peer.Quality < usableLink {
		return
	}
	for n, key := range k.surveys[at].keys {
		rank := peer.rank() + int(pinned>>n&1)*bestRank
		if f, asked := k.findings[key]; asked && held>>n&1 != 0 && rank > f.rank {
			f.holder, f.rank = from, rank
			k.findings[key] = f
		}
	}
}
