package scenario

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
)

type files = map[string]string

var cleanFolder = files{
	settingsFile: `{"name": "yard", "seconds": 60, "radio": {"range_m": 100}}`,
	movementFile: "0 0 0\n0 50 0 60 500 0\n",
	itemsFile:    "item,owner,name,bytes,x,y,exists\n0,1,map,12000,1.5,2,true\n1,0,\"a,b\",10,,,false\n",
	opsFile:      "ms,op,client,device,item,changed\n5,read,7,0,0,\n1500,write,0,0,1,10\n2000,delete,1,1,0,\n60000,read,0,0,0,\n",
	faultsFile:   "ms,fault,device,arg\n10,kill,1,\n20,wipe,1,\n30,start,1,\n40,skew,0,-1.5\n50,deaf,0,1\n",
}

// folderWith writes the clean folder with some files replaced.
func folderWith(t *testing.T, changes files) string {
	t.Helper()
	dir, all := t.TempDir(), maps.Clone(cleanFolder)
	maps.Copy(all, changes)
	for name, content := range all {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

func TestLoadFolder(t *testing.T) {
	s := mustLoad(t, folderWith(t, nil))
	const ms = time.Millisecond
	items := []Item{{1, "map", 12000, mobility.Point{X: 1.5, Y: 2}, true, true, false, 0, 0}, {Name: "a,b", Bytes: 10}}
	ops := []Op{{5 * ms, Read, 7, 0, 0, 0}, {1500 * ms, Write, 0, 0, 1, 10}, {2000 * ms, Delete, 1, 1, 0, 0}}
	faults := []Fault{{10 * ms, Kill, 1, 0, 0}, {20 * ms, Wipe, 1, 0, 0}, {30 * ms, Start, 1, 0, 0}, {40 * ms, Skew, 0, -1500 * ms, 0}, {50 * ms, Deaf, 0, 0, 1}}
	if got := allOps(t, s); !slices.Equal(s.Items, items) || !slices.Equal(got, ops) || !slices.Equal(s.Faults, faults) {
		t.Errorf("items %v\nops %v\nfaults %v", s.Items, got, s.Faults)
	}
	if s.Radio.RangeM != 100 || s.Radio.BitsPerS != DefaultRadio().BitsPerS {
		t.Errorf("radio %+v", s.Radio)
	}
}

func TestAFolderKeepsItsPastWhenItIsWritten(t *testing.T) {
	s, dir := mustLoad(t, folderWith(t, files{
		itemsFile:  "item,owner,name,bytes,exists,edited_s,made_s\n0,1,map,12000,true,70,\n1,0,note,10,true,5,90\n",
		faultsFile: "ms,fault,device,arg\n0,been-off,1,60\n30,start,1,\n",
	})), t.TempDir()
	if err := s.Write(dir); err != nil {
		t.Fatal(err)
	}
	s = mustLoad(t, dir)
	if saved, _ := s.Items[1].SavedBy(s.OffFor()[1]); saved != 90*time.Second || s.Items[0].Made != 70*time.Second {
		t.Errorf("items %v, off for %v", s.Items, s.OffFor())
	}
}

func TestAnUntidyFolderIsTheSameScenario(t *testing.T) {
	var warnings strings.Builder
	untidy, err := Overrides{Progress: &warnings}.Load(folderWith(t, files{
		settingsFile: "\ufeff{ // day 2\r\n\"name\": \"yard\", \"seconds\": 60.0, \"mobility\": \"walk.tcl\", /* short */ \"radio\": {\"range_m\": 100,},\r\n}",
		"walk.tcl":   "$node_(0) set X_ 0\n$node_(0) set Y_ 0\n$node_(1) set X_ 50\n$node_(1) set Y_ 0\n$ns_ at 0 \"$node_(1) setdest 500 0 7.5\"",
		itemsFile:    "Items;;\r\nName;Item;Owner;Bytes;X;Y;Exists\r\na,b;1;0;10;;;FALSE\r\nmap;0;1;12 000;1,5;2;TRUE\r\n;;;;;;\r\n",
		opsFile:      "ms, op, client, device, item, changed\n5, Read, 7, 0, 0\n\n1500, WRITE, 0, 0, 1, 10\n2000, delete, 1, 1, 0",
		faultsFile:   "ms\tfault\tdevice\targ\n40\tskew\t0\t-1,5\n10\tkill\t1\n15\tkill\t1\n20\twipe\t1\n30\tstart\t1\n50\tdeaf\t0\t1\n",
	}))
	if err != nil {
		t.Fatal(err)
	}
	if mustHash(t, untidy) != mustHash(t, mustLoad(t, folderWith(t, nil))) {
		t.Errorf("it differs: %+v", untidy)
	}
	if !strings.Contains(warnings.String(), "faults.csv:4: kill of device 1 is left out") {
		t.Errorf("warnings: %s", warnings.String())
	}
}

func TestBadFoldersNameFileLineAndCause(t *testing.T) {
	for _, c := range []struct{ file, old, new, want string }{
		{settingsFile, `"range_m"`, "\n\"range\"", `scenario.json:2: there is no setting "range" here`},
		{settingsFile, `"range_m": 100`, "\n\n\"loss\": 2", "scenario.json:3: loss is 2; want a share"},
		{settingsFile, "60", "\n\"60\"", "scenario.json:2: seconds is a JSON string"},
		{settingsFile, "60,", "60\n", "scenario.json:2: invalid character"},
		{movementFile, "0 0 0\n", "", "mobility.movements: there is one device"},
		{itemsFile, "0,1,map", "0,2,map", "items.csv:2: owner is 2; want 0 to 1"},
		{itemsFile, "0,1,map", "2,1,map", "items.csv:2: there is an item 2 but no item 0"},
		{itemsFile, "0,1,map", "1,1,map", "items.csv:3: item 1 is also on line 2"},
		{itemsFile, "0,1,map", `0,0,"a,b"`, `items.csv:3: device 0 already has an item called "a,b"`},
		{itemsFile, "map", "K\xfcste", "items.csv:2: "},
		{itemsFile, "12000", "262145", "items.csv:2: bytes is 262145; want 0 to 262144"},
		{opsFile, "1500", "4", "ops.csv:3: ms goes back from 5 to 4"},
		{opsFile, "write,0,0", "write,0,1", "ops.csv:3: device 1 cannot write item 1"},
		{opsFile, "60000,read,0,0,0", "60000,read,0,0,2", "ops.csv:5: item is 2; want 0 to 1"},
		{opsFile + ".gz", "", "", "ops.csv.gz are both there"},
		{itemsFile, "exists\n0,1,map,12000,1.5,2,true", "exists,urgent\n0,1,map,12000,1.5,2,true,yes", "items.csv:2: bytes is 12000; an urgent item has at most"},
		{forecastsFile, "", "ms,device,x,y,within_m,for_ms\n0,1,5,5,0,1000", "forecasts.csv:2: want within_m and for_ms above 0"},
		{"Fault.csv", "", "", "Fault.csv would be ignored"},
		{faultsFile, "10,kill", "10,pause", "faults.csv:3: wipe of device 1: the device is running"},
		{faultsFile, "wipe", "rollback", "faults.csv:3: rollback of device 1: there is no snapshot"},
		{faultsFile, "-1.5", "", `faults.csv:5: arg is ""`},
		{faultsFile, "10,kill,1,", "10,been-off,1,60", "faults.csv:2: been-off tells of the time before the run"},
		{faultsFile, "10,kill,1,", "0,been-off,1,60", "faults.csv:2: device 1 cannot have saved item 0 while it was off"},
		{itemsFile, "exists\n0,1,map,12000,1.5,2,true", "exists,edited_s,made_s\n0,1,map,12000,1.5,2,true,9,8", "items.csv:2: made_s is below edited_s"},
	} {
		_, err := Load(folderWith(t, files{c.file: strings.Replace(cleanFolder[c.file], c.old, c.new, 1)}))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with %q: got %v, want %s", c.file, c.new, err, c.want)
		}
	}
}

func TestAWorkloadFitsAnyTrace(t *testing.T) {
	for name, movement := range map[string]string{
		"still":     "0 0 0\n0 5 5\n",
		"far apart": "0 -900000 0 100 900000 0\n0 5 5\n0 7000 -80000 300 0 0\n",
		"switched":  strings.ReplaceAll("0 0 0 2 50 0 0 1 90 9 9 0 0 5 5 1 90 5 5 0", " ", "\n"),
	} {
		dir := folderWith(t, files{movementFile: movement})
		s, assumed, err := Overrides{ReadsPerS: new(20.0)}.OnTrace(name, filepath.Join(dir, movementFile))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		out := t.TempDir()
		if err := s.Write(out); err != nil {
			t.Fatal(err)
		}
		summary, err := mustLoad(t, out).Summarize()
		if rate := float64(summary.Reads) / float64(s.Seconds); err != nil || summary.Hash != mustHash(t, s) || rate < 18 || rate > 22 {
			t.Errorf("%s: %+v, %v", name, summary, err)
		}
		if !strings.Contains(strings.Join(assumed, "\n"), "20 reads a second") || (len(s.Faults) == 2) != (name == "switched") {
			t.Errorf("%s: assumed %q with faults %v", name, assumed, s.Faults)
		}
	}
}

func TestAStreamCanBeClosedEarly(t *testing.T) {
	stream := mustLoad(t, "laptop").Ops()
	due := slices.Collect(stream.Until(time.Second))
	if next, ok := stream.Next(); !ok || next.At <= time.Second || due[len(due)-1].At > time.Second {
		t.Errorf("after %+v comes %+v", due[len(due)-1], next)
	}
	if err := stream.Close(); err != nil {
		t.Error(err)
	}
}
