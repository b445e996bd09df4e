package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestARegionOfAnySizeHasItsSitesAndLoad(t *testing.T) {
	for crews, sites := range map[string]int{"3": 1, "5": 2, "24": 5} {
		s := mustLoad(t, "region", "crews", crews, "seconds", "600", "items", "2000")
		siteOf := func(item int) string { return s.Items[item].Name[:len("site-0")] }
		sitesOf := map[int]string{} // by device
		for item := range s.Items {
			sitesOf[s.Items[item].Owner/CrewSize] = siteOf(item)
		}
		if last := siteOf(len(s.Items) - 1); last[len(last)-1] != byte('0'+sites-1) || len(s.Links) < sites || !s.Device(s.Devices()-1).NoRadio {
			t.Errorf("%s crews: the last site is %s, with %d links", crews, last, len(s.Links))
		}
		var reads, far, atPeak float64
		for _, op := range allOps(t, s) {
			if op.Kind == Read {
				if reads++; siteOf(op.Item) != sitesOf[op.Device/CrewSize] {
					far++
				}
				if (op.At - 300*time.Second).Abs() < 30*time.Second {
					atPeak++
				}
			}
		}
		// A tenth of the time at three times the rate has a quarter of all.
		if atPeak/reads < 0.22 || atPeak/reads > 0.28 || sites > 1 && (far/reads < 0.04 || far/reads > 0.06) {
			t.Errorf("%s crews: %.3f of the reads are at the peak, and %.3f of another site", crews, atPeak/reads, far/reads)
		}
	}
}

func TestLinksAndDevicesThatMakeNoSenseAreRefused(t *testing.T) {
	const links, devices = "a,b,bits_per_s,round_trip_ms\n", "device,copy_budget_bytes,radio\n"
	for complaint, c := range map[string]struct{ file, text string }{
		"both device 1":      {linksFile, links + "1,1,64000,600"},
		"want 9600 or more":  {linksFile, links + "0,1,64,600"},
		"want 0 to 2000":     {linksFile, links + "0,1,64000,6000"},
		"has a row already":  {devicesFile, devices + "1,5000,\n1,6000,"},
		"no radio, and no l": {devicesFile, devices + "1,5000,false"},
		"would be ignored":   {"link.csv", links},
	} {
		dir := t.TempDir()
		if err := mustLoad(t, "laptop", "seconds", "10", "items", "100").Write(dir); err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(dir, c.file), []byte(c.text), 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("%s: got %v", complaint, err)
		}
	}
}
