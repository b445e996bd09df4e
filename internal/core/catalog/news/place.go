package news

import (
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// writePlace starts with 0 for no place, an odd number for a point, and an even one
// for a point with an extent, whose edges follow as their distances from the point.
func writePlace(w *wire.Writer, last *item.Place, p item.Place) {
	if !p.Known {
		w.Int(0)
		return
	}
	head := 2*int64(p.Lat-last.Lat) + 1
	if p.Extent.Known() {
		head += sign(head) // away from 0
	}
	w.Int(head)
	w.Int(int64(p.Lon - last.Lon))
	if e := p.Extent; e.Known() {
		for _, distance := range [...]int32{e.South - p.Lat, e.West - p.Lon, e.North - p.Lat, e.East - p.Lon} {
			w.Int(int64(distance))
		}
	}
	*last = p
}

func readPlace(r *wire.Reader, last *item.Place) item.Place {
	head := r.Int()
	if head == 0 {
		return item.Place{}
	}
	hasExtent := head%2 == 0
	if hasExtent {
		head -= sign(head)
	}
	beside := func(origin int32) int32 { return origin + int32(r.Int()) }
	p := item.Place{Lat: last.Lat + int32(head>>1), Lon: beside(last.Lon), Known: true}
	if hasExtent {
		p.Extent = item.Extent{South: beside(p.Lat), West: beside(p.Lon), North: beside(p.Lat), East: beside(p.Lon)}
	}
	*last = p
	return p
}

func sign(n int64) int64 { return min(max(n, -1), 1) }
