package api

import (
	"fmt"
	"net/http"
	"strings"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// A key, a name and a body make a write the same as an earlier one, so that a repeat is known even to a device that has lost its disk.
// Such a request changes nothing. If it gives another urgency, type or place, it must not be told that those are saved.
// A repeat still gets the answer that settles it, with a header that names them. One that calls itself a first try has reused its key.

// checkSavedLabels passes a version that an earlier release saved and that has been written over, since its labels are gone.
func (s *Server) checkSavedLabels(w http.ResponseWriter, r request, write core.WriteRequest, result core.WriteResult) error {
	labels := result.Labels
	if !labels.Known {
		saved, _, held := s.device.Export(s.device.Identity().Device, write.Name)
		if !held || saved.Version != result.Version {
			return nil
		}
		labels = writing.LabelsOf(saved.Type, saved.Place)
	}
	return checkLabels(w, r, write, labels, fmt.Sprint("is saved as version ", result.Version))
}

// checkLabels compares what a request gives with the labels of the write that answers it.
func checkLabels(w http.ResponseWriter, r request, write core.WriteRequest, has writing.Labels, fate string) error {
	wants, place := writing.LabelsOf(write.Type, write.Place), has.Place
	given, err := parseGivenPlace(r.Header)
	if write.Delete || err != nil {
		return nil
	}
	var others []string
	if r.Header.Get(schema.HeaderUrgent) != "" && wants.Urgent != has.Urgent {
		others = append(others, "urgency")
	}
	if item.MediaType(write.Type) != "" && wants.Type != has.Type {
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
