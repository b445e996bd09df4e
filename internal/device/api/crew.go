package api

import (
	"errors"
	"net/http"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/cache/plan"
	"example.com/cairn/internal/device/api/schema"
)

func memberJSON(m core.Member) schema.Member {
	state := schema.MemberSilent
	if m.Here {
		state = schema.MemberHere
	} else if m.Unknown {
		state = schema.MemberUnknown
	}
	return schema.Member{Name: m.Name, State: state}
}

func (s *Server) crew(w http.ResponseWriter, r request) error {
	s.device.CallRoll(r.Context())
	crew := s.device.Crew()
	return writeJSON(w, http.StatusOK, schema.Crew{Members: each(crew.Members, memberJSON), By: crew.By})
}

func (s *Server) nameCrew(w http.ResponseWriter, r request) error {
	if !r.query.Has("member") {
		return badRequest("Name each device that is going with member=, this one as member=me.")
	}
	switch err := s.device.NameCrew(each(r.query["member"], s.resolve)); {
	case errors.Is(err, plan.ErrBadCrew):
		return badRequest("Nothing changed, since %v.", err)
	case err != nil:
		return diskFull(err)
	}
	return s.crew(w, r)
}

func (s *Server) endCrew(w http.ResponseWriter, _ request) error {
	switch found, err := s.device.EndCrew(); {
	case err != nil:
		return diskFull(err)
	case !found:
		return notFound("Nobody has said who is going with this device.")
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
