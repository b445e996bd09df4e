package api

import (
	"strconv"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// selectionParams are the query parameters that make a selection.
const selectionParams = "prefix owner near within"

func (s *Server) selection(r request) (selection core.Selection, err error) {
	selection.Prefix, selection.Owner = s.filter(r)
	if !r.query.Has("near") && !r.query.Has("within") {
		return selection, nil
	}
	selection.WithinM = schema.DefaultWithinM
	if r.query.Has("within") {
		if selection.WithinM, err = strconv.ParseFloat(r.query.Get("within"), 64); err != nil || !(selection.WithinM > 0) {
			return selection, badRequest("within must be a positive number of metres.")
		}
	}
	if near := r.query.Get("near"); near != me {
		selection.Near, err = parsePlace("near", near)
		return selection, err
	}
	if selection.Near = s.device.Status().Place; !selection.Near.Known {
		return selection, badRequest("This device has no position; send near=LAT,LON.").because("no-fix")
	}
	return selection, nil
}

// checkedSelection refuses a prefix or an owner that no item can have, and that might not fit a frame.
func (s *Server) checkedSelection(r request) (core.Selection, error) {
	selection, err := s.selection(r)
	if err != nil {
		return selection, err
	}
	if err := item.CheckName(selection.Prefix); selection.Prefix != "" && err != nil {
		return selection, badRequest("No name has this prefix: %v.", err)
	}
	if err := item.CheckOwner(selection.Owner); selection.Owner != "" && err != nil {
		return selection, badRequest("No device has this name: %v.", err)
	}
	return selection.Canonical(), nil
}

// planned wants a selection to be spelled out, so that nobody asks for everything by a slip.
func (s *Server) planned(r request) (core.Selection, error) {
	selection, err := s.checkedSelection(r)
	if err == nil && selection == (core.Selection{}) && !r.query.Has("prefix") {
		return selection, badRequest("Say which items with prefix=, owner= or near=; an empty prefix= means all.")
	}
	return selection, err
}
