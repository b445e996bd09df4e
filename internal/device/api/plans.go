package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/device/api/schema"
)

func readinessJSON(r core.Readiness) schema.Readiness {
	behind, otherSites := coverageJSON(r.Coverage)
	return schema.Readiness{
		Items: r.All.Items, Bytes: r.All.Bytes, HeldItems: r.Held.Items, HeldBytes: r.Held.Bytes,
		GroupItems: r.InCrew.Items, GroupBytes: r.InCrew.Bytes, Unplaced: r.Unplaced, Behind: behind, OtherSites: otherSites, Retired: r.Retired, Ready: r.Ready(),
		Crew:    each(r.Crew, func(m core.Member) schema.Holder { return schema.Holder{Member: memberJSON(m), HeldItems: m.Held} }),
		Missing: each(r.Missing, itemJSON),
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
	selection, err := s.checkedSelection(r)
	if err != nil {
		return err
	}
	s.awaitSites(r.Context(), queryOf(selection), sitesWait)
	s.device.CallRoll(r.Context(), selection)
	l := s.device.Library() // first, since reading a selection back may outlast the members' answers
	ready := readinessJSON(s.device.Readiness(selection))
	ready.Incident = &schema.Incident{Items: l.All.Items, Bytes: l.All.Bytes, GroupItems: l.InCrew.Items, GroupBytes: l.InCrew.Bytes, Behind: l.Behind()}
	return writeJSON(w, http.StatusOK, ready)
}

func (s *Server) plansOf(kinds ...plan.Kind) []core.Plan {
	return slices.DeleteFunc(s.device.Plans(), func(p core.Plan) bool { return !slices.Contains(kinds, p.Kind) })
}

// progressOf is plansOf after the crew has had a moment to say what it holds.
func (s *Server) progressOf(r request, kinds ...plan.Kind) []core.Plan {
	plans := s.plansOf(kinds...)
	shared := slices.DeleteFunc(slices.Clone(plans), func(p core.Plan) bool { return p.Kind == plan.Keep })
	if len(shared) == 0 {
		return plans
	}
	s.device.CallRoll(r.Context(), each(shared, func(p core.Plan) core.Selection { return p.Selection })...)
	return s.plansOf(kinds...)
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

func (s *Server) keeps(w http.ResponseWriter, r request) error {
	alone, err := r.option("wait", "0")
	if err != nil {
		return err
	}
	var keeps []core.Plan
	if alone {
		keeps = s.plansOf(plan.Keep, plan.CrewKeep)
	} else {
		keeps = s.progressOf(r, plan.Keep, plan.CrewKeep)
	}
	if r.query.Del("wait"); len(r.query) > 0 {
		if keeps, err = s.only(r, keeps); err != nil {
			return err
		}
	}
	return writeJSON(w, http.StatusOK, schema.Keeps{Keeps: each(keeps, planJSON)})
}

func (s *Server) forecasts(w http.ResponseWriter, r request) error {
	return writeJSON(w, http.StatusOK, schema.Forecasts{Next: each(s.progressOf(r, plan.Forecast), planJSON)})
}

func (r request) keepKind() (plan.Kind, error) {
	group, err := r.flag("group")
	if group {
		return plan.CrewKeep, nil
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
	s.awaitSites(r.Context(), queryOf(selection), sitesWait)
	if err := s.checkMatch(r, kind, selection); err != nil {
		return err
	}
	if kind != plan.Keep {
		s.device.CallRoll(r.Context(), selection)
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

// checkMatch refuses a plan for nothing, unless it is meant for items that are still to come. A keep of a bare prefix always may be.
func (s *Server) checkMatch(r request, kind plan.Kind, selection core.Selection) error {
	emptyOK, err := r.option("empty", "ok")
	if err != nil || emptyOK || kind != plan.Forecast && selection == (core.Selection{Prefix: selection.Prefix}) {
		return err
	}
	found := s.device.Readiness(selection)
	if found.All.Items > 0 {
		return nil
	}
	detail := "This device knows of no such item."
	if found.Unplaced > 0 {
		detail = fmt.Sprintf("This device knows of no such item in that area, and of %d with no place.", found.Unplaced)
	}
	if found.Sites != core.ReachWhole {
		detail += " Other sites may have some, of which the base has not told."
	}
	return refuse(http.StatusNotFound, schema.NotFound, "%s Nothing changed.", detail).because(schema.NoMatch)
}

func (s *Server) unkeep(w http.ResponseWriter, r request) error {
	kind, err := r.keepKind()
	switch {
	case err != nil:
		return err
	case r.query.Has("id"):
		return s.withdraw(w, r, plan.Keep, plan.CrewKeep)
	}
	return s.withdraw(w, r, kind)
}

func (s *Server) unexpect(w http.ResponseWriter, r request) error {
	return s.withdraw(w, r, plan.Forecast)
}

// withdraw ends the plan with an ID, or all with a selection: near=me may mean several.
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
