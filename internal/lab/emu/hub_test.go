package emu

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cairn/internal/lab/district"
)

func TestALabThatIsFarBehindSaysSoAndStopsWithoutCatchingUp(t *testing.T) {
	var said strings.Builder
	c := &Config{Scenario: inLine(600, 0, 10), Out: t.TempDir(), Parts: 1, Progress: &said}
	h := must(newHub(c, must(district.New(c.Scenario))(t), terms{}, nil))(t)
	h.born -= time.Minute
	h.schedule.Zero = time.Second
	h.records.begin(0, h.air)
	if h.showProgress(); !strings.Contains(said.String(), "cannot keep up") {
		t.Errorf("it says %q", said.String())
	}
	interrupt := make(chan struct{})
	close(interrupt)
	if err := h.abandon(h.play(t.Context(), interrupt)); !errors.Is(err, ErrInterrupted) || h.air.Now() > 5*time.Second {
		t.Errorf("it ends with %v after %v of the air", err, h.air.Now())
	}
}

// Bug 1981.
func TestALabWithoutOperationsAlsoSaysThatItIsBehind(t *testing.T) {
	var said strings.Builder
	c := &Config{Scenario: inLine(600, 0, 10), Out: t.TempDir(), Parts: 1, Idle: true, Progress: &said}
	h := must(newHub(c, must(district.New(c.Scenario))(t), terms{}, nil))(t)
	h.born -= time.Minute
	h.schedule.Zero = time.Second
	if h.showProgress(); !strings.Contains(said.String(), "the lab is 59 s behind") {
		t.Errorf("it says %q", said.String())
	}
}
