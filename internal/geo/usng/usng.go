// Package usng reads and writes positions in the United States National Grid, which on WGS 84 is the same as MGRS.
package usng

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"example.com/cairn/internal/device/api/schema"
)

const (
	bands   = "CDEFGHJKLMNPQRSTUVWX" // of 8 degrees from 80 S. The last has 12
	columns = "ABCDEFGHJKLMNPQRSTUVWXYZ"
	rows    = "ABCDEFGHJKLMNPQRSTUV"

	squareM = 100_000
	cycleM  = 20 * squareM // after which the rows' letters repeat
)

var reference = regexp.MustCompile(`^(\d{1,2}) ?([A-Z]) ?([A-Z]) ?([A-Z]) ?(\d+) ?(\d*)$`)

// Format gives the square metre of a place, such as "32U NE 64943 32790", or "" in the polar regions, which the grid leaves out.
func Format(p schema.Place) string {
	if !(p.Lat >= -80 && p.Lat <= 84) {
		return ""
	}
	band := bands[min(int((p.Lat+80)/8), len(bands)-1)]
	zone := zoneOf(band, p.Lon)
	easting, northing := project(p.Lat, p.Lon, zone)
	east, north := int(easting), int(math.Floor(northing))+5*cycleM
	column, row := columnsOf(zone)[east/squareM-1], rows[(north/squareM+firstRow(zone))%len(rows)]
	return fmt.Sprintf("%d%c %c%c %05d %05d", zone, band, column, row, east%squareM, north%squareM)
}

func zoneOf(band byte, lon float64) int {
	switch {
	case band == 'V' && lon >= 3 && lon < 12: // Norway's coast
		return 32
	case band == 'X' && lon >= 0 && lon < 42: // Svalbard
		return 31 + 2*int((lon+3)/12)
	}
	return int((lon+180)/6)%60 + 1
}

func columnsOf(zone int) string { return columns[(zone-1)%3*8:][:8] }

func firstRow(zone int) int { return (zone + 1) % 2 * 5 }

// ParsePlace takes LAT,LON in degrees, or a whole grid reference, which stands for the middle of its square.
func ParsePlace(text string) (schema.Place, error) {
	parts := reference.FindStringSubmatch(strings.ToUpper(strings.Join(strings.Fields(text), " ")))
	if parts == nil {
		place, err := schema.ParsePlace(text)
		if err != nil {
			err = fmt.Errorf("%w, or USNG, such as 32U NE 6494 3279", err)
		}
		return place, err
	}
	digits := parts[5] + parts[6]
	if len(digits)%2 == 1 || len(digits) > 10 || parts[6] != "" && len(parts[5]) != len(parts[6]) {
		return schema.Place{}, errors.New("must have as many digits to the east as to the north, and at most five of each")
	}
	noSuchSquare := fmt.Errorf("names the square %s%s, which zone %s%s does not have", parts[3], parts[4], parts[1], parts[2])
	zone, _ := strconv.Atoi(parts[1])
	if zone < 1 || zone > 60 {
		return schema.Place{}, noSuchSquare
	}
	band, column, row := strings.Index(bands, parts[2]), strings.Index(columnsOf(zone), parts[3]), strings.Index(rows, parts[4])
	if min(band, column, row) < 0 {
		return schema.Place{}, noSuchSquare
	}
	sideM := math.Pow10(5 - len(digits)/2)
	middle := func(square int, digits string) float64 {
		steps, _ := strconv.Atoi(digits)
		return float64(square*squareM) + math.Floor((float64(steps)+0.5)*sideM) + 0.5 // of a metre, or rounding could tip it into the next
	}
	south, north := float64(8*band-80), float64(8*band-72)
	if band == len(bands)-1 {
		north = 84
	}
	_, bandM := project((south+north)/2, meridianOf(zone), zone)
	northing := bandM + math.Remainder(middle(row-firstRow(zone), digits[len(digits)/2:])-bandM, cycleM)
	lat, lon := unproject(middle(column+1, digits[:len(digits)/2]), northing, zone)
	// A mistyped letter would otherwise send a crew hundreds of kilometres off. A square may straddle its band's edge.
	if slack := sideM / squareM; lat < south-slack || lat > north+slack {
		return schema.Place{}, noSuchSquare
	}
	return schema.Place{Lat: math.Round(lat*1e7) / 1e7, Lon: math.Round(lon*1e7) / 1e7}, nil
}
