package mobility

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/model/item"
)

// readFiles reads pairs of name and content as one trace. A .params file is only put beside the others.
func readFiles(t testing.TB, pairs ...string) (*Trace, error) {
	t.Helper()
	dir := t.TempDir()
	var paths []string
	for pair := range slices.Chunk(pairs, 2) {
		path := filepath.Join(dir, pair[0])
		if err := os.WriteFile(path, []byte(pair[1]), 0o600); err != nil {
			t.Fatal(err)
		}
		if filepath.Ext(path) != ".params" {
			paths = append(paths, path)
		}
	}
	return Read(io.Discard, paths...)
}

// walk is the movement that every format below spells: one device goes east
// and then north after a pause, while the other waits and then goes south.
var walk = Movement{
	{{0, Point{0, 0}}, {10, Point{100, 0}}, {20, Point{100, 0}}, {30, Point{100, 50}}},
	{{0, Point{40, 80}}, {20, Point{40, 80}}, {30, Point{40, 60}}},
}

func inDegrees(p Point) (lat, lon float64) {
	return item.PlaceAt(-33.9, 179.9995).Moved(p.X, p.Y).Degrees()
}

func gpxTrack(path Path) string {
	text := "<trk><trkseg><trkpt lat='1' lon='1'/>"
	for _, w := range path {
		lat, lon := inDegrees(w.Point)
		text += fmt.Sprintf("<trkpt lon='%.7f' lat='%.7f'><ele>3</ele><time>2026-05-01T11:30:%06.3f+02:00</time></trkpt>\n", lon, lat, w.T)
	}
	return text + "</trkseg></trk>"
}

func gpx(tracks string) string {
	return "\ufeff<?xml version='1.0' encoding='ISO-8859-1'?><gpx xmlns='http://www.topografix.com/GPX/1/1'>" +
		"<time>2001-01-01T00:00:00Z</time><wpt lat='5' lon='5'><time>2001-01-01T00:00:00Z</time></wpt>" + tracks + "</gpx>"
}

func eel() (text string) {
	for second := 0; second <= 30; second += 5 {
		when := strings.Replace(fmt.Sprintf(" %d.0", second), " 0.0", "-Inf", 1)
		for device, path := range walk {
			lat, lon := inDegrees(path.At(float64(second)))
			text += fmt.Sprintf("%s  nem:%d pathloss nem:9,70\n%[1]s\tnem:%d location gps \"%.7f,%.7f,3,agl\" # fix\n", when, device+1, lat, lon)
		}
	}
	return text
}

// table writes the walk as CSV: a header, and a row in a format that is given the time, the unit, latitude and longitude.
func table(header, row string, when func(time.Time) string) string {
	for device, path := range walk {
		for _, w := range path {
			lat, lon := inDegrees(w.Point)
			at := time.Date(2026, 5, 1, 23, 59, 45+int(w.T), 0, time.UTC)
			header += "\n" + fmt.Sprintf(row, when(at), device+8, lat, lon)
		}
	}
	return header
}

func as(layout string) func(time.Time) string {
	return func(at time.Time) string { return at.Format(layout) }
}

const plainRow = "%s,%d,%.7f,%.7f"

// numberRows replaces each ROW with a number of its own.
func numberRows(text string) string {
	for n := 1000; strings.Contains(text, "ROW"); n++ {
		text = strings.Replace(text, "ROW", fmt.Sprint(n), 1)
	}
	return text
}

// traccarRoutes is two sheets of a report, each with its device's name above its header.
func traccarRoutes() string {
	const header = "Valid,Time,Latitude,Longitude,Altitude,Speed,Address,Attributes"
	rows := strings.Split(table("Device:,Ada\n"+header, "TRUE,%[1]s,%.7[3]f,%.7[4]f,4 m,0.0 kn,,motion=true", as(time.DateTime)), "\n")
	return strings.Join(slices.Insert(rows, 2+len(walk[0]), "", "Device:,Bo", header), "\n")
}

var spellings = map[string][]string{
	"BonnMotion":             {"w.movements", "# comment\n0 0 0 1.0E1 100 0 20 100 0 30 100 50\r\n20 40 80 30 40 60"},
	"3D":                     {"w.movements", "#3D\n0 0 0 1 10 100 0 2 20 100 0 3 30 100 50 4\n20 40 80 0 30 40 60 0\n"},
	"3D unmarked":            {"w.txt", "0 0 0 1 10 100 0 2 20 100 0 3 30 100 50 4\n20 40 80 0 30 40 60 0\n"},
	"DisasterArea":           {"w.movements", strings.ReplaceAll("0 0 0 0 10 100 0 0 20 100 0 0 30 100 50 0 0 40 80 2 20 40 80 1 30 40 60 0", " ", "\n")},
	"ONE":                    {"w.one", "100 130 0 100 0 80\n100 10 40 80\n100 2 0 0\n\n110 2 100 0\n120 2 100 0\n120 10 40 80\n130 2 100 50\n130 10 40 60"},
	"ONE paths":              {"w.txt", "1 0 30 0 100 0 80\np 0,0,0 10,100,0\nc 20,40,80 30,40,60\np 20,100,0 30,100,50\n"},
	"GPX":                    {"a.gpx", gpx(gpxTrack(walk[0][2:]) + gpxTrack(walk[0][:2])), "b.gpx", gpx(gpxTrack(walk[1]))},
	"GPX in a file":          {"a.gpx", gpx(gpxTrack(walk[0]) + gpxTrack(walk[1]))},
	"CSV":                    {"w", table("time,unit,latitude,longitude", plainRow, as(time.RFC3339))},
	"CSV in milliseconds":    {"w", table("Timestamp,ID,Lat,Lng", plainRow, func(at time.Time) string { return fmt.Sprint(at.UnixMilli()) })},
	"CSV of one day":         {"w", table("time,unit,lat,lon", plainRow, func(at time.Time) string { return at.Add(time.Hour).Format("1/2/2006 3:04:05 PM") })},
	"CSV from a spreadsheet": {"w.csv", strings.ReplaceAll(table("Fleet\nLon;Lat;Date;Time;Name;Unit", "%.7[4]f;%.7[3]f;%[1]s;x;RTW %[2]d", as("2006-01-02;15:04:05")), ".", ",")},
	"Traccar's positions":    {"w", numberRows(table("id,deviceId,protocol,serverTime,deviceTime,fixTime,valid,latitude,longitude,altitude,speed,course,address,accuracy", "ROW,%[2]d,osmand,2026-06-01 00:00:00,2026-06-01 00:00:00,%[1]s,true,%.7[3]f,%.7[4]f,0.0,0.0,0.0,1 Quay, Harbour, DE,5.0", as(time.DateTime))) + "\n99,8,osmand,,,2026-05-01 23:59:50,false,53.0,9.0,0.0,0.0,0.0,,0.0"},
	"Traccar's routes":       {"w.csv", traccarRoutes()},
	"row IDs beside names":   {"w", numberRows(table("id,time,name,lat,lon", "ROW,"+plainRow, as(time.RFC3339)))},
	"Meshtastic's packets":   {"w", table(`"date","time","from","sender name","sender lat","sender long","rx lat","rx long","payload"`, `%s,"%d","Ada, crew 1","%.7f","%.7f","","","<3>"`, as(`"2006-01-02","15:04:05"`))},
	"Meshtastic's radio":     {"w", strings.ReplaceAll(table("time,from,sender name,sender lat,sender long,rx lat,rx long,payload,rx rssi", "%s,%d,Ada,%.7f,%.7f,0.000000,0.000000,\"seq 1\"\n-97,", func(at time.Time) string { return at.Add(time.Hour).Format(time.TimeOnly) }), ",\n", ",")},
	"EMANE":                  {"w.eel", eel()},
	"ns-2": {"w", `set god_ [God instance]
$ns_ at 20 "$node_(7) setdest 40 60 2"
$ns_ at 20.0 "$node_(6) setdest 100 50 5"
$ns_ at 0 "$node_(6) setdest 900 0 10"
# $ns_ at 5 "$node_(6) setdest 1 1 1"
$ns_ at 10 "$node_(6) setdest 900 0 0"
$ns_ at 1 "$god_ set-dist 0 1 16777215"
$ns_ at 0 "$node_(7) set Y_ 80"
$node_(6) set X_ 0
$node_(6) set Y_ 0
$node_(7) set X_ 40
$node_(7) set Y_ 7
$node_(7) set Z_ 0.0`},
	"ns-2 3D": {"w.tcl", `$node_(0) set X_ 0
$node_(0) set Y_ 0
$node_(0) set Z_ 0
$ns_ at 0 "$node_(0) setdest 100 0 75 12.5"
$ns_ at 20 "$node_(0) setdest 100 50 75 5"
$node_(1) set X_ 40
$node_(1) set Y_ 80
$ns_ at 20 "$node_(1) setdest 40 60 0 2"`},
	"ns-2 DisasterArea": {"w.ns_movements", `$node_(0) set X_ -10
$node_(0) set Y_ -10
$ns_ at 10 "$node_(0) setdest 100 0 10 0.0"
$ns_ at 20 "$node_(0) setdest 100 0 0 0.0"
$ns_ at 30 "$node_(0) setdest 100 50 5 0.0"
$node_(1) set X_ 30
$node_(1) set Y_ 70
$ns_ at 0 "$node_(1) setdest 40 80 NaN 2.0"
set RoutingAgent [$node_(1) agent 255]
$ns_ at 0 "$RoutingAgent deactivate"
$ns_ at 20 "$node_(1) setdest 40 80 0 1.0"
$ns_ at 30 "$node_(1) setdest 40 60 2 0.0"`},
}

func TestEveryFormatGivesTheSamePositions(t *testing.T) {
	for name, files := range spellings {
		t.Run(name, func(t *testing.T) {
			trace, err := readFiles(t, files...)
			if err != nil {
				t.Fatal(err)
			}
			if len(trace.Movement) != 2 || trace.Seconds != 30 {
				t.Fatalf("%d devices over %g s", len(trace.Movement), trace.Seconds)
			}
			for second := 0.0; second <= 35; second += 5 {
				for device := range walk {
					if got, want := trace.Movement[device].At(second), walk[device].At(second); got.Distance(want) > 0.05 {
						t.Errorf("device %d at %g s: %v, want %v", device, second, got, want)
					}
				}
			}
			if want := []Switch{{0, 1, false}, {20, 1, true}}; strings.Contains(name, "DisasterArea") != slices.Equal(trace.Switches, want) {
				t.Errorf("switches %v", trace.Switches)
			}
		})
	}
}

func TestParamsSettleALayoutThatFitsBothWays(t *testing.T) {
	const line = "0 1 2 3 4 5 6 7 8 9 10 11"
	for params, waypoints := range map[string]int{"dim=3": 4, "J=3D": 3} {
		trace, err := readFiles(t, "w.movements", line, "w.params", params)
		if err != nil || len(trace.Movement[0]) != waypoints {
			t.Errorf("%s: %v, %v; want %d waypoints", params, trace, err, waypoints)
		}
	}
}

func TestEMANEHoldsALocationUntilTheNext(t *testing.T) {
	trace, err := readFiles(t, spellings["EMANE"]...)
	if err != nil {
		t.Fatal(err)
	}
	if got := trace.Movement[0].At(9.9); got.Distance(Point{50, 0}) > 0.05 {
		t.Errorf("at 9.9 s: %v, want the fix of 5 s", got)
	}
}

func TestBadTracesNameLineAndCause(t *testing.T) {
	for content, want := range map[string]string{
		"time,team,lat,lon\n":                                           "w:1: no column is called unit",
		"time,unit,lat,lon\n0,a,53.5N,9":                                `w:2: "53.5N" is not in decimal degrees`,
		"time,unit,lat,lon\n1.77763E+09,a,53,9":                         `w:2: the time is "1.77763E+09"`,
		"time,unit,lat,lon\n1/5/2026 9:00,a,53,9\n2/5/2026 9:00,a,53,9": "w:3: the date could have its day or its month first",
		"time,unit,lat,lon\n23:59:00,a,53,9\n0:01:00,a,53,9":            "w:3: the times seem to pass midnight",
		"time,unit,lat,lon\n46143.51,a,53,9\n46143.52,a,53,9":           "w:2: the times look like a spreadsheet's day numbers",
		"time,unit,lat,lon\n5,a,53,9\n1777630000,a,53,9":                "from w:3: 20574 days from the point on line 2",
		"time,unit,lat,lon\n1777630000,a,53,9\n5,b,53,9":                `beginning with those of "b"`,
		"":                                       "w: the file is empty",
		"PK\x00\x04":                             "w: not a text file",
		"time,x,y\n":                             `w:1: "time,x,y" is not a number; want a trace of`,
		"0 0 0\n0 1 1 5 2\n":                     "w:2: 5 numbers do not make whole waypoints",
		"0 0 0\n9 1 1 5 2 2":                     "w:2: waypoint 2: time goes back from 9 to 5",
		"0 0 0 1e9 0 0":                          "over a year",
		"0 9 0 9 0 9\n0 a 1 1\n1 a 1\n":          "w:3: 3 fields; want t id x y",
		`$ns_ at 1 "$node_(0) setdest 1 1 1"`:    "w:1: node 0: no start position",
		`$node_($i) set X_ 1`:                    `w:1: "$node_($i)" is not a numbered node`,
		"0 nem:1 pathloss nem:2,70\n":            "no location events",
		"\n0 nem:1 location gps 140,7,0\n":       "w:2: latitude 140, longitude 7 is not on Earth",
		"<gpx><trk>\n<trkpt lat='1,5' lon='2'/>": `w:2: lat is "1,5"`,
		"<gpx>\n<trk>":                           "w:2: the file ends inside <trk>",
		"<kml></kml>":                            "w:1: this is <kml>, not GPX",
		"<gpx><rte><rtept lat='1' lon='1'/></rte></gpx>": "no track point has a time",
	} {
		if _, err := readFiles(t, "w", content); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", content, err, want)
		}
	}
}

func TestStrayPointsAreLeftOutAndNamedByLine(t *testing.T) {
	point := func(lat, lon, when string) string {
		return fmt.Sprintf("<trkpt lat='%s' lon='%s'><time>%s</time></trkpt>\n", lat, lon, when)
	}
	const during, before = "2026-05-01T09:30:15Z", "2026-04-29T09:00:00Z"
	clean := gpx(gpxTrack(walk[0]))
	for want, stray := range map[string]string{
		"w:3: 3.3 km and 5 s from the point on line": point("-33.87", "179.9995", during),
		"w:3-7: ": strings.Repeat(point("0", "0", before), 5),
		"w:3: 20574 days from the point on line 1": point("-33.9", "179.9995", "1970-01-01T00:00:00Z"),
	} {
		trace, err := readFiles(t, "w", strings.Join(slices.Insert(strings.SplitAfter(clean, "\n"), 2, stray), ""))
		if err != nil {
			t.Fatal(err)
		}
		if len(trace.Warnings) != 1 || !strings.HasPrefix(trace.Warnings[0], want) || len(trace.Movement[0]) != len(walk[0]) || trace.Seconds != 30 {
			t.Errorf("%v with warnings %q, want %q", trace.Movement, trace.Warnings, want)
		}
	}
}

func FuzzRead(f *testing.F) {
	for _, files := range spellings {
		f.Add(files[1])
	}
	f.Fuzz(func(t *testing.T, content string) {
		trace, err := readFiles(t, "w", content)
		if err != nil {
			return
		}
		var written strings.Builder
		if err := trace.Movement.Write(&written); err != nil {
			t.Fatal(err)
		}
		again, err := readFiles(t, "w.movements", written.String())
		if err != nil || !slices.EqualFunc(again.Movement, trace.Movement, slices.Equal) {
			t.Fatalf("%q does not read back: %v", written.String(), err)
		}
	})
}
