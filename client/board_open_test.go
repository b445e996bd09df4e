package client_test

import (
	"os"
	"testing"
	"time"

	"example.com/cairn/client"
	"example.com/cairn/internal/crewtest"
	"example.com/cairn/internal/knownbug"
	"example.com/cairn/internal/longtest"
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
