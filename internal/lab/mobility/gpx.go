package mobility

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/html/charset"

	"example.com/cairn/internal/lab/textfile"
)

// maxTrackOverlap is how many seconds two tracks of one logger may share.
const maxTrackOverlap = 5

// readGPX reads the timed track points of a GPX 1.0 or 1.1 file.
func readGPX(file *textfile.File) (*Trace, error) {
	t := &Trace{Format: "GPX", geographic: true, dated: true}
	decoder := xml.NewDecoder(file.Reader)
	decoder.CharsetReader = func(label string, in io.Reader) (io.Reader, error) {
		if strings.HasPrefix(strings.ToLower(label), "utf") {
			return in, nil // textfile has decoded it
		}
		return charset.NewReaderLabel(label, in)
	}
	tracks, untimed, err := readTracks(decoder)
	if err != nil {
		line, _ := decoder.InputPos()
		return nil, textfile.ErrorAt(file.Path, line, err)
	}
	if len(tracks) == 0 {
		return nil, fmt.Errorf("%s: no track point has a time; routes, waypoints and untimed tracks are not movement", file.Path)
	}
	name := filepath.Base(file.Path)
	t.noteRecorded(file.Path, untimed, "time")
	for i := range tracks {
		tracks[i] = t.withoutStrays(file.Path, tracks[i])
	}
	if !overlap(tracks) {
		t.Movement, t.Names = Movement{t.withoutStrays(file.Path, slices.Concat(tracks...)).path()}, []string{name}
		return t, nil
	}
	t.notef("%s: its %d tracks overlap in time, so each is a device", name, len(tracks))
	for i, track := range tracks {
		t.Movement, t.Names = append(t.Movement, track.path()), append(t.Names, fmt.Sprintf("%s track %d", name, i+1))
	}
	return t, nil
}

func overlap(tracks []recording) bool {
	tracks = slices.SortedFunc(slices.Values(tracks), func(a, b recording) int { return cmp.Compare(a[0].T, b[0].T) })
	for i, later := range tracks[1:] {
		if earlier := tracks[i]; later[0].T < earlier[len(earlier)-1].T-maxTrackOverlap {
			return true
		}
	}
	return false
}

// readTracks walks the tokens itself, so that an error has its line and a large file is never held whole.
func readTracks(decoder *xml.Decoder) (tracks []recording, untimed int, err error) {
	var (
		open  []string // the elements round the current token
		track recording
		point fix
		when  []byte
	)
	inside := func(names ...string) bool {
		return len(open) >= len(names) && slices.Equal(open[len(open)-len(names):], names)
	}
	for {
		token, err := decoder.RawToken()
		if errors.Is(err, io.EOF) && len(open) == 0 {
			return tracks, untimed, nil
		} else if errors.Is(err, io.EOF) {
			return nil, 0, fmt.Errorf("the file ends inside <%s>", open[len(open)-1])
		} else if err != nil {
			return nil, 0, err
		}
		switch token := token.(type) {
		case xml.StartElement:
			if open = append(open, token.Name.Local); open[0] != "gpx" {
				return nil, 0, fmt.Errorf("this is <%s>, not GPX", open[0])
			}
			if inside("trkpt") {
				when = when[:0]
				point.line, _ = decoder.InputPos()
				point.Point, err = trackPoint(token.Attr)
			}
		case xml.CharData:
			if inside("trkpt", "time") {
				when = append(when, token...)
			}
		case xml.EndElement:
			switch text := strings.TrimSpace(string(when)); {
			case !inside(token.Name.Local):
				return nil, 0, fmt.Errorf("</%s> closes nothing here", token.Name.Local)
			case inside("trkpt") && text == "":
				untimed++
			case inside("trkpt"):
				point.T, err = unixSeconds(text)
				track = append(track, point)
			case (inside("trk") || inside("gpx")) && len(track) > 0:
				tracks, track = append(tracks, track), nil
			}
			open = open[:len(open)-1]
		}
		if err != nil {
			return nil, 0, err
		}
	}
}

func trackPoint(attributes []xml.Attr) (Point, error) {
	var v [2]float64
	for i, name := range [...]string{"lat", "lon"} {
		at := slices.IndexFunc(attributes, func(a xml.Attr) bool { return a.Name.Local == name })
		if at < 0 {
			return Point{}, fmt.Errorf("a track point has no %s", name)
		}
		var err error
		if v[i], err = strconv.ParseFloat(strings.TrimSpace(attributes[at].Value), 64); err != nil {
			return Point{}, fmt.Errorf("%s is %.40q; want decimal degrees", name, attributes[at].Value)
		}
	}
	return degrees(v[0], v[1])
}

// unixSeconds reads an ISO 8601 time. GPX says that one with no zone is UTC.
func unixSeconds(text string) (float64, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05", "2006-01-02T15:04:05Z0700", "2006-01-02T15:04:05Z07", "2006-01-02T15:04:05 Z07:00", "2006-01-02T15:04:05 Z0700", "2006-01-02T15:04:05 UTC", "2006-01-02T15:04"} {
		if at, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return float64(at.UnixMilli()) / 1000, nil
		}
	}
	return 0, fmt.Errorf("the time is %.40q; want one such as 2026-05-01T09:30:00Z", text)
}

// countFromFirstPoint moves time 0 to the earliest point of any device.
func (t *Trace) countFromFirstPoint() {
	first := slices.MinFunc(t.Movement, func(a, b Path) int { return cmp.Compare(a[0].T, b[0].T) })[0].T
	for _, path := range t.Movement {
		for i := range path {
			path[i].T = roundTo(path[i].T-first, 1000)
		}
	}
	if first < MaxSeconds {
		t.notef("time 0 is second %g of the files, the earliest point", first)
	} else {
		t.notef("time 0 is %s, the earliest point", time.UnixMilli(int64(first*1000)).UTC().Format(time.RFC3339))
	}
}
