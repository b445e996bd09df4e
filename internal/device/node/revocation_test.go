package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/radio"
	"example.com/cairn/internal/model/identity"
)

// revokedAtBase returns a base's identity, and a later revocation.
func revokedAtBase(t *testing.T) (*identity.Identity, identity.Revocation) {
	incident := must(identity.NewIncident("flood", rand.Reader))
	base := must(incident.Enroll("base", rand.Reader))
	return base, must(incident.Revoke("lost"))
}

// onEmptyDisk runs a device until it has taken some revocations, and returns its status after that.
func onEmptyDisk(t *testing.T, id *identity.Identity, revokedDir string, taken ...identity.Revocation) Status {
	d := must(Open(Config{Identity: id, DataDir: t.TempDir(), RevokedDir: revokedDir, NoRadio: true}))
	stop := until(t, func(ctx context.Context) error { return d.Run(ctx, radio.None()) })
	for !look(d, func(core.Clock) bool { return d.radio != nil }) {
		time.Sleep(time.Millisecond)
	}
	for _, r := range taken {
		must(d.Revoke(r))
	}
	stop()
	d.writer.Wait()
	defer d.Close()
	return d.Status()
}

func TestTheListOutlivesTheDataFolder(t *testing.T) { // bugs 1320, 1403
	t.Parallel()
	base, revocation := revokedAtBase(t)
	folder := filepath.Join(t.TempDir(), "base.id.revoked")
	onEmptyDisk(t, base, folder, revocation)
	if status := onEmptyDisk(t, base, folder); len(status.Revoked) != 1 {
		t.Errorf("it knows of %v", status.Revoked)
	}
	other, _ := revokedAtBase(t)
	if status := onEmptyDisk(t, other, folder); strings.Contains(fmt.Sprint(status.Revoked, status.Risks), "lost") {
		t.Errorf("in the next incident it has %v, %q", status.Revoked, status.Risks)
	}

	if err := os.Truncate(must(filepath.Glob(folder + "/*"))[0], 100); err != nil {
		t.Fatal(err)
	}
	if risks := onEmptyDisk(t, base, folder).Risks; !strings.Contains(fmt.Sprint(risks), "has lost the list") {
		t.Errorf("with a damaged list its risks are %q", risks)
	}
	onEmptyDisk(t, base, folder, revocation)
	if status := onEmptyDisk(t, base, folder); len(status.Revoked) != 1 {
		t.Errorf("after another import it knows of %v", status.Revoked)
	}
}

func TestAListThatCannotBeKeptIsARisk(t *testing.T) {
	t.Parallel()
	base, revocation := revokedAtBase(t)
	const nowhere = os.DevNull + "/revoked"
	if risks := onEmptyDisk(t, base, nowhere).Risks; strings.Contains(fmt.Sprint(risks), "revoked") {
		t.Errorf("with no list its risks are %q", risks)
	}
	if risks := onEmptyDisk(t, base, nowhere, revocation).Risks; !strings.Contains(fmt.Sprint(risks), "--revoked") {
		t.Errorf("its risks are %q", risks)
	}
}
