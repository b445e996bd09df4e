package record

import (
	"compress/gzip"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"
)

// write records a run with `ops` reads, and a row of every other kind.
func write(t *testing.T, ops int) (dir string, run *Run) {
	t.Helper()
	dir = t.TempDir()
	w, err := NewWriter(dir, Setup{Scenario: "pair", Devices: 2, RangeM: 150, Items: []Item{{1, 1000}}})
	if err != nil {
		t.Fatal(err)
	}
	for i := range ops {
		w.Op(Op{Version: 1<<53 - 1, Min: 3, Digest: 0x00ab << 48, Start: Ms(i), Sent: 7, End: 9, Age: 12, Client: 5, Device: 1, Outcome: OK})
	}
	w.Op(Op{Kind: Probe, Client: -1, Outcome: CatchingUp})
	w.Holding(Holding{Version: 4, At: -20, Device: 1, State: Retired, Pinned: true})
	w.Body(Body{Version: 4, Digest: 1 << 63, Bytes: 1264})
	w.Fault(Fault{At: 5, Kind: Skew, Arg: -0.25})
	w.Regroup(Regroup{At: 8, Device: 1})
	w.Member(Member{Device: 1})
	w.Idle(Idle{Second: 1, Time: time.Millisecond})
	w.Burst(Burst{At: 30, Device: 1, Time: time.Millisecond})
	w.Air(Air{Second: 1, Purpose: "data", Time: time.Millisecond + time.Nanosecond})
	for _, x := range []float64{-1.234, -1.234, 5000.5} {
		w.Positions(func(device int) (float64, float64) { return x * float64(device), 7 })
	}
	if run, err = w.Close(Ending{End: 2000, Inspected: true}); err != nil {
		t.Fatal(err)
	}
	return dir, run
}

func sameRows[Row comparable]() cmp.Option {
	return cmp.Comparer(func(a, b Table[Row]) bool { return slices.EqualFunc(a.chunks, b.chunks, slices.Equal) })
}

func TestLoadReturnsWhatWasWritten(t *testing.T) {
	for _, ops := range []int{0, chunkRows, 2*chunkRows + 1} {
		dir, written := write(t, ops)
		loaded, err := Load(t.Context(), dir)
		if err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(written, loaded, sameRows[Op](), sameRows[Holding](), sameRows[Body](), sameRows[Fault](), sameRows[Regroup](), sameRows[Member](), sameRows[Air](), sameRows[Idle](), sameRows[Burst]()); diff != "" || loaded.Ops.Len() != ops {
			t.Errorf("%d of %d operations: %.2000s", loaded.Ops.Len(), ops, diff)
		}
	}
}

const firstRead = "read,5,1,0,0,9,ok,9007199254740991,00ab000000000000,12,7,3,0\n"

func TestHistoryIsPlainGzippedCSV(t *testing.T) {
	dir, _ := write(t, 1)
	file, err := os.Open(filepath.Join(dir, "history.csv.gz"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	if err != nil {
		t.Fatal(err)
	}
	text, err := io.ReadAll(unzipped)
	if want := "op,client,device,item,start_ms,end_ms,outcome,version,digest,age_ms,sent_ms,min,queued\n" + firstRead; err != nil || string(text) != want {
		t.Errorf("got %q, %v", text, err)
	}
}

func TestLoadNamesWhatIsWrong(t *testing.T) {
	history := func(old, new string) []byte {
		return compress([]byte(opHeader + "\n" + firstRead + strings.Replace(firstRead, old, new, 1)))
	}
	for _, c := range []struct {
		file    string
		content []byte
		want    string
	}{
		{"history.csv.gz", history("ok", "fine"), `history.csv.gz line 3: column 7: "fine" is not one of`},
		{"history.csv.gz", history(",7,3,0", ""), "line 3: column 11 is missing"},
		{"history.csv.gz", history("00ab", "xyz"), "line 3: column 9"},
		{"history.csv.gz", history(",9,", ",99999999999,"), "line 3: column 6"},
		{"history.csv.gz", history("read,5,1", "read,5,2"), "line 3: the run has no such device or item"},
		{"history.csv.gz", history("", "")[:90], "history.csv.gz"},
		{"holdings.csv.gz", []byte("not compressed"), "holdings.csv.gz: gzip"},
		{"positions.csv.gz", compress([]byte(positionFormat.header + "\n0,-1,0,0\n")), "positions.csv.gz"},
		{"run.json", []byte(`{"devices": 1000000000}`), "beyond the limits"},
	} {
		dir, _ := write(t, 1)
		if err := os.WriteFile(filepath.Join(dir, c.file), c.content, 0o644); err != nil {
			t.Fatal(err)
		}
		if _, err := Load(t.Context(), dir); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %s", err, c.want)
		}
	}
}

func TestQueuedWritesAreLoadedWhereTheyAreTold(t *testing.T) {
	const row = "write,5,1,0,0,9,unconfirmed,0,,12,7,0"
	for text, want := range map[string]bool{opHeader + "\n" + row + ",1\n": true, unqueuedOpHeader + "\n" + row + "\n": false} {
		dir, _ := write(t, 1)
		if err := os.WriteFile(filepath.Join(dir, historyFormat.file), compress([]byte(text)), 0o644); err != nil {
			t.Fatal(err)
		}
		if run, err := Load(t.Context(), dir); err != nil || run.Ops.At(0).Queued != want {
			t.Errorf("%q is not loaded as queued=%v: %v", text, want, err)
		}
	}
}

func TestBodiesWithoutSizesAreLoaded(t *testing.T) {
	dir, _ := write(t, 1)
	if err := os.WriteFile(filepath.Join(dir, bodyFormat.file), compress([]byte(unsizedBodyHeader+"\n1,0,4,\n")), 0o644); err != nil {
		t.Fatal(err)
	}
	if run, err := Load(t.Context(), dir); err != nil || *run.Bodies.At(0) != (Body{Device: 1, Version: 4}) {
		t.Errorf("got %+v, %v", run, err)
	}
}

func TestAnUnfinishedRunIsNotLoaded(t *testing.T) {
	dir, run := write(t, 1)
	w, err := NewWriter(dir, run.Setup)
	if err != nil {
		t.Fatal(err)
	}
	if err := w.Abandon(); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(t.Context(), dir); err == nil || !strings.Contains(err.Error(), "not the folder of a finished run") {
		t.Errorf("got %v", err)
	}
}
