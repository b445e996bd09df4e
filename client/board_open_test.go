package client_test

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/longtest"
)

func TestAFollowUpThatWasLastSeenBeforeTheUpgradeIsMissed(t *testing.T) { // bug 1257
	floors := new(client.MemoryFloors)
	must(floors.Raise(client.ItemID{Incident: "flood", Owner: "bo", Name: bosWord}, 5))
	if status := boardOf(t, floors)(0, true); status != "unknown" {
		t.Errorf("it is %s without the follow-up", status)
	}
}

func TestAFollowUpIsMissedAtADeviceThatListsNothingAsHeard(t *testing.T) {
	status := boardOf(t, new(client.MemoryFloors))
	status(5, true)
	if got := status(0, false); got != "unknown" {
		t.Errorf("it is %s without the follow-up", got)
	}
}

// Bug 1324.
func TestAnOwnerThatHasLostItsDiskGivesANewVictimNoOldStatus(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	device, ctx, saved := crew.Add("ada", 0), t.Context(), client.WriteOptions{Wait: time.Minute}
	ada, bo := must(client.New(client.Config{URL: device.URL})), must(client.New(client.Config{URL: crew.Add("bo", 0).URL}))
	crew.Add("cy", 1)
	const name = "records/victim/7"
	await := func(what string, holds func() bool) {
		for giveUp := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatal("it never came true that", what)
			}
		}
	}
	awaitAtBo := func(version uint64) {
		await("bo has heard of it", func() bool { return must(bo.Entry(ctx, "ada", name)).Version >= version })
	}
	status := func() string { return must(bo.Record(ctx, "ada", name, time.Minute)).Present.Status }
	awaitAtBo(must(ada.Put(ctx, name, []byte("{}"), saved)).Version)
	must(bo.Put(ctx, bosWord, nil, saved))
	awaitAtBo(must(ada.Delete(ctx, name, saved)).Version)

	device.Stop()
	must(0, os.RemoveAll(device.DataDir))
	device.MoveTo(1)
	device.Start()
	second := must(ada.Put(ctx, name, []byte(`{"sector": "C"}`), saved)).Version
	device.MoveTo(0)
	awaitAtBo(second)
	if status() == "evacuated" {
		t.Error("the new victim is evacuated")
	}
	await("the new victim is reported", func() bool { return status() == "reported" })
}

// Bug 1257. No device here has heard of the follow-up's writer.
func TestAnEarlyFloorThatTheCatalogHasNoNameForLeavesNoRecordClosed(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	crew, folder := crewtest.New(), t.TempDir()
	t.Cleanup(crew.Close)
	device, other := crew.Add("ada", 0), crew.Add("bo", 0)
	crewtest.AwaitNeighbour(device, other)
	writer, saved := must(client.New(client.Config{URL: device.URL})), client.WriteOptions{Wait: time.Minute}
	hash := func(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }
	leaveFloor := func(name string, version uint64) {
		floor := filepath.Join(folder, hash(must(writer.Status(t.Context())).IncidentID), hash(name))
		must(0, errors.Join(os.MkdirAll(floor, 0o700), os.WriteFile(filepath.Join(floor, fmt.Sprint(version)), nil, 0o600)))
	}
	for _, name := range []string{"records/victim/7", "records/victim/8"} {
		version := must(writer.Put(t.Context(), name, []byte(`{"status":"evacuated"}`), saved)).Version
		leaveFloor("ada/"+name, version)
		leaveFloor("ada/"+name+"\nqueued deletion", version)
	}
	const found = "records/victim/7/@ada/found (9)"
	leaveFloor("far/"+found, 5)
	expect := func(at *crewtest.Device, want string) {
		t.Helper()
		b := must(must(client.New(client.Config{URL: at.URL, Floors: client.FolderFloors(folder)})).Board(t.Context(), client.Selection{}, time.Minute))
		if got := b.Records[0].Present.Status + " " + b.Records[1].Present.Status; got != want {
			t.Errorf("the victims are %s, not %s", got, want)
		}
	}
	expect(device, "unknown unknown")
	expect(device, "unknown unknown") // the board's own notes change nothing

	// Once a catalog has named it, it guards its own record alone.
	other.Stop()
	other.MoveTo(1)
	other.Learn("far", found, 5, 0)
	other.Start()
	must(must(client.New(client.Config{URL: other.URL, Floors: client.FolderFloors(folder)})).Board(t.Context(), client.Selection{}, client.NoWait))
	expect(device, "unknown evacuated")
}

// Lead from bug 1491.
func TestABoardDoesNotGoBackFromARowWithoutItsBody(t *testing.T) {
	rows := make(chan client.Record, 3)
	device := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		row := <-rows
		if slices.Contains(r.URL.Query()["min"], "9,ada/records/victim/7") {
			row.Withhold()
		}
		w.Header().Set(schema.HeaderIncident, "flood")
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(client.Board{Records: []client.Record{row}})
	}))
	t.Cleanup(device.Close)
	floors := new(client.MemoryFloors)
	c := must(client.New(client.Config{URL: device.URL, Floors: floors}))
	newer := client.Record{Owner: "ada", Name: "records/victim/7", Item: &client.Item{Version: 9}, Present: client.Claim{Status: "unknown"}, Open: true}
	older := client.Record{Owner: "ada", Name: "records/victim/7", Item: &client.Item{Version: 5}, Fields: &client.RecordFields{}, Present: client.Claim{Status: "evacuated"}}
	for _, row := range []client.Record{newer, older, older} {
		rows <- row
	}
	for range 2 {
		if got := must(c.Record(t.Context(), "ada", "records/victim/7", 0)).Present.Status; got != "unknown" {
			t.Errorf("it is %s", got)
		}
	}
	if read := must(floors.Raise(client.ItemID{Incident: "flood", Owner: "ada", Name: "records/victim/7"}, 0)); read == 9 {
		t.Error("the row passes for a read")
	}
}

// Bug 1703. An owner that has lost its disk uses its IDs again.
func TestARecordThatWasWrittenOverUnseenStaysOnTheBoardUntilItIsDiscarded(t *testing.T) {
	longtest.Slow(t)
	t.Parallel()
	crew := crewtest.New()
	t.Cleanup(crew.Close)
	device, ctx, saved := crew.Add("ada", 0), t.Context(), client.WriteOptions{Wait: time.Minute}
	ada, bo := must(client.New(client.Config{URL: device.URL})), must(client.New(client.Config{URL: crew.Add("bo", 0).URL}))
	crew.Add("cy", 1)
	trapped := map[string]uint64{}
	for _, name := range []string{"records/victim/1", "records/victim/2", "records/victim/3"} {
		trapped[name] = must(ada.Put(ctx, name, []byte(`{"people": 5}`), saved)).Version
	}
	device.Stop()
	must(0, os.RemoveAll(device.DataDir))
	device.MoveTo(1)
	device.Start()
	for name := range trapped {
		must(ada.Put(ctx, name, []byte(`{"people": 2}`), saved))
	}
	must(ada.Put(ctx, "records/victim/2", []byte(`{"people": 2, "status": "evacuated"}`), saved))
	must(ada.Delete(ctx, "records/victim/3", saved))
	device.MoveTo(0)
	expect := func(want string) {
		t.Helper()
		got := ""
		for giveUp := time.Now().Add(time.Minute); got != want; time.Sleep(50 * time.Millisecond) {
			if time.Now().After(giveUp) {
				t.Fatalf("the board has %s, not %s", got, want)
			}
			b := must(bo.Board(ctx, client.Selection{}, client.NoWait))
			got = fmt.Sprint(b.Missing, " missing")
			for _, c := range b.Counts {
				got += fmt.Sprintf(", %d %s with %d uncounted", c.Records, c.Status, c.Uncounted)
			}
		}
	}
	expect("3 missing, 2 unknown with 2 uncounted, 1 reported with 1 uncounted")
	for name, version := range trapped {
		must(0, bo.DiscardDisplaced(ctx, "ada", name, version))
	}
	expect("0 missing, 1 reported with 0 uncounted, 1 evacuated with 0 uncounted")
}
