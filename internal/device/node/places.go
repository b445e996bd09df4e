package node

import (
	"crypto/sha256"
	"sync"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

// maxNamedPlaces is more than an outbox's writes and the versions below them.
const maxNamedPlaces = 4096

// namedPlaces are those of the bodies that were parsed last. A write needs the earlier version's as it is signed, when the whole node would wait for that.
type namedPlaces struct {
	mu sync.Mutex
	of map[[sha256.Size]byte]item.Place
}

func (p *namedPlaces) in(body []byte) item.Place {
	digest := sha256.Sum256(body)
	p.mu.Lock()
	place, known := p.of[digest]
	p.mu.Unlock()
	if known {
		return place
	}
	place = whereabouts.Of(body).Place
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.of == nil || len(p.of) >= maxNamedPlaces {
		p.of = map[[sha256.Size]byte]item.Place{}
	}
	p.of[digest] = place
	return place
}

// withPlaceOver says how a write takes its place from an earlier version, unless it takes that as it is.
func (d *Device) withPlaceOver(request core.WriteRequest) core.WriteRequest {
	if !request.KeepPlace {
		return request
	}
	given, named := whereabouts.Given{Place: request.GivenPlace, NoExtent: request.NoExtent}, d.places.in(request.Body)
	if !named.Known && given == (whereabouts.Given{}) {
		return request
	}
	if named.Known {
		if saved, _, held := d.Export(d.Identity().Device, request.Name); held {
			d.places.in(saved.Body())
		}
	}
	request.PlaceOver = func(earlier item.Place, byHand item.ByHand, body []byte) (item.Place, item.ByHand) {
		place := whereabouts.ChooseBy(d.places.in, given, named, whereabouts.Earlier{Place: earlier, Body: body, ByHand: byHand})
		return place, whereabouts.Corrections(place, named)
	}
	return request
}
