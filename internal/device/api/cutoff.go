package api

import (
	"slices"
	"strings"
)

// withCause follows the detail of a request that needed the radio with whatever is known to be wrong with it.
func (s *Server) withCause(detail string) string {
	return strings.Join(slices.Concat([]string{detail}, s.device.CutOff()), " ")
}
