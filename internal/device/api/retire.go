package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/nap"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/retirement"
)

const maxRetiredOwners = 256

// retireDevice is what the office's orders ask of a node.Device.
type retireDevice interface {
	DraftOrder(context.Context, core.Retiring) (core.Draft, error)
	Retire(signed []byte) (serial uint32, err error)
	RecallSpellings(owner, name string) core.Recall
	RecallPackage(mark string) core.Recall
}

// awaitRecall asks until a base has answered, or the time is up.
func awaitRecall(ctx context.Context, wait time.Duration, ask func() core.Recall) (done bool) {
	deadline, recall := time.Now().Add(wait), ask()
	for recall == core.RecallAsking && time.Until(deadline) >= sitesPoll && nap.For(ctx, sitesPoll) {
		recall = ask()
	}
	return recall == core.RecallDone
}

func (s *Server) draftOrder(w http.ResponseWriter, r request) error {
	selection, err := s.parseRetiring(r)
	if err != nil {
		return err
	}
	d, err := s.device.DraftOrder(r.Context(), selection)
	if err != nil {
		return notRetired(err)
	}
	return writeJSON(w, http.StatusOK, schema.Draft{
		Order: d.Serial, Bases: []string{s.device.Identity().Device, d.Mate}, Text: d.Text,
		Versions: d.Versions, Deletions: d.Deletions, Bytes: d.Bytes, Owners: d.Owners, Examples: append([]string{}, d.Examples...),
		Spared: schema.Spared{Records: d.Records, Kept: d.Kept, Unconfirmed: d.Unconfirmed, Displaced: d.Displaced},
	})
}

func (s *Server) parseRetiring(r request) (selection core.Retiring, err error) {
	var errs [2]error
	selection = core.Retiring{Owners: r.query["owners"], Prefix: r.query.Get("prefix")}
	selection.StandDown, errs[0] = r.flag("stand_down")
	selection.Final, errs[1] = r.flag("final")
	if err := errors.Join(errs[:]...); err != nil {
		return selection, err
	}
	if r.query.Has("older_than_ms") {
		ms, err := strconv.ParseUint(r.query.Get("older_than_ms"), 10, 42)
		if selection.OlderThan = time.Duration(ms) * time.Millisecond; err != nil {
			return selection, badRequest("older_than_ms must be a number of milliseconds.")
		}
	}
	switch {
	case len(selection.Owners) == 0 && selection.Prefix == "" && !r.query.Has("older_than_ms"):
		return selection, badRequest("Say what to retire, by owners, prefix or older_than_ms.")
	case len(selection.Owners) == 0 && selection.StandDown:
		return selection, badRequest("stand_down needs the owners that have gone home.")
	case len(selection.Owners) > maxRetiredOwners || len(selection.Prefix) > item.MaxNameBytes:
		return selection, badRequest("One order takes up to %d owners, and a prefix of up to %d bytes.", maxRetiredOwners, item.MaxNameBytes)
	}
	for _, owner := range selection.Owners {
		if item.CheckOwner(owner) != nil || !s.device.HasHeardOf(owner) {
			return selection, badRequest("This device has never heard of one called %q.", owner)
		}
	}
	return selection, nil
}

func (s *Server) takeOrder(w http.ResponseWriter, r request) error {
	signed, err := io.ReadAll(io.LimitReader(r.Body, retirement.MaxBytes+1))
	if err != nil {
		return badRequest("The order did not arrive whole: %v.", err)
	}
	switch _, err := s.device.Retire(signed); {
	case errors.Is(err, retirement.ErrNotOffice), errors.Is(err, retirement.ErrMalformed):
		return badRequest("Nothing is retired, since %v.", err)
	case errors.Is(err, core.ErrReplayed):
		return notRetired(err)
	case err != nil:
		return diskFull(err)
	}
	return writeJSON(w, http.StatusOK, retirementJSON(s.device.Status().Retirement))
}

func notRetired(err error) error {
	return refuse(http.StatusConflict, schema.NotRetired, "Nothing is retired, since %v.", err)
}

// retirementJSON is nil before the first order.
func retirementJSON(r core.Retirement) *schema.Retirement {
	if r.Order == 0 {
		return nil
	}
	return &schema.Retirement{Order: r.Order, Kept: r.Kept, Unconfirmed: r.Unconfirmed}
}

// atRestJSON is nil while nothing is.
func atRestJSON(r core.AtRest) *schema.AtRest {
	if r.Items == 0 {
		return nil
	}
	return &schema.AtRest{Versions: r.Items, Bytes: r.Bytes, Unread: r.Unread, ReadWithinMs: r.ReadWithin.Milliseconds()}
}
