package schema

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
)

// HeaderSameAs has a SameAs, on a write or a read.
const HeaderSameAs = "Cairn-Same-As"

// HeaderRestores has the commit of the version that a write brings back, in base 64.
const HeaderRestores = "Cairn-Restores"

// SameAs names the version that another only repeats, and whose follow-ups it therefore keeps.
type SameAs struct {
	Version   uint64 `json:"version"`
	EarlierMs int64  `json:"earlier_ms"` // how much older that one is
}

// ParseSameAs reads VERSION or VERSION,EARLIER_MS.
func ParseSameAs(text string) (SameAs, error) {
	versionText, msText, _ := strings.Cut(text, ",")
	version, versionErr := strconv.ParseUint(strings.TrimSpace(versionText), 10, 53)
	ms, msErr := strconv.ParseUint(cmp.Or(strings.TrimSpace(msText), "0"), 10, 42)
	if versionErr != nil || msErr != nil || version == 0 {
		return SameAs{}, errors.New("must be a version, or VERSION,EARLIER_MS")
	}
	return SameAs{version, int64(ms)}, nil
}

// String gives the header's form.
func (s SameAs) String() string { return fmt.Sprintf("%d,%d", s.Version, s.EarlierMs) }

// ReasonDamaged refuses a write whose HeaderRestores has a bad signature.
const ReasonDamaged = "damaged"
