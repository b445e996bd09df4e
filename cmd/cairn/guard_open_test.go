package main

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"example.com/cairn/client"
	"example.com/cairn/internal/model/identity"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk"
	"example.com/cairn/internal/storage/store"
	"example.com/cairn/internal/testing/crewtest"
)

// leaveUnconfirmed gives a stopped device a write that it has signed, and not saved.
func leaveUnconfirmed(d *crewtest.Device, c item.Commit, body []byte) error {
	id, err := identity.Load(d.IdentityFile)
	if err != nil {
		return err
	}
	folder, err := disk.Open(d.DataDir)
	if err != nil {
		return err
	}
	defer folder.Close()
	s, err := store.Open(folder, id, time.Now(), 0)
	if err != nil {
		return err
	}
	i, _ := s.Find(item.KeyOf(id.Device, c.Name))
	return errors.Join(s.Put(store.Body{Index: i, Version: c.Version, Role: store.Pending, Partner: id.DeviceID}, id.Seal(c, body)), s.Close())
}

func TestAPutGoesOverItsUsersUnconfirmedWriteFromBeforeTheUpgrade(t *testing.T) { // bug 1381
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	crew := crewtest.New()
	defer crew.Close()
	ada, own := crew.Add("ada", 0), content{body: []byte("all clear")}
	ada.Stop()
	ada.Learn("ada", "hazard", 10, 1)
	err := leaveUnconfirmed(ada, item.Commit{Name: "hazard", Version: 20, Mark: 1}, own.body)
	ada.Start()
	device, newErr := client.New(client.Config{URL: ada.URL})
	s := &session{Client: device, unseen: device, ctx: t.Context(), in: strings.NewReader("still leaking"), out: io.Discard, log: io.Discard, rawLog: io.Discard}
	id, idErr := s.itemID(s.ctx, client.Me, "hazard")
	_, floorErr := userFloors{}.Raise(id, 10)
	_, shownErr := shownVersions{}.raise(id, 10)            // as the upgrade makes of that floor
	_, noteErr := userFloors{}.Raise(sentOver(id, own), 10) // which is all that b5f928ba noted
	var put putOptions
	flags := pflag.NewFlagSet("put", pflag.ContinueOnError)
	put.add(flags)
	if err := errors.Join(err, newErr, idErr, floorErr, shownErr, noteErr, flags.Parse([]string{"--queue", "--wait", "200ms"})); err != nil {
		t.Fatal(err)
	}
	if err := put.run(s, []string{"hazard"}); err != nil {
		t.Error(err)
	}
}
