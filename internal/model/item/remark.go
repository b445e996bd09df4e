package item

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// A remark is what the signing device knows of a record or a status, and every board needs alike.
// It stands in the stored type before ByHand and any Bounds, as a parameter that earlier releases pass on.

const (
	remarkStart   = ";+="
	remarkLetters = "0123456789abcdefghijklmnopqrstuvwxyz.-_"
	sinceUnit     = 100 * time.Millisecond
)

// SinceAbout returns how long after the version that it is about a status was given, if its writer has measured that.
// It outlasts the ages, which become guesses once all devices have been off.
func SinceAbout(storedType string) (_ time.Duration, measured bool) {
	units, err := strconv.ParseUint(remarkOf(storedType), 36, 32)
	return time.Duration(units) * sinceUnit, err == nil
}

// WithSinceAbout returns a status's stored type that says so, if that fits.
func WithSinceAbout(storedType string, since time.Duration) string {
	return withRemark(storedType, strconv.FormatInt(int64(since/sinceUnit), 36))
}

// Former is where a deleted record last was. The next records of its name say so, since others' statuses may keep it on the board.
type Former struct {
	After Version // versions up to this one were earlier records
	Place Place
}

// FormerOf returns what a record's deletion says of it.
func FormerOf(deletionType string, place Place) Former {
	return Former{slices.Max(append(BoundsOf(deletionType).Starts(), 0)), place}
}

// FormersOf returns those in a record's stored type, the latest first.
func FormersOf(storedType string) (formers []Former) {
	for text := range strings.SplitSeq(remarkOf(storedType), "_") {
		numbers := strings.Split(text, ".")
		if len(numbers) != 3 {
			return nil
		}
		after, afterErr := strconv.ParseUint(numbers[0], 36, 53)
		lat, latErr := strconv.ParseInt(numbers[1], 36, 32)
		lon, lonErr := strconv.ParseInt(numbers[2], 36, 32)
		if afterErr != nil || latErr != nil || lonErr != nil || max(lat, -lat) > 90*unitsPerDegree || max(lon, -lon) > 180*unitsPerDegree {
			return nil
		}
		formers = append(formers, Former{Version(after), Place{Lat: int32(lat), Lon: int32(lon), Known: true}})
	}
	return formers
}

// WithFormers returns a record's stored type with as many of the latest as fit.
func WithFormers(storedType string, formers []Former) string {
	var texts []string
	for _, f := range formers {
		texts = append(texts, strconv.FormatUint(uint64(f.After), 36)+"."+strconv.FormatInt(int64(f.Place.Lat), 36)+"."+strconv.FormatInt(int64(f.Place.Lon), 36))
		if with := withRemark(storedType, strings.Join(texts, "_")); remarkOf(with) != "" {
			storedType = with
		}
	}
	return storedType
}

// WithoutRemark returns a type that has none.
func WithoutRemark(storedType string) string { return withRemark(storedType, "") }

func remarkOf(storedType string) string {
	_, remark, _ := splitAtRemark(storedType)
	return remark
}

// withRemark leaves out one that might not fit with all marks.
func withRemark(storedType, remark string) string {
	before, _, after := splitAtRemark(storedType)
	if with := before + remarkStart + remark + after; remark != "" && fitsWithMarks(with) {
		return with
	}
	return before + after
}

func splitAtRemark(storedType string) (before, remark, after string) {
	rest, _ := cutBounds(storedType)
	rest, _ = cutByHand(rest)
	before, remark = cutRemark(rest)
	return before, remark, storedType[len(rest):]
}

func cutRemark(t string) (rest, remark string) {
	at := strings.LastIndex(t, remarkStart)
	if at < 0 || strings.Trim(t[at+len(remarkStart):], remarkLetters) != "" {
		return t, ""
	}
	return t[:at], t[at+len(remarkStart):]
}
