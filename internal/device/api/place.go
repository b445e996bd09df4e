package api

import (
	"io"
	"net/http"
	"slices"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/geo/whereabouts"
	"example.com/cairn/internal/model/item"
)

// A file is sent for its whereabouts before it is shrunk, so few may be open at once. The rest of a longer one is not read.
const (
	maxLocatings    = 2
	maxLocatedBytes = 32_000_000
)

func describePlace(header http.Header, place item.Place) {
	point, extent := whereabouts.InDegrees(place)
	if point != nil {
		header.Set(schema.HeaderPlace, point.String())
	}
	if extent != nil {
		header.Set(schema.HeaderExtent, extent.String())
	}
}

func extentJSON(place item.Place) *schema.Extent {
	_, extent := whereabouts.InDegrees(place)
	return extent
}

// locate says where a file is about, and stores nothing.
func locate(w http.ResponseWriter, r request) error {
	file, err := io.ReadAll(io.LimitReader(r.Body, maxLocatedBytes))
	if err != nil {
		return badRequest("The file did not arrive whole: %v.", err)
	}
	found, answer := whereabouts.Of(file), schema.Whereabouts{Taken: whereabouts.Taken(file)}
	answer.Place, answer.Extent = whereabouts.InDegrees(found.Place)
	if found.Remark != "" && found.Place.Known {
		answer.Detail = "The file has a place, but " + found.Remark + "."
	} else if found.Remark != "" {
		answer.Detail = "The file has no place: " + found.Remark + "."
	}
	return writeJSON(w, http.StatusOK, answer)
}

// choosePlace gives a place to a write that has its name, key and body.
func (s *Server) choosePlace(header http.Header, write *core.WriteRequest) error {
	given, err := parseGivenPlace(header)
	if err != nil {
		return err
	}
	earlier, before := s.earlier(write)
	if write.LargeBytes > 0 || before.Size() > item.MaxBodyBytes {
		s.locating.Lock()
		defer s.locating.Unlock()
	}
	named := whereabouts.Of(placeIn(s.bodyOfWrite(*write))).Place
	if named.Known { // only then does it matter what the body before named
		earlier.Body = placeIn(before)
	}
	write.Place = whereabouts.Choose(given, named, earlier)
	write.ByHand = whereabouts.Corrections(write.Place, named)
	// After a lost disk, or behind a write that may yet fail, the earlier version is known only when this one is signed.
	// By then only the list of a large body is at hand, so a place that such a body names stands.
	write.KeepPlace, write.GivenPlace, write.NoExtent = given.LeavesOpen() && (write.LargeBytes == 0 || !named.Known), given.Place, given.NoExtent
	return nil
}

func parseGivenPlace(header http.Header) (given whereabouts.Given, err error) {
	point, extent := header.Get(schema.HeaderPlace), header.Get(schema.HeaderExtent)
	if given.NoPlace = point == schema.None; point != "" && !given.NoPlace {
		if given.Place, err = parsePlace(schema.HeaderPlace, point); err != nil {
			return given, err
		}
	}
	if given.NoExtent = extent == schema.None; extent == "" || given.NoExtent {
		return given, nil
	}
	edges, err := schema.ParseExtent(extent)
	if err != nil {
		return given, badRequest("%s %v.", schema.HeaderExtent, err)
	}
	if given.NoPlace {
		return given, badRequest("An item without a place cannot have an extent; leave out %s for its middle.", schema.HeaderPlace)
	}
	given.Extent = whereabouts.FromDegrees(nil, &edges).Extent
	return given, nil
}

// earlier returns what a write will replace: the last one of its item in the outbox, or else the saved version.
func (s *Server) earlier(write *core.WriteRequest) (whereabouts.Earlier, *io.SectionReader) {
	for _, queued := range slices.Backward(s.outbox.List()) {
		if queued.Write.Name == write.Name && !queued.Refused() {
			return whereabouts.Earlier{Place: queued.Write.Place}, s.bodyOfWrite(queued.Write)
		}
	}
	if saved, _, held := s.device.Export(s.device.Identity().Device, write.Name); held {
		return whereabouts.Earlier{Place: saved.Place}, s.bodyOf(saved)
	}
	listed := s.device.Entry(s.device.Identity().Device, write.Name)
	if byHand := item.ByHandOf(listed.Type); byHand != (item.ByHand{}) {
		return whereabouts.Earlier{Place: listed.Place, ByHand: byHand}, section(nil)
	}
	return whereabouts.Earlier{}, section(nil)
}
