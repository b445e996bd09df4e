package api

import (
	"net/http"

	"example.com/cairn/internal/model/item"
)

func (s *Server) parseDisplaced(r request) (owner, name string, version item.Version, err error) {
	if owner, name, err = s.itemOf(r); err == nil {
		version, err = parseVersion("version", r.query.Get("version"))
	}
	return owner, name, version, err
}

func (s *Server) readDisplaced(w http.ResponseWriter, r request) error {
	owner, name, version, err := s.parseDisplaced(r)
	if err != nil {
		return err
	}
	sealed, ok := s.device.Displaced(owner, name, version)
	if !ok {
		return notFound("This device has no such displaced body. Two devices keep each one, and their status lists it.")
	}
	describeCommit(w.Header(), &sealed.Commit)
	sendBody(w, r, http.StatusOK, sealed.Type, s.bodyOf(sealed))
	return nil
}

func (s *Server) discardDisplaced(w http.ResponseWriter, r request) error {
	owner, name, version, err := s.parseDisplaced(r)
	if err != nil {
		return err
	}
	switch found, err := s.device.DiscardDisplaced(owner, name, version); {
	case err != nil:
		return diskFull(err)
	case !found:
		return notFound("This device knows of no such displaced version, or the version that replaces it is not saved yet.")
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
