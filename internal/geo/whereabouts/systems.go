package whereabouts

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
)

// systems lists the codes of the EPSG dataset, version 12.029, that count degrees from Greenwich on
// WGS 84's ellipsoid or its twin GRS 80, without the six whose datum is known to be over 10 m off.
//
//go:embed systems.txt
var systems string

var (
	wgs84Codes = strings.Fields(systems)
	systemCode = regexp.MustCompile(`(?i)(CRS:?8[34]h?|WGS ?84)$|\b(\d+)$`)
)

// agreesWithWGS84 takes a name such as "urn:ogc:def:crs:EPSG::4674".
func agreesWithWGS84(system string) bool {
	match := systemCode.FindStringSubmatch(system)
	return match != nil && (match[1] != "" || slices.Contains(wgs84Codes, match[2]))
}
