package fieldtest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"time"
)

func nmea(sentence string) string {
	var sum byte
	for _, c := range []byte(sentence) {
		sum ^= c
	}
	return fmt.Sprintf("$%s*%02X\r\n", sentence, sum)
}

// fix is what a receiver says, in NMEA's terms.
type fix struct {
	position      string
	quality, mode string // in the sentences GGA and RMC
}

const quay, bridge = "5332.4000,N,00958.8000,W", "5333.0000,N,00958.8000,W"

// addReceivers starts a real gpsd, and returns a function that has each of two receivers report one fix, or nothing.
func (d *device) addReceivers() (report func(first, second fix)) {
	addresses := []string{"127.0.0.1:5000", "127.0.0.1:5001"}
	// gpsd keeps its shared memory away from the machine's.
	d.start("unshare", "--ipc", "gpsd", "--foreground", "--nowait", "--readonly", "udp://"+addresses[0], "udp://"+addresses[1])
	return func(first, second fix) {
		for i, f := range []fix{first, second} {
			if f.position == "" {
				continue
			}
			receiver, err := d.dial(d.Context(), "udp", addresses[i])
			d.check(err)
			now := time.Now().UTC()
			fmt.Fprint(receiver, nmea("GPGGA,"+now.Format("150405.00,")+f.position+","+f.quality+",08,0.9,5.0,M,45.0,M,,"))
			fmt.Fprint(receiver, nmea("GPRMC,"+now.Format("150405.00,A,")+f.position+",0.0,0.0,"+now.Format("020106,,,")+f.mode))
			receiver.Close()
			time.Sleep(rand.N(100 * time.Millisecond)) // so that either may be the next to be due
		}
	}
}

func (d *device) isAt(lat float64) bool {
	place := d.status().Place
	return place != nil && math.Hypot(place.Lat-lat, place.Lon+9.98) < 1e-6
}

func TestThePositionComesFromOneReceiverAtATime(t *testing.T) {
	t.Parallel()
	f := newField(t, "gpsd", "unshare")
	ada := f.addDevice("ada", "flood")
	report, first, second := ada.addReceivers(), fix{quay, "1", "A"}, fix{bridge, "1", "A"}
	f.eventually("ada has the first receiver's position", func() bool { report(first, fix{}); return ada.isAt(53.54) })
	for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
		if report(first, second); !ada.isAt(53.54) {
			t.Fatalf("ada has jumped to %v", ada.status().Place)
		}
	}
	f.eventually("the second takes over", func() bool { report(fix{}, second); return ada.isAt(53.55) })
	f.eventually("the fix is lost", func() bool { return ada.status().Place == nil })
}

func TestOnlyAMeasuredFixIsAPosition(t *testing.T) {
	t.Parallel()
	for name, unreal := range map[string]fix{
		"dead-reckoned": {bridge, "6", "E"}, "entered by hand": {bridge, "7", "M"}, "simulated": {bridge, "8", "S"},
		"zero": {"0000.0000,N,00000.0000,E", "1", "A"}, "pole": {"8960.0000,N,00000.0000,E", "1", "A"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, "gpsd", "unshare")
			ada := f.addDevice("ada", "flood")
			report := ada.addReceivers()
			f.eventually("ada has a position", func() bool { report(fix{quay, "1", "A"}, fix{}); return ada.isAt(53.54) })
			f.eventually("ada has none", func() bool {
				report(unreal, fix{})
				place := ada.status().Place
				if place != nil && math.Abs(place.Lat-53.54) > 1e-6 {
					t.Fatalf("ada believes %v", place)
				}
				return place == nil
			})
		})
	}
}

func TestPrometheusScrapesANode(t *testing.T) {
	t.Parallel()
	f := newField(t, "prometheus", "promtool")
	f.connect(0, [2]string{"ada", "bob"})
	ada, _ := f.addDevice("ada", "flood"), f.addDevice("bob", "flood")
	ada.saves("note", "x")
	_, metrics := ada.call("GET", "/metrics", "")
	f.feed(metrics, "promtool", "check", "metrics")

	config := "scrape_configs: [{job_name: cairn, scrape_interval: 1s, static_configs: [{targets: ['127.0.0.1:7440']}]}]"
	f.check(os.WriteFile(f.path("prometheus.yml"), []byte(config), 0o600))
	ada.start("prometheus", "--config.file", f.path("prometheus.yml"), "--storage.tsdb.path", f.path("tsdb"), "--web.listen-address", "127.0.0.1:9090")
	f.eventually("Prometheus knows of ada's neighbour", func() bool {
		_, answer := ada.fetch("GET", "http://127.0.0.1:9090/api/v1/query?query=cairn_neighbours", "")
		return strings.Contains(answer, `,"1"]`)
	})
}
