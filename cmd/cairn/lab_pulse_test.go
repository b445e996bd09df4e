package main

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestPulseFillsSilencesAndSplitsNoLine(t *testing.T) {
	for repeats, want := range map[bool]string{
		true:  "Running (1 s)\nquick\nhalf a line\nRunning (1 s)\n",
		false: "Running (1 s)\nquick\nhalf a line\n",
	} {
		synctest.Test(t, func(t *testing.T) {
			var screen strings.Builder
			p := &pulse{log: &screen}
			out := pulsedWriter{p, &screen}
			p.start(repeats)
			for _, text := range []string{"quick\nhalf ", "a line\n"} {
				time.Sleep(time.Second)
				fmt.Fprint(out, text)
			}
			time.Sleep(time.Second)
			if p.stop(); screen.String() != want {
				t.Errorf("the screen has %q", &screen)
			}
		})
	}
}
