package client_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/testing/crewtest"
	"example.com/cairn/internal/testing/knownbug"
	"example.com/cairn/internal/testing/longtest"
)

func TestAFollowUpThatWasLastSeenBeforeTheUpgradeIsMissed(t *testing.T) {
	floors := new(client.MemoryFloors)
	must(floors.Raise(client.ItemID{Incident: "flood", Owner: "bo", Name: bosWord}, 5))
	judge := knownbug.Always(t, 1257, "^it is evacuated without")
	if status := boardOf(t, floors)(0, true); status != "unknown" {
		judge.Errorf("it is %s without the follow-up", status)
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

func TestAnEarlierReleasesFloorOfAKnownDevicesFollowUpGuardsTheBoard(t *testing.T) { // bug 1257
	longtest.Slow(t)
	t.Parallel()
	crew, folder := crewtest.New(), t.TempDir()
	t.Cleanup(crew.Close)
	device := crew.Add("ada", 0)
	crewtest.AwaitNeighbour(device, crew.Add("bo", 0))
	ada := must(client.New(client.Config{URL: device.URL, Floors: client.FolderFloors(folder)}))
	for !slices.ContainsFunc(must(ada.Status(t.Context())).Neighbours, func(n client.Neighbour) bool { return n.Name == "bo" }) { // few beacons carry a name
		time.Sleep(50 * time.Millisecond)
	}
	hash := func(text string) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(text))) }
	floor := filepath.Join(folder, hash(must(ada.Status(t.Context())).IncidentID), hash("bo/records/victim/7/@ada/found"))
	must(0, errors.Join(os.MkdirAll(floor, 0o700), os.WriteFile(filepath.Join(floor, "5"), nil, 0o600)))
	for id, want := range map[string]string{"7": "unknown", "8": "evacuated"} {
		must(ada.Put(t.Context(), "records/victim/"+id, []byte(`{"status":"evacuated"}`), client.WriteOptions{Wait: time.Minute}))
		if got := must(ada.Record(t.Context(), "ada", "records/victim/"+id, client.NoWait)).Present.Status; got != want {
			t.Errorf("victim %s is %s", id, got)
		}
	}
}
