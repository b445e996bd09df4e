package api

import (
	"fmt"
	"net/http"
	"strings"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/item"
)

// A key, a name and a body make a write the same as an earlier one, so that a repeat is known even to a device that has lost its disk.
// Such a request changes nothing. If it gives another urgency, type or place, it must not be told that those are saved.
// A repeat still gets the answer that settles it, with a header that names them. One that calls itself a first try has reused its key.

// checkSavedLabels passes a version that has been written over, of which nothing is served any more.
func (s *Server) checkSavedLabels(w http.ResponseWriter, r request, write core.WriteRequest, version item.Version) error {
	saved, _, held := s.device.Export(s.device.Identity().Device, write.Name)
	if !held || saved.Version != version {
		return nil
	}
	return checkLabels(w, r, write, saved.Type, saved.Place, fmt.Sprint("is saved as version ", version))
}

// checkLabels compares what a request gives with the stored type and the place of the write that answers it.
func checkLabels(w http.ResponseWriter, r request, write core.WriteRequest, storedType string, place item.Place, fate string) error {
	given, err := parseGivenPlace(r.Header)
	if write.Delete || err != nil {
		return nil
	}
	var others []string
	if r.Header.Get(schema.HeaderUrgent) != "" && item.IsUrgent(write.Type) != item.IsUrgent(storedType) {
		others = append(others, "urgency")
	}
	// A follow-up stays about the version and the follow-ups that its first try named, though its writer may have read later ones since.
	if item.MediaType(write.Type) != "" && item.WithoutSeen(item.ServedType(write.Type)) != item.WithoutSeen(item.ServedType(storedType)) {
		others = append(others, "type")
	}
	if given.NoPlace && place.Known || given.Known && (!place.Known || given.Lat != place.Lat || given.Lon != place.Lon) {
		others = append(others, "place")
	}
	if (given.NoExtent || given.Extent.Known()) && given.Extent != place.Extent {
		others = append(others, "extent")
	}
	if others == nil {
		return nil
	}
	if !write.First {
		w.Header().Set(schema.HeaderOtherLabels, strings.Join(others, ", "))
		return nil
	}
	return refuse(http.StatusUnprocessableEntity, schema.KeyReused, "The write with this Idempotency-Key %s, with another %s. To change that, write it with a new key.",
		fate, strings.Join(others, " and ")).because(schema.ReasonOtherLabels)
}
