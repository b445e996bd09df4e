package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
	"example.com/cairn/internal/model/identity"
)

func TestADeviceOfAnotherFormatThatOwnsNothingCanBeFound(t *testing.T) {
	s := simtest.Begin(t, simtest.Row(2, simtest.Together))
	s.RunFor(time.Minute)
	s.Node(backup).NoteDevices(s.Clock(backup), true)
	s.RunFor(time.Second)
	s.Play(owner, scenario.Kill)
	s.Play(backup, scenario.Kill, scenario.Start) // as for its upgrade
	met, stranger := *s.Identities[owner], *s.Identities[owner]
	stranger.DeviceID = 0x9250b991
	for sender, want := range map[*identity.Identity]string{&met: met.Device + " is in range", &stranger: "devices/9250b991"} {
		s.Overhear(backup, frameOfFormat(t, sender, 4))
		s.Step()
		if risks := fmt.Sprint(s.Status(backup).Risks); !strings.Contains(risks, want) || strings.Contains(risks, "#") {
			t.Errorf("the risks are %s, want %q", risks, want)
		}
	}
}
