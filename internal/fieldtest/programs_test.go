package fieldtest

import (
	"fmt"
	"math"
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

func TestThePositionComesFromGpsd(t *testing.T) {
	t.Parallel()
	const receiverAddress = "127.0.0.1:5000"
	f := newField(t, "gpsd", "unshare")
	ada := f.addDevice("ada", "flood")
	// gpsd starts after the node, and keeps its shared memory away from the machine's.
	ada.start("unshare", "--ipc", "gpsd", "--foreground", "--nowait", "--readonly", "udp://"+receiverAddress)
	receiver, err := ada.dial(t.Context(), "udp", receiverAddress)
	f.check(err)
	defer receiver.Close()
	f.eventually("ada has the receiver's position", func() bool {
		now := time.Now().UTC()
		fmt.Fprint(receiver, nmea("GPGGA,"+now.Format("150405.00")+",5332.4000,N,00958.8000,W,1,08,0.9,5.0,M,45.0,M,,"))
		fmt.Fprint(receiver, nmea("GPRMC,"+now.Format("150405.00")+",A,5332.4000,N,00958.8000,W,0.0,0.0,"+now.Format("020106")+",,"))
		place := ada.status().Place
		return place != nil && math.Hypot(place.Lat-53.54, place.Lon+9.98) < 1e-6
	})
	f.eventually("the fix is lost", func() bool { return ada.status().Place == nil })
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
