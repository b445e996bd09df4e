package fleet

import (
	"slices"
	"strings"
	"testing"
)

func TestADeviceThatHasYetToTellItsStateIsUnknownAndNotBlamed(t *testing.T) {
	f := Fleet{Devices: []Device{{Name: "base@all", Heard: true, EverHeard: true}}}
	f.Judge()
	if d := f.Devices[0]; d.State != Unknown || !strings.Contains(d.Risks[0], "after a start. If that lasts") {
		t.Errorf("it is %v: %q", d.State, d.Risks)
	}
}

func TestOnlyHavingNoListIsAUsualRisk(t *testing.T) {
	unlisted := Fleet{Devices: []Device{{Name: "ada"}}, Alone: true}
	if unlisted.Judge(); len(unlisted.Risks) < 2 || !slices.Contains(unlisted.Risks, noList) || !slices.Equal(unlisted.Usual, []string{noList}) {
		t.Errorf("with no list, %q of %q are usual", unlisted.Usual, unlisted.Risks)
	}
	outdated := Fleet{Devices: []Device{{Name: "ada", Enrolled: true}, {Name: "bo"}}}
	if outdated.Judge(); len(outdated.Risks) == 0 || len(outdated.Usual) > 0 {
		t.Errorf("with an outdated list, %q of %q are usual", outdated.Usual, outdated.Risks)
	}
}
