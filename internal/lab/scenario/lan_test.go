package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAFolderHasALANToPlugIntoOrIsRefused(t *testing.T) {
	for lan, complaint := range map[string]string{
		`{"bits_per_s": 1000000000, "round_trip_ms": 2}`: "",
		`{}`:                   "no lan in scenario.json",
		`{"round_trip_ms": 2}`: "bits_per_s of 9600 or more",
		`{"bits_per_s": 64000, "round_trip_ms": -1}`: "want 0 to 2000",
	} {
		dir := t.TempDir()
		if err := mustLoad(t, "laptop", "seconds", "10", "items", "100").Write(dir); err != nil {
			t.Fatal(err)
		}
		for name, text := range map[string]string{settingsFile: `{"seconds": 10, "lan": ` + lan + "}", faultsFile: "ms,fault,device,arg\n0,plug,1,\n5,unplug,1,\n"} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		s, err := Load(dir)
		if complaint == "" && (err != nil || s.LAN != LAN{1e9, 2} || len(s.Faults) != 2) || complaint != "" && (err == nil || !strings.Contains(err.Error(), complaint)) {
			t.Errorf("%s: got %v", lan, err)
		}
	}
}
