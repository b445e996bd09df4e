package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/cairn/internal/api/schema"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/plan"
)

func readinessJSON(r core.Readiness) schema.Readiness {
	return schema.Readiness{
		Items: r.All.Items, Bytes: r.All.Bytes, HeldItems: r.Held.Items, HeldBytes: r.Held.Bytes,
		GroupItems: r.InGroup.Items, GroupBytes: r.InGroup.Bytes, Behind: r.Behind, Ready: !r.Behind && r.InGroup == r.All,
	}
}

func planID(p core.Plan) string { return fmt.Sprintf("%08x", uint32(p.ID)) }

func planJSON(p core.Plan) schema.Plan {
	return schema.Plan{
		ID: planID(p), Prefix: p.Prefix, Owner: p.Owner, Near: placeJSON(p.Near), WithinM: p.WithinM,
		Group: p.Kind != plan.Keep, By: p.Author, ExpiresMs: p.Left.Milliseconds(), Readiness: readinessJSON(p.Readiness),
	}
}

func (s *Server) ready(w http.ResponseWriter, r request) error {
	selection, err := s.selection(r)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, readinessJSON(s.device.Readiness(selection)))
}

func (s *Server) plansOf(kinds ...plan.Kind) []core.Plan {
	return slices.DeleteFunc(s.device.Plans(), func(p core.Plan) bool { return !slices.Contains(kinds, p.Kind) })
}

// only narrows plans to those of the request's selection. No two fixes are equal, so near=me means any area around the device.
func (s *Server) only(r request, plans []core.Plan) ([]core.Plan, error) {
	selection, err := s.planned(r)
	return slices.DeleteFunc(plans, func(p core.Plan) bool {
		if r.query.Get("near") == me && p.Near.Known && p.Distance(selection.Near) <= p.WithinM {
			p.Near = selection.Near
		}
		return p.Selection != selection
	}), err
}

func (s *Server) keeps(w http.ResponseWriter, r request) (err error) {
	keeps := s.plansOf(plan.Keep, plan.GroupKeep)
	if len(r.query) > 0 {
		if keeps, err = s.only(r, keeps); err != nil {
			return err
		}
	}
	return writeJSON(w, http.StatusOK, schema.Keeps{Keeps: each(keeps, planJSON)})
}

func (s *Server) forecasts(w http.ResponseWriter, _ request) error {
	return writeJSON(w, http.StatusOK, schema.Forecasts{Next: each(s.plansOf(plan.Forecast), planJSON)})
}

func (r request) keepKind() (plan.Kind, error) {
	group, err := r.flag("group")
	if group {
		return plan.GroupKeep, nil
	}
	return plan.Keep, err
}

func (s *Server) keep(w http.ResponseWriter, r request) error {
	kind, err := r.keepKind()
	if err != nil {
		return err
	}
	return s.give(w, r, kind, 0)
}

func (s *Server) expect(w http.ResponseWriter, r request) (err error) {
	lasts := schema.DefaultForecast
	if r.query.Has("for") {
		if lasts, err = time.ParseDuration(r.query.Get("for")); err != nil || lasts < time.Second || lasts > plan.MaxForecast {
			return badRequest("for must be a time from 1s to %.0fh, such as 45m.", plan.MaxForecast.Hours())
		}
	}
	return s.give(w, r, plan.Forecast, lasts)
}

func (s *Server) give(w http.ResponseWriter, r request, kind plan.Kind, lasts time.Duration) error {
	selection, err := s.planned(r)
	if err != nil {
		return err
	}
	given, err := s.device.Give(kind, selection, lasts)
	if errors.Is(err, core.ErrNoRoom) {
		return refuse(http.StatusInsufficientStorage, schema.DiskFull, "These items cannot be kept: %v.", err).because("no-room")
	}
	if err != nil {
		return diskFull(err)
	}
	return writeJSON(w, http.StatusOK, planJSON(given))
}

func (s *Server) unkeep(w http.ResponseWriter, r request) error {
	kind, err := r.keepKind()
	switch {
	case err != nil:
		return err
	case r.query.Has("id"):
		return s.withdraw(w, r, plan.Keep, plan.GroupKeep)
	}
	return s.withdraw(w, r, kind)
}

func (s *Server) unexpect(w http.ResponseWriter, r request) error {
	return s.withdraw(w, r, plan.Forecast)
}

// withdraw ends the plan with an ID, or all with a selection: two members may have given the same at once.
func (s *Server) withdraw(w http.ResponseWriter, r request, kinds ...plan.Kind) (err error) {
	plans := s.plansOf(kinds...)
	switch {
	case !r.query.Has("id"):
		plans, err = s.only(r, plans)
	case len(r.query) > 1:
		err = badRequest("Send id= alone.")
	default:
		plans = slices.DeleteFunc(plans, func(p core.Plan) bool { return planID(p) != r.query.Get("id") })
	}
	if err != nil {
		return err
	}
	if len(plans) == 0 {
		return notFound("Nothing was asked for in exactly this way; the list of them gives the ID of each.")
	}
	for _, p := range plans {
		if err := s.device.Withdraw(p.ID); err != nil {
			return diskFull(err)
		}
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
